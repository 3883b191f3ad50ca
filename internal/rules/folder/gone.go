package folder

import (
	"slices"
)

// EachGone emits what has been deleted from a directory, which may itself be deleted, and is
// still in history. Each entry is the last version with a body, or a directory, with the Time
// and Author of its deletion. It pauses for a Job.
func (w View) EachGone(path string, emit func(Entry)) error {
	n, err := w.resolve(path, enterEver)
	if err != nil {
		return err
	}
	g := slices.Clone(n.ever())
	deleted := func(e Entry, last *Version) {
		grave := last.deletion("")
		e.Time, e.Author = grave.Time, grave.Author
		emit(e)
	}
	empty := func(name string) bool { // of files: a directory or a conflict copy is not what was deleted
		files := w.t.slot(g, name).files
		return files == nil || files[0].copy
	}
	for name := range w.namesIn(g, historyRows) {
		if sides := sides(w.t.lastDeleted(g, name)); sides != nil && empty(name) {
			deleted(NewEntry(sides[0].Version, sides[0].meta, joinPath(n.path(), name)), sides[0].Version)
		}
	}
	for name := range w.subdirs(g, true) {
		if sub := g.everSub(name); sub != nil && g.sub(name) == nil {
			e := sub.entry(joinPath(n.path(), name))
			if past := w.t.pastOf(e.object()); past != nil {
				deleted(e, w.t.newest(past))
			}
		}
	}
	return nil
}

// ever returns the directories that are or have been at n.
func (n *node) ever() group {
	if n.in == nil {
		return n.sub
	}
	return n.in.everSub(n.name)
}

// A side is a past body, with the names and attributes that its file last had.
type side struct {
	*Version
	meta Meta
}

// sides describes past versions that were replaced together, best first.
func sides(versions []*Version) (out []side) {
	files := map[object]heads{}
	for _, v := range versions {
		files[v.object()] = append(files[v.object()], v)
	}
	for _, v := range versions {
		if h := files[v.object()]; h[0] == v && h.bodies() != nil {
			merged := h.merge()
			for _, body := range h.bodies() {
				m, _ := merged.describe(body)
				out = append(out, side{body, m})
			}
		}
	}
	slices.SortFunc(out, func(a, b side) int { return nameOrder(a.Version, b.Version) })
	return out
}

// lastDeleted returns what a name's last deletion removed: a file, or each side of a
// conflict. It returns nil if the name's last file went in another way, or is filed under another name.
func (t *records) lastDeleted(g group, name string) []*Version {
	past := slices.DeleteFunc(t.pastAt(g, name), func(v *Version) bool { return !v.Kind.hasBody() })
	if past = t.asWholeFiles(past); len(past) == 0 {
		return nil
	}
	last := t.lastGone(past)
	if !last.by.Deleted && last.by.Authors != nil && !t.Stubs.Has(last.by.Dot) {
		return nil
	}
	return t.deletedWith(last, past)
}
