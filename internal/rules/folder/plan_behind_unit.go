package folder

import (
	"fmt"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/unit"
)

// One file of a repository is of no use in another. So if one that nobody had read was deleted with all the rest, the whole comes back.

// formerUnit returns the top of the unit in which a past version was, how deep it was there, and how the unit's program used it.
func (t *naming) formerUnit(v *Version) (top *dir, depth int, use unit.Use) {
	top, depth, path := t.formerUnitAt(v.at)
	if top != nil {
		use = top.unit.was.Use(path)
	}
	return top, depth, use
}

func (t *naming) formerUnitAt(at Link) (top *dir, depth int, path string) {
	path = at.Name
	for top = t.dirs[at.Parent]; top != nil && depth < MaxDepth; top, depth = top.parent, depth+1 {
		if top.unit != nil && top.unit.was != unit.None {
			return top, depth, path
		}
		path = top.name + "/" + path
	}
	return nil, 0, ""
}

// FormerUse says how a unit's program used a version that has been deleted.
func (t *naming) FormerUse(v *Version) unit.Use {
	_, _, use := t.formerUnit(v)
	return use
}

// FormerKind returns that of the unit from which a version has been deleted, unless that only housed it.
func (t *naming) FormerKind(v *Version) unit.Kind {
	if top, _, path := t.formerUnitAt(v.at); top != nil && !top.unit.was.OnlyHouses(top.name, path) {
		return top.unit.was
	}
	return unit.None
}

// FormerTop returns the top of the unit that a name is or was in.
func (t *naming) FormerTop(at Link) (DirID, bool) {
	if top, _, _ := t.formerUnitAt(at); top != nil {
		return top.id, true
	}
	return DirID{}, false
}

// PutUnitBehind is PutBehind for all that was deleted together with v, if that took the whole of v's unit. path is
// v's in another state of the unit, beside which the copy goes. It reports whether that is now there, and pauses for a Job.
func (p *Plan) PutUnitBehind(path string, v *Version) (bool, error) {
	n, err := p.resolve(path, p.t.enterDir)
	top, depth, _ := p.t.formerUnit(v)
	if err != nil || n.in == nil || top == nil || v.by.intent.Op == 0 {
		return false, err
	}
	beside := n.in[0].parent
	for ; depth > 0 && beside != nil; depth-- {
		beside = beside.parent
	}
	r := &reviving{Plan: p, by: v.by}
	if beside == nil {
		return false, nil
	} else if r.findRun(top); r.lastOf(top.self[:]) == nil {
		return false, nil
	}
	return true, r.copyUnit(top, beside, v)
}

// PutUnitBeside copies a unit that is still there to a directory beside it, with all that was deleted from it together
// with v. It leaves out the names that are temporary, returns the versions that it has copied, and pauses for a Job.
func (p *Plan) PutUnitBeside(v *Version, temporary func(name string) bool) (causal.Set, error) {
	top, _, _ := p.t.formerUnit(v)
	if top == nil || top.parent == nil || !top.exists() || v.by.intent.Op == 0 {
		return nil, nil
	}
	r := &reviving{Plan: p, by: v.by, temporary: temporary}
	err := r.copyUnit(top, top.parent, v)
	return r.copied, err
}

// PutDirBehind is PutUnitBehind for the directory that had a name, whether or not it was a unit. v was at any depth of it.
func (p *Plan) PutDirBehind(name string, v *Version) error {
	n, err := p.resolve(name, enterEver)
	if err != nil {
		return err
	}
	for top, depth := p.t.dirs[v.Parent], 0; top != nil && depth < MaxDepth; top, depth = top.parent, depth+1 {
		if slices.Contains(n.ever(), top) {
			return (&reviving{Plan: p, by: v.by, anyLeft: true}).copyUnit(top, n.in.home(), v)
		}
	}
	return nil
}

// A reviving copies what one operation has deleted.
type reviving struct {
	*Plan
	by Removal
	// Other operations of its device count from since on, if that is set, unless they are among writers: see findRun.
	since   uint64
	writers map[causal.Intent]bool
	// temporary is set if what still shows is copied too.
	temporary func(name string) bool
	copied    causal.Set
	// anyLeft says that a directory is copied for its files' sake, even if another operation has deleted it.
	anyLeft bool
}

