package ignore

import (
	"iter"
	"path"
	"slices"

	"golang.org/x/text/unicode/norm"
	"lockbox/internal/rules/unit"
)

// Rules cover a program's store wholly or not at all. Another device would take a part for the whole, and
// its program's next step may have this one's delete the rest.

// A Store is how a directory stands as a unit. Its markers are those of its kind, or else it is its own.
type Store struct {
	Kind unit.Kind
	// Shared says that some marker is not ignored, and Settled that no rule can take that one any more.
	Shared, Settled bool
	// Ignored says that all its markers are.
	Ignored bool
}

// Among returns rules that ask find about the directories which may be stores. It is seldom called.
func (r Rules) Among(find func(dir string) Store) Rules {
	r.find = find
	return r
}

// tops yields each directory above an entry, but for the root, with the path from there.
func tops(name string) iter.Seq2[string, string] {
	return func(yield func(top, rest string) bool) {
		for i, c := range name {
			if c == '/' && !yield(name[:i], name[i+1:]) {
				return
			}
		}
	}
}

// MayJoinStore reports whether markers that come later could make an entry part of a store.
func MayJoinStore(name string, isDir bool) bool {
	for top, rest := range tops(name) {
		if unit.Named(path.Base(top)) != unit.None {
			return false
		} else if unit.MayNeed(rest, isDir) {
			return true
		}
	}
	return false
}

// storeOf returns the outermost store that needs an entry, or the zero Store.
func (r Rules) storeOf(name string, isDir bool) (string, Store) {
	for top, rest := range tops(name) {
		if base := path.Base(top); r.find != nil && (unit.Named(base) != unit.None || unit.MayNeed(rest, isDir)) {
			if s := r.find(top); s.Kind.Needs(base, rest, isDir) {
				return top, s
			}
		}
	}
	return "", Store{}
}

// Spares reports whether an entry belongs to a store that is synced. A pattern that names a repository's directory still counts.
func (r Rules) Spares(name string, isDir bool) bool {
	top, s := r.storeOf(name, isDir)
	if _, inside := unit.Enclosing(name); !s.Shared || inside && !r.Match(top, true) && matches(r.inRepository, norm.NFC.String(name), isDir) {
		return false
	}
	if unit.Named(path.Base(top)) != unit.None && !r.Match(top, true) && r.emptiesStore(top) { // Only its name is synced.
		return false
	}
	return s.Settled || !r.unread && !r.matchesStore(top, s.Kind)
}

// Strands reports whether an entry belongs to a store that is ignored, whatever today's rules say.
func (r Rules) Strands(name string, isDir bool) bool {
	_, s := r.storeOf(name, isDir)
	return s.Ignored
}

// WouldTake reports whether a synced entry would be ignored, if it came anew with any store that it is in.
func (r Rules) WouldTake(name string, isDir bool) bool {
	if !r.Match(name, isDir) {
		return false
	}
	top, s := r.storeOf(name, isDir)
	return !r.Spares(name, isDir) || r.matchesStore(top, s.Kind)
}

func (r Rules) matchesStore(top string, kind unit.Kind) bool {
	missed := func(m unit.Marker) bool { return !m.Dir && !r.Match(path.Join(top, m.Name), false) }
	return r.Match(top, true) || r.emptiesStore(top) || unit.Named(path.Base(top)) == unit.None && !slices.ContainsFunc(kind.Markers(), missed)
}

// emptiesStore reports whether a pattern such as store/* matches whatever is in a directory.
func (r Rules) emptiesStore(top string) bool {
	return r.Match(top+"/\x01", false)
}
