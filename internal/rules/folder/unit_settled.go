package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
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

// acceptDeletion shows a parked deletion of u that has come from the state which shows, if others have replaced all of that.
// A gap or another side may hold it back, but a deletion cannot lack files. A copy of that old state would outlive it. It pauses for a Job.
func (w View) acceptDeletion(u *unitDir) {
	t, last := w.t, u.last
	isSpent := func(v *Version) bool { return v.IsNote() || v.isLook() || !t.Shown.Has(v.Dot) }
	if t.parkedDeletion(u) == nil || !every(w.versionsIn(u.top.self[:]), isSpent) || u.last != last {
		return
	}
	deletion := t.parkedDeletion(u)
	if deletion == nil {
		return
	}
	way := slices.DeleteFunc(u.parkedStamps(), func(text string) bool {
		s := &u.parked[text].stamp
		return text == "" || s.Role >= unit.End || !deletion.stamp.Line.Includes(s.Line)
	})
	if !every(way, func(text string) bool { return every(slices.Collect(t.Each(u.parked[text].entering)), isSpent) }) {
		return // Some of it has yet to come.
	}
	for _, text := range way {
		p := u.parked[text]
		delete(u.parked, text)
		t.unpack(u, p, true)
	}
	for _, p := range u.parked {
		for _, old := range slices.Collect(t.Each(p.leaving.Minus(p.entering))) {
			if !old.IsNote() && !t.isParked(u, old.Dot) {
				t.release(u, old)
			}
		}
	}
	t.units.unarranged, t.units.unreviewed = true, true
	t.settleUnits()
}

func every[T any](list []T, test func(T) bool) bool {
	return !slices.ContainsFunc(list, func(x T) bool { return !test(x) })
}

func (t *Tree) isParked(u *unitDir, d causal.Dot) bool {
	for _, p := range u.parked {
		if p.entering.Has(d) {
			return true
		}
	}
	return false
}

// parkedDeletion returns the lot that completes such a deletion, if u has forked, or nil. A copy that never came whole
// counts too: only its deletion says that the directory which it was made from is needless.
func (t *Tree) parkedDeletion(u *unitDir) *lot {
	shows := u.stamped() && u.top.visible() && !u.hidden
	neverShown := !u.stamped() && u.foundings == nil && (u.unfinished || !u.top.visible())
	if !shows && !neverShown || u.ended || u.older || u.late || u.apart() || u.busy() || u.refusesAny() || !u.forked() {
		return nil
	}
	for _, p := range u.parkedSides() {
		if p.stamp.Role == unit.Change && p.stamp.Line.Names(u.tip.Line) && t.sealOf(p).Deleted {
			return p
		}
	}
	return nil
}

// deletedTwin returns a unit that has been deleted since another copy of u's state was dropped for its sake, or nil.
// That drop alone says nothing, since two devices may each have dropped one twin for the other.
func (t *Tree) deletedTwin(u *unitDir) *unitDir {
	if u.tip.Size == 0 || u.ended || u.hidden || len(u.holds) > 0 || len(u.top.heads) != 1 || len(u.top.heads[0].Replaces) > 0 {
		return nil
	}
	for _, other := range t.units.all {
		if !other.ended || other.tip.Family != u.tip.Family {
			continue
		}
		for _, note := range t.headsOf(FileID(other.top.id)) {
			if s, _ := note.stamp(); s.Role != unit.Spare || !s.Line.Names(u.tip.Line) {
				continue
			}
			for kept := range t.Each(causal.SetOf(note.Needs...)) {
				s, _ := kept.stamp()
				if d := t.dirs[s.Unit]; d != nil && d.unit != nil && d.unit != other && d.unit.seal.Deleted && d.unit.tip.Line.Names(s.Line) && !d.visible() {
					return d.unit
				}
			}
		}
	}
	return nil
}

// isEndedForCopies reports whether u's founding has met work that was made apart, and other devices have ended
// it, each for a copy that is here.
func (t *Tree) isEndedForCopies(u *unitDir) bool {
	if u.ended || u.hidden || len(u.holds) > 0 || !u.apart() && !u.late || !u.isEndedElsewhere() {
		return false
	}
	for _, p := range u.parked {
		keeps := func(other *unitDir) bool {
			return other != u && !other.ended && other.family() == u.family() && other.tip.Line.Proves(p.stamp.Line)
		}
		if p.stamp.Role >= unit.End && !slices.ContainsFunc(t.units.all, keeps) {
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
	return slices.ContainsFunc(t.units.all, func(other *unitDir) bool {
		return other.ended && other.family() == u.family() && other.tip.Copies > u.tip.Copies &&
			slices.ContainsFunc(t.headsOf(FileID(other.top.id)), dropsState)
	})
}

// showsOnlyReplaced reports whether all that u shows has been replaced, and none of a mixture is this device's work. It pauses for a Job.
func (w View) showsOnlyReplaced(u *unitDir) bool {
	return !slices.ContainsFunc(w.versionsIn(u.top.self[:]), func(v *Version) bool {
		return !v.IsNote() && (w.t.Shown.Has(v.Dot) || v.Author == w.t.hooks.Self && (u.apart() || u.late))
	})
}
