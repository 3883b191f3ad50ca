package folder

import (
	"bytes"
	"encoding/hex"
	"slices"
)

// A dir is everything that names one DirID. Following parent from any dir
// always ends, because cycles are broken as they form.
type dir struct {
	id    DirID
	heads []*Version // its own, best first

	parent *dir // nil for the root and for a hidden orphan
	name   string
	index  int  // in the parent's subs or gone
	listed bool // in subs, not gone
	broken bool // hung from the root to break a cycle

	files  chains // heads that are files or links
	graves chains // heads that are deletions
	past   chains // history
	subs   map[string][]*dir
	gone   map[string][]*dir // deleted, and with nothing live inside

	self [1]*dir // backs the group of just this directory
}

func newDir(id DirID) *dir {
	d := &dir{id: id}
	d.self[0] = d
	return d
}

func (t *Tree) dir(id DirID) *dir {
	d := t.dirs[id]
	if d == nil {
		d = newDir(id)
		t.dirs[id] = d
		t.place(d)
	}
	return d
}

// exists reports whether d stands in its own right, not just for its children.
func (d *dir) exists() bool { return len(d.heads) > 0 && d.heads[0].Kind == Dir }

func (d *dir) empty() bool { return len(d.files) == 0 && len(d.subs) == 0 }

func (d *dir) visible() bool { return d.exists() || !d.empty() }

func byID(a, b *dir) int { return bytes.Compare(a.id[:], b.id[:]) }

// dirOrder puts a directory that stands before a deleted one.
func dirOrder(a, b *Version) int {
	if a.Kind != b.Kind {
		return int(a.Kind) - int(b.Kind)
	}
	return nameOrder(a, b)
}

// enter puts a new head into the view.
func (t *Tree) enter(v *Version) {
	if !v.Kind.ofDir() {
		t.editFiles(v, (*chains).add)
		return
	}
	d := t.dir(v.Dir)
	i, _ := slices.BinarySearchFunc(d.heads, v, dirOrder)
	d.heads = slices.Insert(d.heads, i, v)
	t.reseat(d)
}

// leave takes a head out of the view.
func (t *Tree) leave(v *Version) {
	if !v.Kind.ofDir() {
		t.editFiles(v, (*chains).remove)
		return
	}
	d := t.dirs[v.Dir]
	d.heads = slices.DeleteFunc(d.heads, func(h *Version) bool { return h == v })
	t.reseat(d)
}

func (t *Tree) editFiles(v *Version, edit func(*chains, *Version)) {
	d := t.dir(v.Parent)
	c := &d.files
	if v.Kind == Deleted {
		c = &d.graves
	}
	t.changing(d, v.Name, func() { edit(c, v) })
	t.relist(d)
}

// wanted returns where d's best version puts it.
func (t *Tree) wanted(d *dir) (parent *dir, name string) {
	switch {
	case len(d.heads) > 0:
		return t.dir(d.heads[0].Parent), d.heads[0].Name
	case t.orphans:
		return t.root, "lost-" + hex.EncodeToString(d.id[:8])
	}
	return nil, ""
}

// reseat moves d to where it now belongs. That may open a cycle which was
// broken further up, so the directory that broke it is placed afresh too.
func (t *Tree) reseat(d *dir) {
	if d == t.root {
		return
	}
	if parent, name := t.wanted(d); parent != nil && parent == d.parent && name == d.name && !d.broken {
		t.changing(parent, name, func() {})
		t.relist(d)
		return
	}
	breaker := d.breaker()
	t.detach(d)
	if breaker != nil {
		t.detach(breaker)
	}
	t.place(d)
	if breaker != nil && breaker.parent == nil {
		t.place(breaker)
	}
}

// breaker returns the directory above d that breaks a cycle, if there is one.
func (d *dir) breaker() *dir {
	for a := d.parent; a != nil; a = a.parent {
		if a.broken {
			return a
		}
	}
	return nil
}

// place attaches a detached directory. If that would close a cycle, the member
// with the lowest id goes to the root: unlike a time, that choice does not
// change when someone touches a member.
func (t *Tree) place(d *dir) {
	parent, name := t.wanted(d)
	if parent == nil {
		return
	}
	if parent != d && len(d.subs)+len(d.gone) == 0 { // Nothing is below d, so there is no cycle to look for.
		t.attach(d, parent, name)
		return
	}
	lowest, a := d, parent
	for ; a != nil && a != d; a = a.parent {
		if byID(a, lowest) < 0 {
			lowest = a
		}
	}
	if a == d {
		t.detach(lowest)
		t.attach(lowest, t.root, lowest.heads[0].Name)
		lowest.broken = true
	}
	if !d.broken {
		t.attach(d, parent, name)
	}
}

func (t *Tree) attach(d, parent *dir, name string) {
	d.parent, d.name = parent, name
	t.shelve(d)
	t.relist(parent)
}

func (t *Tree) detach(d *dir) {
	if parent := d.parent; parent != nil {
		t.unshelve(d)
		d.parent, d.broken = nil, false
		t.relist(parent)
	}
}

// relist shows or hides d, and then its parents, as their contents require.
func (t *Tree) relist(d *dir) {
	for ; d.parent != nil && d.listed != d.visible(); d = d.parent {
		t.unshelve(d)
		t.shelve(d)
	}
}

func (t *Tree) shelve(d *dir) {
	if !d.visible() {
		addDir(&d.parent.gone, d)
		return
	}
	t.changingDir(d, func() {
		d.listed = true
		if addDir(&d.parent.subs, d) == 2 {
			t.twins++
		}
	})
}

func (t *Tree) unshelve(d *dir) {
	if !d.listed {
		removeDir(d.parent.gone, d)
		return
	}
	t.changingDir(d, func() {
		d.listed = false
		if removeDir(d.parent.subs, d) == 1 {
			t.twins--
		}
	})
}

// addDir and removeDir return how many directories have d's name afterwards.
func addDir(m *map[string][]*dir, d *dir) int {
	if *m == nil {
		*m = map[string][]*dir{}
	}
	d.index = len((*m)[d.name])
	(*m)[d.name] = append((*m)[d.name], d)
	return d.index + 1
}

func removeDir(m map[string][]*dir, d *dir) int {
	s := m[d.name]
	n := len(s) - 1
	s[d.index], s[n].index = s[n], d.index
	if m[d.name] = s[:n]; n == 0 {
		delete(m, d.name)
	}
	return n
}

// ShowOrphans says whether the children of a directory with no head appear,
// under a placeholder in the root. While versions are still arriving that would
// only be noise; afterwards it keeps them from being lost to sight.
func (t *Tree) ShowOrphans(show bool) {
	if t.orphans == show {
		return
	}
	t.orphans = show
	for _, d := range t.dirs {
		if len(d.heads) == 0 {
			t.reseat(d)
		}
	}
}
