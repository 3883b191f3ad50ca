package folder

import "slices"

// unsure reports whether v is dated before the undo's time but arrived after it.
// Work that the owner did offline looks just like a thief's with the clock turned
// back, so only the user can tell. With no horizon everything arrived late, and
// that says nothing.
func (u *undo) unsure(v *Version) bool {
	return v.Author == u.author && u.horizon != nil && v.came >= u.since && !u.covers(v)
}

// doubts reports the unsure versions among those that stay or have come back.
func (u *undo) doubts(back map[*Version]bool) (report []Undone) {
	stays := slices.Collect(u.t.Heads())
	for v := range back {
		stays = append(stays, v)
	}
	for _, v := range stays {
		if u.unsure(v) {
			report = append(report, Undone{u.t.Path(v), Unsure})
		}
	}
	return report
}
