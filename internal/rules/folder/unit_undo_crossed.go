package folder

import "slices"

// What the device has moved into or out of a unit has a new id, and so passes for its own. It goes only if it is back
// where it was.

// wasMovedOut reports whether a file has come out of one of some units by the device's changes, and has no others.
func (u *undo) wasMovedOut(o object, wanted func(*unitDir) bool) bool {
	h := u.t.headsOf(o.id)
	return slices.ContainsFunc(h, func(v *Version) bool { return u.t.hasLeft(&v.Meta, u.since, wanted) }) &&
		!slices.ContainsFunc(u.t.everyVersionOf(o, nil), func(v *Version) bool { return !u.wrote(v) })
}

// mayHaveCrossed reports whether a file can be weighed only after the units.
func (u *undo) mayHaveCrossed(o object) bool {
	return slices.ContainsFunc(u.t.headsOf(o.id), func(v *Version) bool { return v.Former() != nil && u.wrote(v) })
}

// sourcesOf returns the versions with m's bytes that the device has taken from their place to make it.
func (u *undo) sourcesOf(m *Meta) (all []*Version) {
	for _, id := range m.Former() {
		all = append(all, slices.DeleteFunc(u.t.pastOf(object{id: id}), func(v *Version) bool {
			return !v.Kind.hasBody() || v.body() != m.body() || u.wrote(v) || !u.removed(v)
		})...)
	}
	return all
}

// isStranded reports whether the undo fails to put m's bytes back where they were.
func (u *undo) isStranded(m *Meta) bool {
	return slices.ContainsFunc(u.sourcesOf(m), func(v *Version) bool {
		in := u.t.outermostStamped(v.Parent, u.since)
		return u.absent.Has(v.Dot) || in != nil && u.refused[in.family()]
	})
}

// isLastOfIt is isStranded, and covers a file whose unit another device has deleted since it left.
func (u *undo) isLastOfIt(v *Version) bool {
	return u.isStranded(&v.Meta) || slices.ContainsFunc(u.sourcesOf(&v.Meta), func(source *Version) bool {
		in := u.t.outermostStamped(source.Parent, u.since)
		return in != nil && !u.returned[in.family()] && !slices.ContainsFunc(u.t.units.kin(in), func(kin *unitDir) bool { return kin.top.visible() })
	})
}

// findRefused finds the units that cannot go back, before any other loses a file that has come from one. It pauses for a Job.
func (u *undo) findRefused(found []unitUndo) {
	if !u.crossed || len(found) < 2 {
		return
	}
	for n := -1; n < len(u.refused); {
		n = len(u.refused)
		trial := u.rehearsal()
		trial.refused = u.refused
		trial.undoUnits(found)
	}
}

// rewindingOfSide returns one that refuses to delete what is stranded.
func (u *undo) rewindingOfSide(then *moment, of *unitDir) *rewinding {
	r := u.rewindingOfUnit(then)
	r.isLastOfIt = func(m *Meta) bool {
		return u.isStranded(m) && !slices.ContainsFunc(u.sourcesOf(m), func(v *Version) bool {
			in := u.t.outermostStamped(v.Parent, u.since)
			return in != nil && in.family() == of.family()
		})
	}
	return r
}
