package files

import (
	"context"
	"fmt"
	"slices"
	"syscall"

	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/unit"
)

// unitTries is how often a unit is read before it counts as one that keeps changing.
const unitTries = 100

var errUnitBusy = fmt.Errorf("it keeps changing, so try again once its program has finished: %w", syscall.EBUSY)

// Use says how a unit's program uses the entry at path, which need not exist, and whether that is in a unit.
func (f *Folder) Use(path string) (use unit.Use, inUnit bool) {
	// The next call reports a failure.
	_ = f.shared.r.View(func(t *folder.Tree) { use, inUnit = t.At(f.shared.dir).Use(path) })
	return use, inUnit
}

// Footing returns this device's in the unit that the folder is seen from, or zero if there is none.
func (f *Folder) Footing() (footing unit.Footing) {
	r, self := f.shared.r, f.shared.r.Self()
	_ = r.View(func(t *folder.Tree) { footing = t.Footing(f.shared.dir, self) }) // as above
	return footing
}

// HoldUnit holds the unit that the folder is seen from. It returns nil if there is none.
func (f *Folder) HoldUnit() *replica.UnitHold { return f.shared.r.HoldUnit(f.shared.dir) }

// KindOf returns the kind of unit that a directory is.
func (f *Folder) KindOf(dir *Entry) unit.Kind {
	_, kind := f.unitState(dir)
	return kind
}

func (f *Folder) unitState(dir *Entry) (state unit.Stamp, kind unit.Kind) {
	if dir.IsDir() && !dir.Ignored {
		_ = f.shared.r.View(func(t *folder.Tree) { state, kind = t.At(dir.Dir).UnitState("") }) // as above
	} else if dir.IsDir() {
		l, done := f.In(dir.Dir).holder("")
		defer done()
		_ = l.r.View(func(t *folder.Tree) { state, kind = t.At(l.dir).UnitState("") }) // as above
	}
	return state, kind
}

func sameState(a, b unit.Stamp) bool { return a.Unit == b.Unit && a.Line.End() == b.Line.End() }

// listUnit returns all that is under a unit's top in one of its states, parents first.
func (f *Folder) listUnit(ctx context.Context, top *Entry) (entries []Entry, state unit.Stamp, err error) {
	if hold := f.In(top.Dir).HoldUnit(); hold != nil {
		defer hold.LetGo()
	}
	for range unitTries {
		var kind unit.Kind
		state, kind = f.unitState(top)
		entries = entries[:0]
		w := &walker{ctx: ctx, f: f, recursive: true, bare: true, fn: func(e Entry, _ Presence) error {
			entries = append(entries, e)
			return nil
		}}
		err = w.enter(top)
		if after, _ := f.unitState(top); sameState(state, after) {
			isScratch := func(e Entry) bool { return kind.Use(e.Path[len(top.Path)+1:]).Scratch }
			return slices.DeleteFunc(entries, isScratch), state, err
		}
	}
	return nil, state, pathError("read", top.Path, errUnitBusy)
}
