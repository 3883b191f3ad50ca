package folder

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
)

// A Revision is a version in a file's history. Its Kind may be Deleted.
type Revision struct {
	Entry
	Current bool
}

var (
	errNoVersion = fmt.Errorf("history has no such version: %w", syscall.ENOENT)
	errAmbiguous = errors.New("several versions start with that id; give more of it")
	errNoEarlier = errors.New("history has nothing earlier to bring back")
)

// History returns the versions of path whose content is here, newest first:
// those written under that name, and those that a rename brought to it.
func (w View) History(path string) ([]Revision, error) {
	n, err := w.resolve(path, enterEver)
	if err != nil {
		return nil, err
	}
	var out []Revision
	for _, v := range w.t.history(&n) {
		r := Revision{NewEntry(v, v.Meta, w.t.pathOf(&n, v)), v.head()}
		if v.Kind == DeletedDir {
			r.Kind = Deleted
		}
		out = append(out, r)
	}
	if out == nil && !n.found() {
		return nil, syscall.ENOENT
	}
	return out, nil
}

// pathOf is the path that a version in n's history had.
func (t *Tree) pathOf(n *node, v *Version) string {
	if v.Name == n.name && !v.head() {
		return n.path()
	}
	return t.Path(v)
}

// enterEver is the step that goes into deleted directories too.
func enterEver(g group, name string) (group, error) {
	if sub := g.everSub(name); sub != nil {
		return sub, nil
	}
	return nil, syscall.ENOENT
}

func (t *Tree) history(n *node) []*Version {
	name := n.name
	if n.isFile() {
		name = n.file.heads[0].Name
	}
	all := slices.Concat(n.in.versions(filesOf, name), n.in.versions(gravesOf, name), n.in.versions(pastOf, name))
	for _, d := range n.in.everSub(n.name) {
		all = append(all, d.heads...)
	}
	seen := make(map[*Version]bool, len(all))
	for _, v := range all {
		seen[v] = true
	}
	for i := 0; i < len(all); i++ {
		for _, v := range t.forebears(all[i]) {
			if !seen[v] {
				seen[v] = true
				all = append(all, v)
			}
		}
	}
	all = slices.DeleteFunc(all, func(v *Version) bool { return !v.is(shown) })
	slices.SortFunc(all, func(a, b *Version) int {
		switch {
		case a.head() && b.head():
			return nameOrder(a, b)
		case a.head():
			return -1
		case b.head():
			return +1
		}
		return ageOrder(b, a)
	})
	return all
}

// forebears is Prior, less the temporary file of a save by rename.
func (t *Tree) forebears(v *Version) []*Version {
	prior := t.Prior(v)
	elsewhere := func(p *Version) bool { return p.Parent != v.Parent || p.Name != v.Name }
	if slices.ContainsFunc(prior, func(p *Version) bool { return !elsewhere(p) && p.Kind != Deleted }) {
		return slices.DeleteFunc(prior, elsewhere)
	}
	return prior
}

// ageOrder sorts history, oldest first.
func ageOrder(a, b *Version) int {
	if a.went != b.went {
		return cmp.Compare(a.went, b.went)
	}
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Seq, b.Seq), lineOrder(a, b))
}

// Version returns the file or link in path's history whose id, in hex, starts
// with id.
func (w View) Version(path, id string) (Entry, error) {
	if e, err := w.Lookup(path); err == nil && e.Kind.hasBody() && e.ID.String() == id {
		return e, nil
	}
	history, err := w.History(path)
	if err != nil {
		return Entry{}, err
	}
	history = slices.DeleteFunc(history, func(r Revision) bool {
		return !r.Kind.hasBody() || !strings.HasPrefix(r.ID.String(), id)
	})
	switch {
	case len(history) == 0 || id == "":
		return Entry{}, errNoVersion
	case len(history) > 1:
		return Entry{}, errAmbiguous
	}
	return history[0].Entry, nil
}
