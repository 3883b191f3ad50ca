package foldersim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/unit"
)

// A listing has the size of each file by its path, or aDir. No two saves have one size, unless the second is a look.
type listing map[string]int64

const aDir = -1

// bytesOf returns those of the file with a size.
func bytesOf(size int64) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032d", size))).Read(data) // It never fails.
	return data
}

func (l listing) add(v folder.View, at string) {
	entries, _ := v.List("") // A directory that has gone has none.
	for i := range entries {
		e := &entries[i]
		if l[at+e.Name] = e.Size(); e.IsDir() {
			l[at+e.Name] = aDir
			l.add(v.At(e.Dir), at+e.Name+"/")
		}
	}
}

func (l listing) paths() []string { return slices.Sorted(maps.Keys(l)) }

func (l listing) has(name string) bool {
	_, ok := l[name]
	return ok
}

// move renames a path and all under it, or deletes them if to is empty.
func (l listing) move(from, to string) {
	for _, name := range l.paths() {
		if rest, ok := strings.CutPrefix(name, from); ok && (rest == "" || rest[0] == '/') {
			if to != "" {
				l[to+rest] = l[name]
			}
			delete(l, name)
		}
	}
}

// isUnit goes by the names that the town's programs give, and so asks the product nothing.
func (l listing) isUnit(dir string) bool {
	name := path.Base(dir)
	return l[dir] == aDir && (strings.Contains(name, ".app") || strings.HasPrefix(name, ".git") ||
		strings.HasPrefix(name, "marked") || strings.HasPrefix(name, "lost-") || l.has(dir+"/"+unit.MarkerName))
}

// sides has the state of each outermost unit, by its path.
type sides map[string]string

func (l listing) sides() sides {
	all := sides{}
	for _, name := range l.paths() {
		if strings.Contains(name, folder.IncompleteMark) { // It claims to be no state, and counts for none.
			continue
		}
		top := name
		for dir := path.Dir(name); dir != "."; dir = path.Dir(dir) {
			if _, ok := all[dir]; ok {
				top = dir
			}
		}
		if top != name {
			all[top] += l.describe(name, top+"/")
		} else if l.isUnit(name) {
			all[name] = ""
		}
	}
	return all
}

func (l listing) describe(name, under string) string {
	if l[name] == aDir {
		return " " + name[len(under):] + "/"
	}
	return fmt.Sprint(" ", name[len(under):], ":", l[name])
}

func (s sides) paths() []string  { return slices.Sorted(maps.Keys(s)) }
func (s sides) states() []string { return slices.Sorted(maps.Values(s)) }

// An oracle knows the states that programs have meant to leave. It takes none from what a device shows.
type oracle struct {
	// next has each state, with those that users have made of it.
	next map[string][]string
	// saved has the states that are durable on a device, and deposited those that it has since left with the depot.
	saved     map[*device][]string
	deposited []string
	// looks has each index that a look has rewritten, as a state describes it.
	looks map[string]bool
	// seen is what each device showed when it was last inspected.
	seen map[*device]listing
}

const (
	// deleted is what comes of a state that a user has deleted.
	deleted = "deleted"
	// emptied is the state just before. It shows if another device has renamed the directory meanwhile, until that refills it.
	emptied = ""
)

func newOracle() oracle {
	return oracle{next: map[string][]string{}, saved: map[*device][]string{}, looks: map[string]bool{}, seen: map[*device]listing{}}
}

// follow notes what a user has made of some sides, and returns the states that are new at their paths.
func (o *oracle) follow(before, after sides) (made []string) {
	for _, top := range after.paths() {
		if old, ok := before[top]; !ok || old != after[top] {
			made = append(made, after[top])
		}
	}
	for top, old := range before {
		if now, ok := after[top]; ok {
			o.next[old] = append(o.next[old], now)
			continue
		}
		o.next[emptied] = append(o.next[emptied], deleted)
		if made != nil {
			o.next[old] = append(o.next[old], made...)
		} else {
			o.next[old] = append(o.next[old], deleted)
		}
	}
	return made
}

func (o *oracle) knows(state string) bool { return o.next[state] != nil }

// knowsButForALook is an excuse. An index that was looked at while another device deleted it shows until a
// chore has dropped it. Devices that are level have no such excuse.
func (o *oracle) knowsButForALook(state string) bool {
	entries := strings.Split(state, " ")
	for i, entry := range entries {
		if o.looks[path.Base(entry)] && o.knows(strings.Join(slices.Delete(slices.Clone(entries), i, i+1), " ")) {
			return true
		}
	}
	return false
}

