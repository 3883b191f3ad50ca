package folder

import (
	"slices"
	"syscall"
)

// Restore writes an earlier version of path as a new one. With no id it takes
// the newest that differs from what is there, and for a directory it brings
// back everything deleted under it. Either way it passes over saves that were given up.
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
		if p.undelete(n.ever()); p.Drafts == nil {
			return errNoEarlier
		}
		return nil
	}
	for _, r := range history {
		if r.Kind.hasBody() && !r.Current && !p.t.GivesUp(r.Version.by.Dot) && (!n.isFile() || r.body() != n.file.parts[0].meta.body()) {
			return p.putBack(path, &r.Entry)
		}
	}
	if len(history) == 0 {
		return syscall.ENOENT
	}
	return errNoEarlier
}

func (p *Plan) putBack(path string, e *Entry) error {
	attrs := Attrs{Mode: &e.Mode, MTime: &e.MTime, Xattrs: orEmpty(e.Xattrs())}
	return p.Put(path, Write{Content: e.Content, Target: e.Target(), Attrs: attrs, origin: e.Version.asOrigin()})
}

func (p *Plan) undelete(g group) {
	if d := g.home(); !d.exists() && d.ghost != nil {
		p.draft(new(d.meta()), d.heads)
	}
	for _, name := range p.t.pastNames(g) {
		n := p.t.child(g, name)
		if n.found() {
			continue
		}
		var rank int16
		for i, s := range slices.DeleteFunc(p.t.deleted(g, name), func(s side) bool { return p.t.GivesUp(s.by.Dot) }) {
			m, victims := s.meta, []*Version(nil)
			if len(p.t.headsOf(m.File)) > 0 { // It lives on under another name.
				m.File = FileID(s.ID[:])
			}
			if m.setNames([]Link{n.link()}); i == 0 {
				victims = n.claim(&m, nil)
				rank = m.Rank
			} else {
				m.Rank = rank - 1
			}
			m.SetOrigin(s.asOrigin())
			p.draft(&m, victims)
		}
	}
	dirs := slices.Concat(g.dirNames(subsOf), g.dirNames(goneOf))
	slices.Sort(dirs)
	for _, name := range slices.Compact(dirs) {
		if g.sub(name) != nil || p.t.slot(g, name).files == nil {
			p.undelete(g.everSub(name))
		}
	}
}

// bringBack writes past versions of one file or directory again, in place of victims. Each
// comes back by itself and names its own origin, so that an undo can still tell who renamed
// the file from who wrote it. adjust may change each Meta.
func (p *Plan) bringBack(past, victims heads, adjust func(*Meta)) {
	// On the way, no device sees the file under an older name, or a touch of nothing.
	turn := [...]int{Move: 0, Edit: 1, Touch: 2}
	for _, v := range slices.SortedStableFunc(slices.Values(past), func(a, b *Version) int { return turn[a.Role] - turn[b.Role] }) {
		m := v.Meta
		adjust(&m)
		m.SetOrigin(v.inPlace())
		i := p.draft(&m, append(slices.Clip(victims), v))
		if victims = nil; v.Role != Edit {
			p.Drafts[i].Needs = v.Needs
		}
	}
}
