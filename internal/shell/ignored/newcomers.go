package ignored

import (
	"cmp"
	"maps"
	"path"
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// A Newcomer is a file, link or directory of the shared side of which nothing has left the device.
type Newcomer struct {
	// Entry is how it shows. If it does not, only its Path and Kind are set, as they last were.
	Entry
	// Dots has its versions.
	Dots causal.Set

	shows, young, suspect bool
	// last is the latest of its versions.
	last *folder.Version
	// sums has those of the bytes that it has had.
	sums [][16]byte
}

// newcomers returns those that some withheld versions have made, parents first.
func newcomers(r *replica.Replica, m *minder, dots causal.Set) ([]*Newcomer, error) {
	found := map[folder.Object]*Newcomer{}
	for rest := slices.Clone(dots); len(rest) > 0; {
		some := causal.SetOf(rest.Take(namesPerLock)...)
		rest.RemoveAll(some)
		var versions []*folder.Version
		if err := r.ViewFor(lane.Bulk, func(t *folder.Tree) { versions = slices.Collect(t.Each(some)) }); err != nil {
			return nil, err
		}
		for _, v := range versions {
			if v.Kind != folder.File && v.Kind != folder.Symlink && v.Kind != folder.Dir || wasSynced(v) {
				continue
			}
			n := cmp.Or(found[v.Object()], &Newcomer{last: v})
			found[v.Object()] = n
			if cmp.Or(cmp.Compare(v.Moves, n.last.Moves), cmp.Compare(v.Order, n.last.Order)) > 0 { // A new circle gets history last.
				n.last = v
			}
			said, _ := m.about(slot{v.Parent, v.Name})
			n.young, n.suspect = n.young || v.Young, n.suspect || said == suspect || m.isSpent(v.Dot)
			if n.Dots.Add(v.Dot); v.Content.Size > 0 {
				n.sums = append(n.sums, v.Content.Sum)
			}
		}
	}
	all := slices.DeleteFunc(slices.Collect(maps.Values(found)), func(n *Newcomer) bool { return !n.young })
	err := locateAll(r, all)
	slices.SortFunc(all, func(a, b *Newcomer) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.last.Order, b.last.Order))
	})
	return all, err
}

// wasSynced reports whether a version brings along one that had left the device, in an earlier circle.
func wasSynced(v *folder.Version) bool { return v != nil && v.Carries() && !v.Young }

func locateAll(r *replica.Replica, all []*Newcomer) error {
	for some := range slices.Chunk(all, dirsPerLock) {
		err := r.ViewFor(lane.Bulk, func(t *folder.Tree) {
			for _, n := range some {
				n.locate(r, t)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// locate brings n up to date. It may be a conflict copy of another device's file.
func (n *Newcomer) locate(r *replica.Replica, t *folder.Tree) {
	root, v := t.At(folder.DirID{}), n.last
	at, listed := t.PathOf(v.Object())
	if !listed {
		dir, _, _ := t.DirPath(v.Parent)
		at = path.Join(dir, v.Name)
	}
	n.Entry, n.shows = Entry{Meta: folder.Meta{Kind: v.Kind}, Path: at}, false
	first, _ := root.Lookup(at) // A bad path has nothing.
	if v.Kind == folder.Dir {
		if listed && first.IsDir() {
			n.Entry, n.shows = first, true
		}
		return
	}
	ours := func(e Entry) bool {
		return exists(&e) && !e.IsDir() && e.File == v.File && r.Withholds(e.Dot) && !wasSynced(e.Version)
	}
	if !ours(first) {
		copies := root.CopiesOf(at)
		i := slices.IndexFunc(copies, ours)
		if i < 0 {
			return
		}
		first = copies[i]
	}
	n.Entry, n.shows = first, true
	for _, later := range t.Siblings(&v.Meta) {
		if r.Withholds(later.Dot) && !wasSynced(later) {
			n.Dots.Add(later.Dot)
		}
	}
}

// Meant returns the path that its program gave it.
func (n *Newcomer) Meant() string { return cmp.Or(n.ConflictOf, n.Path) }
