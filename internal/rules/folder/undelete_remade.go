package folder

import "slices"

// A directory that is made where a marked unit was deleted is a new one, and would not merge with that unit.
// So a restore puts what the unit had into the new directory, and the unit stays deleted.

func (g group) hasDir(id DirID) bool {
	return slices.ContainsFunc(g, func(d *dir) bool { return d.id == id })
}

// goneUnit returns the outermost such unit that a deleted directory is or was in, or nil.
func (d *dir) goneUnit() (top *dir) {
	for depth := 0; d != nil && d.parent != nil && !d.exists() && depth < MaxDepth; d, depth = d.parent, depth+1 {
		if d.unit != nil && !d.unit.mayBeMadeAgain() {
			top = d
		}
	}
	return top
}

// inPlaceOfUnit returns the directories of g that have been made where others went with such a unit.
func (g group) inPlaceOfUnit() group {
	isGone := func(d *dir) bool { return d.goneUnit() != nil }
	if home := g.home(); !home.exists() || !home.isPlain() || !slices.ContainsFunc(g, isGone) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(g), isGone)
}

// remadeAbove is for a directory that went with such a unit. It returns what has the unit's name now, and the way down from there.
func (t *Tree) remadeAbove(d *dir) (to group, names []string) {
	top := d.goneUnit()
	if top == nil || top == d {
		return nil, nil
	}
	for ; d != top; d = d.parent {
		names = append(names, d.name)
	}
	slices.Reverse(names)
	return t.group(top.parent).sub(top.name), names
}

// reviveBelow brings back the top at the end of some names.
func (u *undeletion) reviveBelow(to group, names []string) {
	for _, name := range names[:len(names)-1] {
		if to, u.err = u.makeParent(to, name); u.err != nil {
			return
		}
	}
	u.reviveAsNew(u.top, Link{to.home().id, names[len(names)-1]})
}

// asOneChange calls revive, whose drafts may make a unit. It pauses for a Job.
func (u *undeletion) asOneChange(revive func()) {
	outer := u.Plan
	u.Plan = outer.aside()
	u.report = outer.tell
	if revive(); u.Drafts != nil {
		outer.endStep() // as in wholly
	}
	outer.Drafts, u.Plan = append(outer.Drafts, u.Drafts...), outer
}

func (u *undeletion) reviveInto(g, to group) {
	report := u.report
	if u.t.dirs[to.home().id] == nil { // It has no path yet.
		dir, _ := u.t.dirPath(g.home())
		u.report = func(step Undone) {
			step.Path = joinPath(dir, step.Path)
			report(step)
		}
	}
	u.reviveFiles(g, to)
	u.report = report
	isForeign := func(d *dir) bool { return !slices.Contains(to, d.parent) }
	for name := range u.subdirs(g, true) {
		taken := to.sub(name) != nil
		for _, sub := range u.subdirsAt(g, name) {
			switch {
			case !slices.ContainsFunc(sub, isForeign):
				u.reviveSubdir(sub)
			case sub.home().exists():
				u.reviveInto(sub, slices.DeleteFunc(slices.Clone(sub), isForeign))
			case !taken:
				taken = u.reviveAsNew(sub, Link{to.home().id, name})
			case slices.ContainsFunc(sub, u.wasSwept): // It would take the name from another unit.
				u.tell(Undone{Path: u.t.linkPath(Link{g.home().id, name}), Action: LeftOut})
			}
		}
	}
}

// reviveAsNew makes a directory for what the sweep took of g, and reports whether it has.
func (u *undeletion) reviveAsNew(g group, at Link) bool {
	was, first := g.home().meta(), len(u.Drafts)
	id, err := u.newID()
	if err != nil {
		u.err = err
		return false
	}
	m := Meta{Kind: Dir, Parent: at.Parent, Name: at.Name, Dir: id}
	Attrs{Mode: &was.Mode, MTime: &was.MTime, Xattrs: was.Xattrs()}.apply(&m)
	u.draft(&m, nil)
	swept := slices.ContainsFunc(g, u.wasSwept)
	if swept {
		u.tell(Undone{Path: u.t.linkPath(was.link()), Action: Restored})
		u.found = true
	}
	d := new(dir).init(m.Dir)
	if u.reviveInto(g, d.self[:]); !swept && len(u.Drafts) == first+1 {
		u.Drafts = u.Drafts[:first]
	}
	return len(u.Drafts) > first
}