// findRun takes in the other commands that have done nothing in a unit but delete, since it was last changed.
func (r *reviving) findRun(top *dir) {
	r.writers = map[causal.Intent]bool{}
	var walk func(g group, path string)
	walk = func(g group, path string) {
		for name := range r.namesIn(g, historyRows) {
			use := top.unit.was.Use(joinPath(path, name))
			for _, v := range r.t.pastAt(g, name) {
				if !v.Kind.hasBody() || v.Role != Edit || v.Order > r.by.order {
					continue
				} else if !use.Look {
					r.since = max(r.since, v.Order)
				}
				if v.Intent.Op != 0 {
					r.writers[v.Intent] = true
				}
			}
		}
		for name := range r.subdirs(g, true) {
			walk(g.everSub(name), joinPath(path, name))
		}
	}
	walk(top.self[:], "")
}

func (r *reviving) took(past []*Version) []*Version {
	return slices.DeleteFunc(past, func(v *Version) bool {
		inRun := r.since > 0 && v.by.Deleted && v.by.order > r.since && !r.writers[v.by.intent]
		byIt := v.by.intent == r.by.intent && (v.by.Deleted || r.temporary == nil)
		return !byIt && !inRun || !slices.Equal(v.by.Authors, r.by.Authors)
	})
}

func (r *reviving) lastOf(g group) *Version {
	for _, d := range g {
		if taken := r.took(r.t.pastOf(object{d.id, true})); len(taken) > 0 {
			return taken[0]
		}
	}
	return nil
}

// tookFrom reports whether a file at any depth of a directory has been taken.
func (r *reviving) tookFrom(g group) bool {
	for name := range r.namesIn(g, historyRows) {
		if len(r.took(r.t.pastAt(g, name))) > 0 {
			return true
		}
	}
	for name := range r.subdirs(g, true) {
		if r.tookFrom(g.everSub(name)) {
			return true
		}
	}
	return false
}

// copyUnit copies top into a directory, unless that has the copy already. It is named for v's author.
func (r *reviving) copyUnit(top, into *dir, v *Version) error {
	stand := Stand{Tag: fmt.Sprint(v.by.intent.Op)}
	if r.since > 0 { // Any of the run's versions leads to the one copy.
		stand.Tag = fmt.Sprint(r.lastOf(top.self[:]).Dot)
	}
	_, stand.Author, _ = v.Byline()
	in := r.t.group(into)
	name := r.t.copyName(stand, top.name, 1, false)
	if n := r.t.child(in, name); n.found() {
		return nil
	}
	return r.copyDir(top.self[:], Link{in.home().id, name})
}

func (r *reviving) copyDir(g group, to Link) (err error) {
	m := Meta{Kind: Dir, Parent: to.Parent, Name: to.Name}
	var shown group
	if r.temporary != nil {
		shown = slices.DeleteFunc(slices.Clone(g), func(d *dir) bool { return !d.listed })
	}
	if was := r.lastOf(g); was != nil {
		m.Mode, m.MTime = was.Mode, was.MTime
	} else if len(shown) > 0 {
		now := shown.home().meta()
		m.Mode, m.MTime = now.Mode, now.MTime
	} else if m.Mode = 0o755; r.temporary == nil && !r.anyLeft || !r.tookFrom(g) { // After a purge, a deleted directory has no version.
		return nil
	}
	if m.Dir, err = r.newID(); err != nil {
		return err
	}
	r.draft(&m, nil)
	taken := map[string]bool{}
	add := func(e Entry, name string) error {
		if r.temporary != nil && r.temporary(name) {
			return nil
		}
		rank := int16(btoi(taken[name]) * asideRank)
		taken[name] = true
		r.copied.Add(e.Dot)
		return r.draftAgain(&e, Link{m.Dir, name}, rank)
	}
	for name := range r.namesIn(g, historyRows) {
		files := slices.DeleteFunc(r.took(r.t.pastAt(g, name)), func(v *Version) bool { return !v.Kind.hasBody() })
		for _, side := range sides(files) {
			if err := add(NewEntry(side.Version, side.meta, name), name); err != nil {
				return err
			}
		}
	}
	if len(shown) > 0 {
		for name := range r.namesIn(shown, nameRows) {
			for _, f := range r.t.named(shown, name) {
				if e := f.entry(""); e.Kind.hasBody() {
					if err := add(e, name); err != nil {
						return err
					}
				}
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
