package files

import (
	"cmp"
	"math"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/ignored"
)

// A Mark is the versions that the folder showed at one time.
type Mark struct{ shared, private causal.Set }

// AppendMark appends m's encoding.
func AppendMark(b []byte, m Mark) []byte {
	return causal.AppendSet(causal.AppendSet(b, m.shared), m.private)
}

// ReadMark is the reverse.
func ReadMark(r *compact.Reader) Mark { return Mark{causal.ReadSet(r), causal.ReadSet(r)} }

// Mark returns the folder's present state, or the zero Mark if the device has stopped.
func (f *Folder) Mark() Mark {
	return Mark{f.shown(ignored.Shared), f.shown(ignored.Private)}
}

func (f *Folder) shown(on ignored.Side) (dots causal.Set) {
	if r := f.ignored.Replica(on); r != nil {
		_ = r.View(func(t *folder.Tree) { dots = slices.Clone(t.Shown) })
	}
	return dots
}

// A DirState says what has happened to a directory since a Mark.
type DirState int

// The states. A later one covers an earlier.
const (
	DirSame       DirState = iota
	DirAttributes          // It has been made, moved or given attributes.
	DirEntries             // Its entries have changed, or may have.
)

// DirsSince returns the state of every directory, at a cost in step with their number and
// with the changes since m.
func (f *Folder) DirsSince(m Mark) (map[folder.DirID]DirState, error) {
	states, err := dirsSince(&f.shared, m.shared, f.shown(ignored.Shared))
	if err != nil || f.ignored.Private() == nil {
		return states, err
	}
	_, done := f.holder("") // which pairs the mirrors with their directories
	defer done()
	private, err := dirsSince(f.at(ignored.Place{Side: ignored.Private}), m.private, f.shown(ignored.Private))
	for id, state := range private {
		id = f.ignored.ShownAs(id)
		states[id] = max(states[id], state)
	}
	return states, err
}

func dirsSince(l *layer, then, now causal.Set) (map[folder.DirID]DirState, error) {
	const perLock = 256
	d := dirDiff{states: map[folder.DirID]DirState{}, made: map[folder.DirID]*folder.Version{}, dated: map[folder.DirID]int64{}, entered: map[folder.DirID]int64{}}
	var err error
	// What has left history no longer says where it was.
	unknown := false
	for left := then.Minus(now).Union(now.Minus(then)); len(left) > 0 && !unknown && err == nil; {
		err = l.view(func(t *folder.Tree) error {
			for _, dot := range left.Take(perLock) {
				left.Remove(dot)
				if v := t.Get(dot); v == nil || v.Kind == folder.Stub {
					unknown = true
				} else if v.Kind != folder.Cuts {
					d.add(v, then.Has(dot))
					if v.Role == folder.Move && v.Kind != folder.Dir { // The edit stays, and has the name that was left.
						for _, earlier := range t.Siblings(&v.Meta) {
							d.enter(earlier, math.MaxInt64)
						}
					}
				}
			}
			return nil
		})
	}
	return d.states, cmp.Or(err, l.view(func(t *folder.Tree) error {
		for _, id := range t.DirIDs() {
			if at, entered := d.entered[id]; unknown || entered && at >= d.dated[id] {
				d.states[id] = DirEntries
			} else {
				d.states[id] = max(d.states[id], DirSame)
			}
		}
		return nil
	}))
}

// A dirDiff gathers what the versions that have come or gone say of each directory.
type dirDiff struct {
	states map[folder.DirID]DirState
	// made has the version that a new directory began with. dated says when it was
	// given a time, as tar does once it has filled it, and entered when its entries last changed.
	made           map[folder.DirID]*folder.Version
	dated, entered map[folder.DirID]int64
}

func (d *dirDiff) add(v *folder.Version, gone bool) {
	_, _, at := v.Byline()
	if v.Kind == folder.Dir {
		d.states[v.Dir] = DirAttributes
		if first, isNew := d.made[v.Dir]; !gone && v.Role == folder.Edit && v.Moves == 0 {
			d.made[v.Dir] = v
		} else if !gone && isNew && (v.MTime != first.MTime || v.Role == folder.Touch && v.Touches == first.Touches) {
			d.dated[v.Dir] = at
		}
	}
	if gone {
		at = math.MaxInt64
	}
	d.enter(v, at)
}

func (d *dirDiff) enter(v *folder.Version, at int64) {
	for _, name := range v.Names() {
		if v.Role != folder.Touch {
			d.entered[name.Parent] = max(d.entered[name.Parent], at)
		}
	}
}