// missing returns one of some states of which nothing has come in the sides, if there is one.
func (o *oracle) missing(owed []string, in sides) (_ string, found bool) {
	reached := map[string]bool{deleted: true}
	for _, state := range in {
		reached[state] = true
	}
	for before := 0; before != len(reached); {
		before = len(reached)
		for state, next := range o.next {
			if slices.ContainsFunc(next, func(later string) bool { return reached[later] }) {
				reached[state] = true
			}
		}
	}
	for _, state := range owed {
		if !reached[state] {
			return state, true
		}
	}
	return "", false
}

func (w *town) list(d *device) listing {
	l := listing{}
	w.check(d.shared.View(func(t *folder.Tree) { l.add(t.At(folder.DirID{}), "") }))
	return l
}

// inspect requires each of a device's units to be in a state that a program has left.
func (w *town) inspect(d *device) {
	l := w.list(d)
	if maps.Equal(l, w.seen[d]) {
		return
	}
	w.seen[d] = l
	shown := l.sides()
	if *traced {
		w.note("    %s shows %q", d.name, shown)
	}
	for top, state := range shown {
		if !w.knows(state) && !w.knowsButForALook(state) {
			w.fail("mixed: on %s, %s is in a state that no program has left:%s", d.name, top, state)
		}
	}
	for name := range l {
		if strings.Contains(name, folder.IncompleteMark) && !w.bereft {
			w.fail("incomplete: %s has %s, though nothing has been lost", d.name, name)
		}
	}
	if h := w.holds[d]; h != nil && w.stateAt(d, h.dir) != h.state {
		w.fail("held: on %s, a unit has changed under its program from%s to%s", d.name, h.state, w.stateAt(d, h.dir))
	}
}

func (w *town) stateAt(d *device, dir folder.DirID) (state string) {
	l := listing{}
	w.check(d.shared.View(func(t *folder.Tree) { l.add(t.At(dir), "") }))
	for _, name := range l.paths() {
		state += l.describe(name, "")
	}
	return state
}

// wantLevel requires all devices to show the same, with nothing lost or left over.
func (w *town) wantLevel() {
	first := w.devices[0]
	want := w.list(first)
	for top, state := range want.sides() {
		if !w.knows(state) {
			w.fail("stays mixed: %s is in a state that no program has left:%s", top, state)
		}
	}
	for _, d := range w.devices {
		if got := w.list(d); !maps.Equal(got, want) {
			w.fail("unlike: %s has %v, and %s has %v", d.name, got, first.name, want)
		}
		if state, found := w.missing(slices.Concat(w.saved[d], w.deposited), want.sides()); found {
			w.fail("lost: nothing has come of the state%s; there is %q", state, want.sides())
		}
		var err error
		w.check(d.shared.View(func(t *folder.Tree) {
			if err = folder.Check(t); len(t.Kept)+len(t.Parked()) > 0 {
				err = fmt.Errorf("parked: %s still keeps %v, and has parked %v", d.name, t.Kept, t.Parked())
			}
		}))
		w.check(err)
	}
}

// wantHeld reads each file that a device lists from the store of one that has it. No frame moves, so it changes no schedule.
func (w *town) wantHeld(d *device) {
	var listed []*folder.Version
	w.check(d.shared.View(func(t *folder.Tree) { listed = slices.Collect(t.Each(t.Files)) }))
	for _, v := range listed {
		canRead := func(holder *device) bool {
			lease := holder.shared.Lease(lane.Urgent)
			defer lease.Release()
			r := content.NewReader(lease.Local(), v.Content)
			defer r.Close()
			_, err := io.Copy(io.Discard, io.NewSectionReader(r, 0, v.Content.Size))
			return err == nil
		}
		if !canRead(d) && !slices.ContainsFunc(w.devices, canRead) {
			w.fail("unheld: %s has passed a check, and lists %s, which no device can read", d.name, v.Name)
		}
	}
}

// wantBytes reads all of a device's files.
func (w *town) wantBytes(d *device) {
	l := w.list(d)
	for _, name := range l.paths() {
		if l[name] == aDir {
			continue
		}
		if err := w.await(func(ctx context.Context) error {
			f, err := d.files.Open(ctx, name)
			if err != nil {
				return err
			}
			data, err := io.ReadAll(io.NewSectionReader(f, 0, f.Size()))
			if err == nil && path.Base(name) != "index" && !bytes.Equal(data, bytesOf(l[name])) {
				err = errors.New("it has other bytes")
			}
			return errors.Join(err, f.Close())
		}); err != nil {
			w.fail("unreadable: %s on %s: %v", name, d.name, err)
		}
	}
}
