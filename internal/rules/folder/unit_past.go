package folder

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/unit"
)

// Restores and undos go by names and files, and must not mix the directories that have had a unit's name.

// unmerged parts a group of present and deleted directories into those that would show as one. It leaves
// out the units that have been ended, which live on in their copies.
func (g group) unmerged() (groups []group) {
	var plain group
	for _, d := range g {
		if u := d.unit; u == nil || !u.stamped() {
			plain = append(plain, d)
		} else if !u.ended {
			groups = append(groups, group{d})
		}
	}
	if groups == nil && plain != nil {
		return []group{plain}
	} else if groups != nil {
		groups[0] = append(groups[0], plain...)
		slices.SortFunc(groups[0], byID)
	}
	return groups
}

// lastUnmerged returns the one of those that is there, or that was changed last. It is nil if there is none.
func (g group) lastUnmerged() (last group) {
	latest := int64(-1)
	for _, some := range g.unmerged() {
		for _, d := range some {
			var changed int64
			if d.unit != nil {
				changed = d.unit.by.time
			}
			if d.listed {
				return some
			} else if changed > latest {
				last, latest = some, changed
			}
		}
	}
	return last
}

// hadDir reports whether a directory had a name of its own in g, or beside some past directories.
func (m *moment) hadDir(g group, beside []Meta, name string) bool {
	return slices.ContainsFunc(g, func(d *dir) bool { return m.dirs[d.id][name] != nil }) ||
		slices.ContainsFunc(beside, func(was Meta) bool { return m.dirs[was.Parent][name] != nil })
}

// oneUnit leaves at most one unit among some directories that have had one name at one time.
func (t *naming) oneUnit(dirs []Meta) []Meta {
	var best *unitDir
	for i := range dirs {
		d := t.dirs[dirs[i].Dir]
		if d == nil || d.unit == nil || !d.unit.stamped() {
			continue
		}
		if u := d.unit; best == nil || u.leads(best) {
			best = u
		}
	}
	return slices.DeleteFunc(dirs, func(m Meta) bool {
		d := t.dirs[m.Dir]
		return d != nil && d.unit != nil && d.unit.stamped() && d.unit != best
	})
}

// leads reports whether u has the name and another has not, or else has been changed later.
func (u *unitDir) leads(other *unitDir) bool {
	return cmp.Or(btoi(u.alias == "")-btoi(other.alias == ""), cmp.Compare(u.by.time, other.by.time)) > 0
}

// foundsCopy reports whether m is among the first versions of a directory that has taken a unit's place.
// Nothing is before it in its file's history, so an undo that took it away would only leave a hole.
func (m *Meta) foundsCopy() bool {
	s, _ := m.stamp()
	return s.Size > 0 && s.Role <= unit.Part
}

// beginsUnit reports whether m is the directory of a unit that was written whole, and shows only with the rest.
func (m *Meta) beginsUnit() bool {
	s, ok := m.stamp()
	return ok && s.Unit == m.Dir && s.Role == unit.Part
}

// misdates reports whether a unit's directory, of which history has nothing nearer than v, was not there at the moment.
// A copy has the dates of its source, and so passes for older than it is.
func (m *moment) misdates(d *dir, v *Version) bool {
	if v.date() > m.at {
		return v.beginsUnit() && len(v.Replaces) == 0
	}
	return d.unit != nil && d.unit.ended
}

// sparesUnit reports whether an undo leaves v alone. It tells of the files that it would have taken back
// had their unit not been copied since.
func (u *undo) sparesUnit(v *Version) bool {
	if !u.t.HasUnits() {
		return false
	} else if u.spared.Has(v.Dot) {
		return true
	}
	in := u.t.unitOf(v)
	if s, ok := v.stamp(); ok && in == nil && u.t.stampedAt(s.Unit) == nil && !u.t.isOutside(s.Unit, v) {
		return true // It is parked in a directory that has never shown.
	} else if in != nil && in.ended {
		return true
	} else if !v.foundsCopy() {
		return false
	}
	if o := v.asOrigin(); v.Kind.hasBody() && o.Author == u.device && o.Time >= u.since {
		u.note(u.t.Path(v), Beyond)
	}
	return u.t.Shown.Has(v.Dot)
}

// isLookAt reports whether v is only what a look has made of old.
func (v *Version) isLookAt(old *Meta) bool {
	s, _ := v.stamp()
	return s.Role == unit.Look && v.Meaning() != "" && v.Meaning() == old.Meaning()
}
