package folder

import (
	"slices"
	"syscall"
)

// Restore writes an earlier version of path as a new one. With no id it takes
// the newest that differs from what is there, and for a directory it brings
// back everything deleted under it.
func (p *Plan) Restore(path, id string) error {
	if id != "" {
		e, err := p.Version(path, id)
		if err != nil {
			return err
		}
		return p.putBack(path, &e.Meta)
	}
	n, err := p.resolve(path, enterEver)
	if err != nil {
		return err
	}
	history := p.t.history(&n)
	if n.sub != nil || !n.isFile() && history != nil && history[0].Kind.ofDir() {
		return p.restoreDir(&n)
	}
	for _, v := range history {
		if v.Kind.hasBody() && !v.head() && (!n.isFile() || v.body() != n.file.heads[0].body()) {
			return p.putBack(path, &v.Meta)
		}
	}
	if history == nil {
		return syscall.ENOENT
	}
	return errNoEarlier
}

func (p *Plan) putBack(path string, m *Meta) error {
	attrs := Attrs{Mode: &m.Mode, MTime: &m.MTime, Xattrs: m.Xattrs()}
	if attrs.Xattrs == nil {
		attrs.Xattrs = map[string][]byte{}
	}
	return p.Put(path, Write{Content: m.Content, Target: m.Target(), Attrs: attrs})
}

func (p *Plan) restoreDir(n *node) error {
	g := n.sub
	if n.in != nil {
		g = n.in.everSub(n.name)
	}
	if p.undelete(g); p.Drafts == nil {
		return errNoEarlier
	}
	return nil
}

func (p *Plan) undelete(g group) {
	if d := g.home(); !d.exists() && len(d.heads) > 0 {
		p.draft(d.meta(), d.heads)
	}
	for _, name := range names(g, gravesOf) {
		n := node{in: g, name: name}
		past := slices.DeleteFunc(g.versions(pastOf, name), func(v *Version) bool { return !v.Kind.hasBody() || !v.is(shown) })
		if files := g.files(name); len(past) == 0 || g.sub(name) != nil || files != nil && !files[0].copy {
			continue
		}
		back := p.t.deletedFiles(g.versions(gravesOf, name), past)
		m := back[0].Meta
		old := n.claim(&m, nil)
		p.draft(m, old)
		for _, v := range back[1:] {
			other := v.Meta
			other.Parent, other.Rank = m.Parent, m.Rank-1
			p.draft(other, nil)
		}
	}
	dirs := slices.Concat(names(g, subsOf), names(g, goneOf))
	slices.Sort(dirs)
	for _, name := range slices.Compact(dirs) {
		if g.sub(name) != nil || g.files(name) == nil {
			p.undelete(g.everSub(name))
		}
	}
}

// deletedFiles returns what a name's deletions removed, best first: its last
// version, or each side of a conflict. past is the name's history, and not empty.
func (t *Tree) deletedFiles(graves, past []*Version) []*Version {
	removed := map[*Version]bool{}
	for _, grave := range graves {
		for _, v := range t.Prior(grave) {
			removed[v] = true
		}
	}
	if len(removed) > 1 {
		for _, v := range past {
			for _, replaced := range t.Prior(v) {
				delete(removed, replaced)
			}
		}
		if sides := slices.DeleteFunc(slices.Clone(past), func(v *Version) bool { return !removed[v] }); len(sides) > 1 {
			slices.SortFunc(sides, nameOrder)
			return sides
		}
	}
	return []*Version{slices.MaxFunc(past, ageOrder)}
}
