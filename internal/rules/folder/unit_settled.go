package folder

import (
	"slices"

	"lockbox/internal/rules/unit"
)

// A newcomer meets the plain changes and the founding of an old conflict in any order, and may be left showing a
// mixture that no device has had. No copy has that state, so the ends would have it copy the mixture.
// Nor has any copy a side that was dropped for an equal one, though its user may have deleted that since.

// acceptSettled ends u and the units around it, if they show nothing but what others have settled. It pauses for a Job.
func (p *Plan) acceptSettled(u *unitDir) {
	t := p.t
	for _, around := range t.unitsAround(u.top.id) {
		settled := func() bool { return t.isEndedForCopies(around) || t.isEndedAsSpare(around) }
		if last := around.last; settled() && p.showsOnlyReplaced(around) && around.last == last && settled() {
			around.ended, t.units.unarranged = true, true
			t.touch(around.top)
			t.thaw(around)
			t.settleUnits()
		}
	}
}

// isEndedForCopies reports whether u's founding has met work that was made apart, and other devices have ended
// it, each for a copy that is here.
func (t *Tree) isEndedForCopies(u *unitDir) bool {
	if u.ended || u.hidden || len(u.holds) > 0 || !u.apart() && !u.late || !u.isEndedElsewhere() {
		return false
	}
	for _, p := range u.parked {
		keeps := func(other *unitDir) bool {
			return other != u && !other.ended && other.tip.Line.Proves(p.stamp.Line)
		}
		if p.stamp.Role >= unit.End && !slices.ContainsFunc(t.units.kin(u), keeps) {
			return false
		}
	}
	return true
}

// isEndedAsSpare reports whether another device has ended u, and a copy of its state has been dropped for an equal unit.
func (t *Tree) isEndedAsSpare(u *unitDir) bool {
	if u.ended || u.hidden || len(u.holds) > 0 || !u.stamped() || u.older || u.apart() || u.late || u.refusesAny() || !u.isEndedElsewhere() {
		return false
	}
	dropsState := func(note *Version) bool {
		s, _ := note.stamp()
		return s.Role == unit.Spare && s.Line.Proves(u.tip.Line)
	}
	return slices.ContainsFunc(t.units.kin(u), func(other *unitDir) bool {
		return other.ended && other.tip.Copies > u.tip.Copies &&
			slices.ContainsFunc(t.headsOf(FileID(other.top.id)), dropsState)
	})
}

// showsOnlyReplaced reports whether all that u shows has been replaced, and none of a mixture is this device's work. It pauses for a Job.
func (w View) showsOnlyReplaced(u *unitDir) bool {
	return !slices.ContainsFunc(w.versionsIn(u.top.self[:]), func(v *Version) bool {
		return !v.IsNote() && (w.t.Shown.Has(v.Dot) || v.Author == w.t.hooks.Self && (u.apart() || u.late))
	})
}
