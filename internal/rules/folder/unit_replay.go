package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/unit"
)

// A replay must lead to a state that showed before, though holds and the order of effects are not on the disk.

// Replay says that the changes until done is called are read from the disk of a device. Others' changes wait
// meanwhile. One may have been parked before, and this device's own have been made apart from it.
func (t *Tree) Replay(self circle.DeviceID) (done func()) {
	t.units.replaying = &self
	for _, u := range t.units.all {
		u.replayed = map[string]bool{}
	}
	return func() {
		t.units.replaying = nil
		for _, u := range t.units.all {
			if u.replayed = nil; u.leapt {
				t.resumeGap(u)
			}
			t.thaw(u)
		}
		for _, u := range t.units.all {
			if u.apart() { // A unit inside it may only just have caught up.
				t.thaw(u)
			}
		}
		t.units.unarranged, t.units.upset = t.HasUnits(), true
		t.settleUnits()
	}
}

// resumeGap has what a Replay has parked wait, if the device had stopped in the middle of fetching a checkpoint.
func (t *Tree) resumeGap(u *unitDir) {
	u.leapt = false
	if owed := t.owed(); len(owed) > 0 && len(u.parked) > 0 {
		t.openGap(u, owed)
		for _, p := range u.parked {
			p.inGap = true
		}
	}
}

// maxReplayed bounds the changes to a unit that wait for the end of a Replay.
const maxReplayed = 4096

func (t *Tree) noteReplayed(u *unitDir, stamp string, own, leaps bool) {
	if len(u.parked)%maxReplayed == 0 {
		u.replayed = nil
		t.thaw(u)
	}
	if u.replayed == nil {
		u.replayed = map[string]bool{}
	}
	u.leapt = u.leapt || leaps && !own
	if own || !u.leapt && (!u.stamped() && !u.top.visible() || u.unfinished) { // A new unit has no other side.
		u.replayed[stamp] = true
	}
}

// Unkeep is called at the end of a Replay, with those of the Kept that had left the view before it. If only one
// side of a fork replaces such a version, that is the side which showed, and which has all its files. If the
// directory itself had left, the unit had ended.
func (t *Tree) Unkeep(dots causal.Set) {
	for _, u := range t.units.all {
		var once, twice causal.Set
		for _, p := range u.parked {
			gone := p.leaving.Intersect(dots)
			twice.AddAll(gone.Intersect(once))
			once.AddAll(gone)
		}
		only, shown := once.Minus(twice), map[unit.Run]bool{}
		for _, p := range u.parked {
			if len(p.leaving.Intersect(only)) > 0 && p.stamp.Role < unit.End {
				shown[p.stamp.Line.End()] = true
			}
		}
		for text, p := range u.parked {
			if u.replayed != nil && p.leadsToState() && shown[p.stamp.Line.End()] {
				u.replayed[text] = true
			}
		}
		t.thaw(u)
	}
	for _, old := range slices.Collect(t.Each(dots)) {
		t.releaseAny(old)
	}
	for _, u := range t.units.all {
		for _, text := range u.parkedStamps() {
			if p := u.parked[text]; p.stamp.Role >= unit.End && !u.top.exists() {
				u.unpark(text)
				t.unpack(u, p, true)
			}
		}
	}
}

// showedBefore reports whether a Replay has met a change that this device has saved. Whatever lies between
// the state that shows and that one was whole here then, though some of it may have expired since.
func (t *Tree) showedBefore(u *unitDir, s *unit.Stamp, v *Version) bool {
	return t.units.replaying != nil && s.Role == unit.Change && len(s.Line) > 0 && !u.ended &&
		(!u.unfinished || s.Line.End() != u.filling) &&
		u.isAhead(s.Line) && t.intact(v.Dot) && !u.isTorn(s.Line)
}

// enclose keeps a directory in its unit, though all its own versions have expired.
func (t *Tree) enclose(u *unitDir, d *dir) {
	if d != u.top && d != t.root && d.within == nil && !d.exists() && d.ghost == nil {
		d.within = u
		t.reseat(d)
	}
}
