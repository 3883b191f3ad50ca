package folder

import (
	"slices"
	"syscall"

	"lockbox/internal/causal"
)

// Remove deletes a file, a link or an empty directory, or with recursive a
// directory and all that is in it.
func (p *Plan) Remove(path string, recursive bool) error {
	n, err := p.existing(path)
	switch {
	case err != nil:
		return err
	case n.in == nil:
		return syscall.EBUSY
	case !recursive && !n.sub.empty():
		return syscall.ENOTEMPTY
	}
	p.keepParent(&n)
	var victims, going []*Version
	for i := range n.file.parts {
		victims, going = append(victims, p.unlink(&n.file.parts[i])...), append(going, n.file.parts[i].bodies...)
	}
	if err := p.holdName(&n, going); err != nil {
		return err
	}
	p.strike(victims)
	p.deleteDir(n.sub)
	return p.keepRest()
}

// keepRest follows drafts that take one side of a conflict from its file, by one of
// its names. That side stays under its other names, as a file of its own. The other
// sides keep the names and attributes that it may have given them.
func (p *Plan) keepRest() (err error) {
	for _, f := range p.parted {
		h := p.t.headsOf(f.meta.File)
		rest := slices.DeleteFunc(slices.Clone(h), func(v *Version) bool {
			return slices.ContainsFunc(p.Drafts, func(d Draft) bool { return slices.Contains(d.Replaces, v.Ref()) })
		})
		best := slices.MinFunc(h.bodies(), nameOrder)
		if rest.bodies() != nil && !slices.ContainsFunc(p.Drafts, func(d Draft) bool { return d.File == f.meta.File }) {
			next := slices.MinFunc(rest.bodies(), nameOrder)
			was, _ := h.merge().describe(next)
			now, _ := rest.merge().describe(next)
			if was.Role = Touch; next.Role != Edit {
				was.Role = Move
			}
			if now.Role = was.Role; string(AppendMeta(nil, &was)) != string(AppendMeta(nil, &now)) {
				p.draft(&was, nil)
				p.Drafts[len(p.Drafts)-1].Needs = []causal.Dot{next.Dot}
			}
		}
		if m, names := f.meta, f.otherNames(); len(names) > 0 {
			if m.File, err = p.newID(); err != nil {
				return err
			}
			s := p.t.slot(p.t.group(p.t.dir(names[0].Parent)), names[0].Name)
			if m.setNames(names); best.body() == m.body() && !s.files[0].copy {
				m.Rank, _ = s.outrank(f.bodies)
			} else {
				m.Rank = s.underrank(f.bodies, m.Rank)
			}
			p.draft(&m, nil)
		}
	}
	p.parted = nil
	return nil
}

// linkedFile is a file with several names, of which some are being deleted.
type linkedFile struct {
	part
	left []Link
}

// deleteDir deletes all that is under g, children first.
func (p *Plan) deleteDir(g group) {
	linked := map[FileID]*linkedFile{}
	var met []*linkedFile
	var walk func(group)
	var dirs []*Version
	walk = func(g group) {
		for _, name := range p.t.fileNames(g) {
			s := p.t.slot(g, name)
			p.strike(s.holds)
			for _, f := range s.files {
				for _, part := range f.parts {
					id := part.meta.File
					if p.Replaced = append(p.Replaced, part.id()); len(part.meta.extra().Links) == 0 {
						p.strike(slices.Concat(part.bodies, part.tweaks))
						continue
					} else if linked[id] == nil {
						linked[id] = &linkedFile{part, part.meta.Names()}
						met = append(met, linked[id])
					}
					linked[id].left = slices.DeleteFunc(linked[id].left, func(l Link) bool { return l == part.at })
				}
			}
		}
		for _, name := range g.dirNames(subsOf) {
			walk(g.sub(name))
		}
		for _, d := range g {
			dirs = append(dirs, d.heads...)
		}
	}
	walk(g)
	for _, f := range met {
		if m := f.meta; len(f.left) == 0 {
			p.strike(p.t.headsOf(m.File))
		} else {
			m.setNames(f.left)
			m.Moves++
			p.tweak(m, Move, f.bodies, f.tweaks)
		}
	}
	p.strike(dirs)
}

// holdName keeps n's name empty when the given versions leave it. Otherwise a
// conflict copy would slip in, and a file that was just removed would seem to be
// there still.
func (p *Plan) holdName(n *node, going []*Version) (err error) {
	rank, rivals := n.slot.outrank(going)
	if rivals || !n.file.copy && looksLikeCopy(n.name) {
		m := Meta{Kind: Deleted, Rank: rank, MTime: p.now, Parent: n.in.home().id, Name: n.name}
		m.File, err = p.newID()
		p.draft(&m, n.slot.holds)
	}
	return err
}

// keepParent makes n's directory stand in its own right if only its children
// keep it alive, so that it does not vanish when the last of them leaves. That
// goes for each member of a merged directory, since any may be holding a name.
func (p *Plan) keepParent(n *node) {
	for _, d := range n.in {
		if !d.exists() && d.parent != nil {
			p.draft(new(d.meta()), d.heads)
		}
	}
}
