package folder

import (
	"slices"
	"syscall"
)

// Restore writes an earlier version of path as a new one. With no id it takes
// the newest that differs from what is there, and for a directory it brings
// back everything deleted under it, pausing for a Job.
func (p *Plan) Restore(path, id string) error {
	if id != "" {
		e, err := p.Version(path, id)
		if err != nil {
			return err
		}
		return p.putBack(path, &e)
	}
	n, err := p.resolve(path, enterEver)
	if err != nil {
		return err
	}
	history := slices.DeleteFunc(p.t.history(&n), func(r Revision) bool { return r.Kind == Deleted })
	if n.sub != nil || !n.isFile() && n.ever() != nil && (len(history) == 0 || history[0].IsDir()) {
		if top := n.ever(); !p.undelete(top, top) {
			return ErrNoEarlier
		}
		return nil
	}
	// A save that was replaced before it was sent may be nowhere, so those that are held come first.
	unheld := func(r Revision) int {
		return btoi(p.t.hooks.Held != nil && r.Content.Stored() && !p.t.hooks.Held(r.Dot))
	}
	slices.SortStableFunc(history, func(a, b Revision) int { return unheld(a) - unheld(b) })
	for _, r := range history {
		if r.Kind.hasBody() && !r.Current && (!n.isFile() || r.body() != n.file.parts[0].meta.body()) {
			return p.putBack(path, &r.Entry)
		}
	}
	if len(history) == 0 {
		return syscall.ENOENT
	}
	return ErrNoEarlier
}

func (p *Plan) putBack(path string, e *Entry) error {
	attrs := Attrs{Mode: &e.Mode, MTime: &e.MTime, Xattrs: orEmpty(e.Xattrs())}
	return p.Put(path, Write{Content: e.Content, Target: e.Target(), Attrs: attrs, origin: p.t.writer(e.Version).asOrigin()})
}

// writer returns v, or if v has changed nothing but names or the time, the edit that it
// repeats. Whoever only renamed a file does not answer for its bytes.
func (t *records) writer(v *Version) *Version {
	for _, d := range v.Needs {
		if edit := t.Get(d); v.Role != Edit && edit != nil && edit.Role == Edit && edit.File == v.File && edit.Content == v.Content && edit.body() == v.body() &&
			(Attrs{Mode: &edit.Mode, Xattrs: orEmpty(edit.Xattrs())}).Describe(&v.Meta) {
			return edit
		}
	}
	return v
}

// undelete reports whether anything in g, which is top or under it, was there to bring back.
func (p *Plan) undelete(g, top group) (found bool) {
	g = slices.Clone(g)
	if d := g.home(); !d.exists() && d.ghost != nil {
		p.draft(new(d.meta()), d.heads)
		found = true
	}
	for name := range p.namesIn(g, historyRows) {
		if n := p.t.child(g, name); !n.found() {
			found = p.undeleteName(&n, top) || found
		}
	}
	for name := range p.subdirs(g, true) {
		if sub := g.everSub(name); sub != nil && (g.sub(name) != nil || p.t.slot(g, name).files == nil) {
			found = p.undelete(sub, top) || found
		}
	}
	return found
}

// undeleteName brings back what was last deleted from n, with its other names under top.
func (p *Plan) undeleteName(n *node, top group) bool {
	past := p.t.lastDeleted(n.in, n.name)
	all := sides(past)
	if len(all) == 0 {
		return false
	} else if p.passesOver(past, n.link()) {
		return true
	}
	asItWas := n.slot.files == nil && n.slot.holds == nil && !slices.ContainsFunc(all, func(s side) bool {
		return len(p.t.headsOf(s.File)) > 0 || !slices.Contains(s.meta.Names(), s.at) || len(p.freeNames(&s.meta, top)) < len(s.meta.Names())
	})
	if asItWas {
		first := len(p.Drafts)
		p.bringBack(slices.DeleteFunc(past, func(v *Version) bool {
			return !slices.ContainsFunc(all, func(s side) bool { return s.File == v.File })
		}), nil, false, func(*Meta) {})
		// Naming what is deleted already would cost every device that ever hears of it a lookup.
		for i := first; i < len(p.Drafts); i++ {
			p.Drafts[i].Replaces, p.Drafts[i].Cuts, p.Drafts[i].gists = nil, nil, nil
		}
		return true
	}
	var rank int16
	for i, s := range all {
		m, victims := s.meta, []*Version(nil)
		if len(p.t.headsOf(m.File)) > 0 { // It lives on under another name.
			m.File = FileID(s.ID[:])
		}
		if m.setNames(append([]Link{n.link()}, slices.DeleteFunc(p.freeNames(&m, top), func(l Link) bool { return l == s.at })...)); i == 0 {
			victims = n.claim(&m, nil)
			rank = m.Rank
		} else {
			m.setRank(rank - 1)
		}
		m.SetOrigin(s.inPlace())
		p.draft(&m, victims)
	}
	return true
}

// freeNames returns those of m's names that are under top, and that nothing has.
func (p *Plan) freeNames(m *Meta, top group) []Link {
	return slices.DeleteFunc(m.Names(), func(l Link) bool {
		return !p.t.isUnder(l, top) || p.t.reserves(p.t.group(p.t.dirs[l.Parent]), l.Name)
	})
}

// bringBack writes past versions of one file or directory again, in place of victims. Each
// comes back by itself and names its own origin, so that an undo can still tell who renamed
// the file from who wrote it. adjust may change each Meta.
//
// If the file stands, past has only moves and touches. Otherwise a move that alone kept the
// file alive comes back as an edit, since it gives the bytes.
func (p *Plan) bringBack(past, victims heads, stands bool, adjust func(*Meta)) {
	// On the way, no device sees the file under an older name, or a touch of nothing.
	turn := [...]int{Move: 0, Edit: 1, Touch: 2}
	for _, v := range slices.SortedStableFunc(slices.Values(past), func(a, b *Version) int { return turn[a.Role] - turn[b.Role] }) {
		m := v.Meta
		if adjust(&m); !stands && v.Role == past.bodies()[0].Role {
			m.Role = Edit
		}
		m.SetOrigin(v.inPlace())
		replaced := heads{v}
		if bodies := past.bodies(); bodies == nil || v == bodies[0] { // The victims go only once its bytes have come.
			replaced, victims = append(slices.Clip(victims), v), nil
		}
		if i := p.draft(&m, replaced); m.Role != Edit {
			p.Drafts[i].Needs = v.Needs
		}
	}
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}
