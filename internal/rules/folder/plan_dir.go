package folder

import (
	"slices"
	"syscall"

	"lockbox/internal/rules/causal"
)

// Mkdir makes a directory. With parents it makes those too, and a directory
// that is already there is no error, and is left as it is.
func (p *Plan) Mkdir(path string, attrs Attrs, parents bool) error {
	if err := p.checkLimits(path); err != nil {
		return err
	}
	enter := p.t.enterDir
	if parents {
		enter = p.makeParent
	}
	n, err := p.resolve(path, enter)
	if err != nil {
		return err
	}
	p.Subject = -1
	if n.sub != nil || p.made[Link{n.in[0].id, n.name}] != nil {
		if !parents {
			return syscall.EEXIST
		}
		for _, d := range n.sub {
			p.Kept = append(p.Kept, d.heads...)
		}
		return nil
	}
	if _, ok := p.written[Link{n.in[0].id, n.name}]; ok || n.isFile() {
		return syscall.EEXIST
	}
	_, err = p.makeDir(n.in, n.name, attrs, n.in.deletedDir(n.name))
	p.Subject = len(p.Drafts) - 1
	return err
}

// MergeDir is Mkdir with parents, but gives attrs to a directory that is already
// there too.
func (p *Plan) MergeDir(path string, attrs Attrs) error {
	if e, err := p.Lookup(path); err == nil && e.IsDir() && !attrs.Describe(&e.Meta) {
		return p.SetAttrs(path, attrs)
	}
	if err := p.Mkdir(path, attrs, true); err != nil || p.Subject >= 0 || len(p.made) == 0 {
		return err
	}
	n, err := p.resolve(path, p.makeParent)
	if err != nil || n.in == nil {
		return err
	} else if d := p.made[Link{n.in[0].id, n.name}]; d != nil { // This Plan has made it as a parent.
		p.Subject = slices.IndexFunc(p.Drafts, func(draft Draft) bool { return draft.Kind == Dir && draft.Dir == d.id })
		attrs.apply(&p.Drafts[p.Subject].Meta)
		return p.Drafts[p.Subject].Validate()
	}
	return nil
}

// makeParent is the step that makes missing directories.
func (p *Plan) makeParent(g group, name string) (group, error) {
	if d := p.made[Link{g[0].id, name}]; d != nil {
		return d.self[:], nil
	}
	if _, ok := p.written[Link{g[0].id, name}]; ok {
		return nil, ErrNotDir
	}
	if sub := g.sub(name); sub != nil {
		return sub, nil
	}
	if n := p.t.child(g, name); n.isFile() {
		return nil, ErrNotDir
	}
	return p.makeDir(g, name, Attrs{}, g.deletedDir(name))
}

// deletedDir returns a deleted directory called name, if there is one. Making
// it again, in place of a new one, keeps its history in one place.
func (g group) deletedDir(name string) *dir {
	for _, parent := range g {
		for _, d := range parent.gone[name] {
			if d.ghost != nil && (d.unit == nil || d.unit.mayBeMadeAgain()) {
				return d
			}
		}
	}
	return nil
}

// makeDir makes d, or a new directory if d is nil.
func (p *Plan) makeDir(g group, name string, attrs Attrs, d *dir) (group, error) {
	if d == nil {
		id, err := p.newID()
		if err != nil {
			return nil, err
		}
		d = new(dir).init(id)
	}
	m := Meta{Kind: Dir, Mode: defaultDirMode, MTime: p.now, Parent: g.home().id, Name: name, Dir: d.id}
	attrs.apply(&m)
	p.draft(&m, d.heads)
	if p.made == nil {
		p.made = map[Link]*dir{}
	}
	p.made[Link{g[0].id, name}] = d
	return d.self[:], m.Validate()
}

// Needs returns the versions that put d's directories in the folder.
func (t *naming) Needs(d *Draft) (dots []causal.Dot) {
	if d.IsStrike() || d.Kind == Cuts {
		return nil
	}
	if parent := t.dirs[d.Parent]; parent != nil && parent.exists() {
		dots = append(dots, parent.heads.bodies()[0].Dot)
	}
	return dots
}
