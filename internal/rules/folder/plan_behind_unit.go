package folder

import (
	"fmt"
	"slices"

	"lockbox/internal/rules/unit"
)

// One file of a repository is of no use in another. So if one that nobody had read was deleted with all the rest, the whole comes back.

// formerUnit returns the top of the unit in which a past version was, how deep it was there, and how the unit's program used it.
func (t *naming) formerUnit(v *Version) (top *dir, depth int, use unit.Use) {
	name := v.at.Name
	for top = t.dirs[v.at.Parent]; top != nil && depth < MaxDepth; top, depth = top.parent, depth+1 {
		if top.unit != nil && top.unit.was != unit.None {
			return top, depth, top.unit.was.Use(name)
		}
		name = top.name + "/" + name
	}
	return nil, 0, use
}

// FormerUse says how a unit's program used a version that has been deleted.
func (t *naming) FormerUse(v *Version) unit.Use {
	_, _, use := t.formerUnit(v)
	return use
}

// PutUnitBehind is PutBehind for all that was deleted together with v, if that took the whole of v's unit. path is
// v's in another state of the unit, beside which the copy goes. It reports whether that is now there, and pauses for a Job.
func (p *Plan) PutUnitBehind(path string, v *Version) (bool, error) {
	n, err := p.resolve(path, p.t.enterDir)
	top, depth, _ := p.t.formerUnit(v)
	if err != nil || n.in == nil || top == nil || v.by.intent.Op == 0 {
		return false, err
	}
	r := reviving{p, v.by}
	beside := n.in[0].parent
	for ; depth > 0 && beside != nil; depth-- {
		beside = beside.parent
	}
	if beside == nil || r.lastOf(top.self[:]) == nil {
		return false, nil
	}
	stand := Stand{Tag: fmt.Sprint(v.by.intent.Op)}
	_, stand.Author, _ = v.Byline()
	in := p.t.group(beside)
	name := p.t.copyName(stand, top.name, 1, false)
	if n := p.t.child(in, name); n.found() {
		return true, nil
	}
	return true, r.copyDir(top.self[:], Link{in.home().id, name})
}

// A reviving copies what one operation has deleted.
type reviving struct {
	*Plan
	by Removal
}

func (r reviving) took(past []*Version) []*Version {
	return slices.DeleteFunc(past, func(v *Version) bool { return v.by.intent != r.by.intent || !slices.Equal(v.by.Authors, r.by.Authors) })
}

func (r reviving) lastOf(g group) *Version {
	for _, d := range g {
		if taken := r.took(r.t.pastOf(object{d.id, true})); len(taken) > 0 {
			return taken[0]
		}
	}
	return nil
}

func (r reviving) copyDir(g group, to Link) (err error) {
	was := r.lastOf(g)
	if was == nil {
		return nil
	}
	m := Meta{Kind: Dir, Parent: to.Parent, Name: to.Name, Mode: was.Mode, MTime: was.MTime}
	if m.Dir, err = r.newID(); err != nil {
		return err
	}
	r.draft(&m, nil)
	for name := range r.namesIn(g, historyRows) {
		files := slices.DeleteFunc(r.took(r.t.pastAt(g, name)), func(v *Version) bool { return !v.Kind.hasBody() })
		for i, side := range sides(files) {
			e := NewEntry(side.Version, side.meta, name)
			if err := r.draftAgain(&e, Link{m.Dir, name}, int16(btoi(i > 0)*asideRank)); err != nil {
				return err
			}
		}
	}
	for name := range r.subdirs(g, true) {
		if err := r.copyDir(g.everSub(name), Link{m.Dir, name}); err != nil {
			return err
		}
	}
	return nil
}
