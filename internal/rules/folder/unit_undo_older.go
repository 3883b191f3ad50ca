package folder

import "slices"

// Before format 4 a file or directory kept its id as it was moved into or out of a unit. The upgrade has copied the
// unit under new ids, so to take back the copy and the move each by itself would delete what was moved.
// An undo names both ends of such a move, and changes neither. RestoreAt goes by names, and can take it back.

// surveyOlderMoves returns those of the found units that no such move of the device's has touched. It pauses for a Job.
func (u *undo) surveyOlderMoves(found []unitUndo, families map[[8]byte][]deed) []unitUndo {
	t := u.t
	if !slices.ContainsFunc(t.units.all, (*unitDir).isAsUpgraded) {
		return found
	}
	stuck := map[[8]byte]bool{}
	u.movedOlder = map[[8]byte]bool{}
	for v := range t.Each(slices.Clone(t.Shown.Union(t.Past))) {
		if u.pause(); v.InUnit() || v.Kind != Dir && (!v.Kind.hasBody() || v.Moves == 0) || !u.itWrote(v) {
			continue
		}
		all := t.byAge(t.everyVersionOf(v.object(), nil))
		i := slices.IndexFunc(all, func(same *Version) bool { return same.Dot == v.Dot })
		if i <= 0 {
			continue
		}
		from, to, top := u.olderUnitAt(all[i-1].Parent), u.olderUnitAt(v.Parent), u.olderUnitAt(v.Dir)
		ends := []*unitDir{from, to}
		if from == to && top != nil && top.top.id == v.Dir && (v.link() != all[i-1].link() || v.Mode != all[i-1].Mode) {
			ends = []*unitDir{top} // The copy has the name and mode that the device gave, and no others in its past.
		} else if from == to {
			continue
		}
		ends = slices.DeleteFunc(ends, func(in *unitDir) bool { return in == nil })
		u.spared.AddAll(dotsOf(all))
		for _, in := range ends {
			if !slices.ContainsFunc(families[in.family()], func(d deed) bool { return d.kind == restored }) {
				stuck[in.family()], u.movedOlder[in.family()] = stuck[in.family()] || from != to, true
				u.note(t.linkPath(all[i-1].link()), Beyond)
				u.note(t.linkPath(v.link()), Beyond)
			}
		}
	}
	return slices.DeleteFunc(found, func(x unitUndo) bool {
		if own, _ := x.top.own(); stuck[x.family()] {
			u.note(t.linkPath(own.link()), Beyond)
		}
		return stuck[x.family()]
	})
}

// olderUnitAt returns the unit that a directory is or is in, if an upgrade has copied that. Otherwise it returns nil.
func (u *undo) olderUnitAt(id DirID) *unitDir {
	if in := u.t.outermostStamped(id, u.since); in != nil && in.isAsUpgraded() && (in.ended || in.heir != nil) {
		return in
	}
	return nil
}
