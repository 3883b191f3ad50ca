package folder

import (
	"slices"
	"strings"
)

// List is View.List from the root.
func (t *Tree) List(path string) ([]Entry, error) { return View{t: t}.List(path) }

// List describes what is in a directory, sorted by name.
func (w View) List(path string) (entries []Entry, err error) {
	err = w.EachEntry(path, func(e Entry) { entries = append(entries, e) })
	return SortEntries(entries), err
}

// EachEntry is List in no order. It pauses for a Job.
func (w View) EachEntry(path string, emit func(Entry)) error {
	n, err := w.existing(path)
	if err != nil {
		return err
	} else if n.sub == nil {
		return ErrNotDir
	}
	g, path := slices.Clone(n.sub), n.path()
	for name := range w.subdirs(g, false) {
		if sub := g.sub(name); sub != nil {
			emit(sub.entry(joinPath(path, name)))
		}
	}
	for name := range w.namesIn(g, nameRows) {
		for _, f := range w.t.named(g, name) {
			emit(f.entry(path))
		}
	}
	return nil
}

// SortEntries sorts by path. Of two with one path, which a Job may find, it keeps one.
func SortEntries(entries []Entry) []Entry {
	order := make([]*Entry, len(entries)) // An Entry is dear to move.
	for i := range entries {
		order[i] = &entries[i]
	}
	byPath := func(a, b *Entry) int { return strings.Compare(a.Path, b.Path) }
	if slices.IsSortedFunc(order, byPath) && len(slices.CompactFunc(slices.Clone(order), samePath)) == len(order) {
		return entries
	}
	slices.SortFunc(order, byPath)
	sorted := make([]Entry, 0, len(order))
	for _, e := range slices.CompactFunc(order, samePath) {
		sorted = append(sorted, *e)
	}
	return sorted
}

func samePath(a, b *Entry) bool { return a.Path == b.Path }

// EachConflictCopy emits every conflict copy in the whole folder. It pauses for a Job.
func (w View) EachConflictCopy(emit func(Entry)) {
	t := w.t
	w.settle()
	t.eachUnitCopy(emit)
	for k := range t.rows.Scan(string(contestedRows), "") {
		w.pause()
		d, name := t.dirs[DirID([]byte(k[1:]))], k[1+len(DirID{}):]
		if d == nil {
			continue
		}
		dirPath, ok := t.dirPath(d)
		if !ok {
			continue
		}
		for _, f := range t.named(t.group(d), name) {
			if f.copy {
				emit(f.entry(dirPath))
			}
		}
	}
}

// settle brings the view and its counts up to date. It pauses for a Job.
func (w View) settle() {
	for w.t.Settle(); w.t.Recounting(); w.t.Settle() {
		w.pause()
	}
}
