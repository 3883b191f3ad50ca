package folder

import "slices"

// A plain directory that stood as a unit's conflict copy is none of its sides, and goes back by files.
// So does a file that has left a unit, but not without that unit.

// withoutNamesakes takes such directories from among those that had the name which u has now. u may be nil.
func (r *rewinding) withoutNamesakes(u *unitDir, was []Meta) (rest, namesakes []Meta) {
	if u == nil || u.alias != "" || !slices.ContainsFunc(was, func(m Meta) bool { return r.units[r.t.stampedAt(m.Dir)] != nil }) {
		return was, nil
	}
	stoodBeside := slices.ContainsFunc(was, func(m Meta) bool { return m.Dir == u.top.id })
	for _, m := range was {
		d := r.t.dirs[m.Dir]
		if d != nil && d.isPlain() && (slices.Contains(u.rivals, d.unit) || stoodBeside && !r.t.mayBeMadeOf(u, d)) {
			namesakes = append(namesakes, m)
		} else {
			rest = append(rest, m)
		}
	}
	// One that a restore has made again passes for as old as the first, and must not be weighed before it.
	isGuess := func(m Meta) int { return btoi(r.then.standOf(r.t.dirs[m.Dir]) == Stand{}) }
	slices.SortStableFunc(namesakes, func(a, b Meta) int { return isGuess(a) - isGuess(b) })
	return rest, namesakes
}

// putNamesake has one stand beside u again, as it was. u has a name in the directory at path. It pauses for a Job.
func (r *rewinding) putNamesake(path string, u *unitDir, at Link, was Meta) {
	if r.settled[was.Dir] {
		return
	}
	stand := r.then.standOf(r.t.dirs[was.Dir])
	for _, rival := range u.rivals { // An earlier restore may have made it again.
		if d := rival.top; d.isPlain() && !r.settled[d.id] && (d.id == was.Dir || rival.stand() == stand) {
			r.settled[d.id] = true
			r.rewind(joinPath(path, rival.alias), d.self[:], d.id, []Meta{was})
			return
		}
	}
	if stand == (Stand{}) { // It only may have stood there, and is gone.
		return
	}
	m := Meta{Kind: Dir, Parent: at.Parent, Name: at.Name, Dir: r.idFor(was.object(), true)}
	Attrs{Mode: &was.Mode, MTime: &was.MTime, Xattrs: was.Xattrs()}.apply(&m)
	m.SetOrigin(&Origin{Stand: &stand}) // It gets the name that it had as a copy.
	r.draft(&m, nil)
	r.settled[m.Dir] = true // It may show before the walk has passed its name.
	path = joinPath(path, r.t.copyName(stand, at.Name, 1, false))
	r.tell(Undone{Path: path, Action: Restored})
	r.rewind(path, nil, m.Dir, []Meta{was})
}

// hasLeft reports whether m's file may have been moved out of one of some units since a time, and so has got another id.
func (t *Tree) hasLeft(m *Meta, since int64, wanted func(*unitDir) bool) bool {
	former := m.Former()
	if former == nil {
		return false
	}
	for _, v := range t.everyVersionOf(m.object(), nil) {
		if had := v.Former(); v.date() < since { // One that has been moved over an older file has that one's id.
			former = slices.DeleteFunc(former, func(id Object) bool { return slices.Contains(had, id) })
		}
	}
	return slices.ContainsFunc(former, func(id Object) bool {
		past := t.pastOf(object{id: id})
		return len(past) == 0 || slices.ContainsFunc(past, func(v *Version) bool {
			u := t.outermostStamped(v.Parent, since)
			return u != nil && wanted(u)
		})
	})
}
