package lookup

import (
	"iter"
	"strings"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// News is versions that a device has read and has not stored, as from a depot, which cannot be asked about a place.
type News = iter.Seq2[*causal.Header, *folder.Meta]

// Changes reports whether some news may change what a program would find at a place.
func Changes(t *folder.Tree, news News, at Place) bool {
	path, lists := strings.CutSuffix(at.Path, listing)
	dir := at.Dir
	for name := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '/' }) {
		e, err := t.At(dir).Lookup(name)
		if touches(t, news, dir, func(other string) bool { return other == name }, e) {
			return true
		} else if err != nil || !e.IsDir() {
			return false
		}
		dir = e.Dir
	}
	if !lists {
		return false
	}
	entries, ok := t.At(dir).ListFew("", maxListed)
	return !ok || touches(t, news, dir, func(string) bool { return true }, entries...)
}

// touches reports whether some news takes one of the names in a directory, or changes one of the entries.
func touches(t *folder.Tree, news News, dir folder.DirID, names func(string) bool, entries ...folder.Entry) bool {
	shown := make(map[[16]byte]bool, len(entries))
	for i := range entries {
		shown[identity(&entries[i].Meta)] = true
	}
	delete(shown, [16]byte{})
	for h, m := range news {
		if showsAlready(t, m) {
			continue
		} else if shown[identity(m)] || m.Name != "" && names(m.Name) && sameDir(t, m.Parent, dir) {
			return true
		}
		for _, replaced := range h.Replaces {
			if v := t.Get(replaced.Dot); v != nil && shown[identity(&v.Meta)] {
				return true
			}
		}
	}
	return false
}

func identity(m *folder.Meta) [16]byte {
	if m.Kind == folder.Dir {
		return m.Dir
	}
	return m.File
}

// showsAlready reports whether a version is of a directory that is here as it says, but for its time.
func showsAlready(t *folder.Tree, m *folder.Meta) bool {
	if m.Kind != folder.Dir {
		return false
	}
	e, err := t.At(m.Parent).Lookup(m.Name)
	return err == nil && e.IsDir() && e.Mode == m.Mode && sameDir(t, e.Dir, m.Dir)
}

// sameDir reports whether two directories are one, or have merged.
func sameDir(t *folder.Tree, a, b folder.DirID) bool {
	if a == b {
		return true
	}
	x, errX := t.At(a).Lookup("")
	y, errY := t.At(b).Lookup("")
	return errX == nil && errY == nil && x.Dir == y.Dir
}
