package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/unit"
)

// A copy of an earlier state yields to the directory that has gone on from it. But a deletion is never copied, so
// nothing would be left to yield to. This file keeps such a copy from being made, and drops one that has been.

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
		u.unpark(text)
		t.unpack(u, p, true)
	}
	t.releaseDeleted(u)
	t.units.unarranged, t.units.unreviewed = true, true
	t.settleUnits()
}

func every[T any](list []T, test func(T) bool) bool {
	return !slices.ContainsFunc(list, func(x T) bool { return !test(x) })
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

// deletedAs returns a directory in which the state of u, an unchanged copy, has been deleted without its author's
// knowing of u. It is nil if there is none. While that directory has not ended, it is u's heir instead.
func (t *Tree) deletedAs(u *unitDir) *unitDir {
	if !u.isUnchangedCopy() || u.hidden || len(u.holds) > 0 {
		return nil
	}
	for _, other := range t.maySharePast(u) {
		if !other.ended || other.tip.Family != u.tip.Family && (!other.seal.Deleted || other.family() != u.tip.Family) {
			continue
		}
		if other.seal.Deleted && other.tip.Line.Names(u.tip.Line) && t.placeOf(other) == t.placeOf(u) && !t.hasOutlivedDeletion(other.top) {
			return other
		} else if twin := t.deletedTwin(other, u.tip.Line); twin != nil {
			return twin
		}
	}
	return nil
}

func (u *unitDir) isUnchangedCopy() bool {
	unchanged := u.tip.Size > 0 || u.tip.Copies > 0 && u.stamped() && u.tip.Line[0].Writer == upgrader // The upgrade also folds logs.
	return unchanged && !u.ended && len(u.top.heads) == 1 && len(u.top.heads[0].Replaces) == 0
}

// maySharePast returns the units among which deletedAs looks.
func (t *Tree) maySharePast(u *unitDir) []*unitDir {
	if u.tip.Family == [8]byte{} {
		return t.units.all
	}
	return t.units.kin(u)
}

// mayGoAsDeleted reports whether u is an unchanged copy of a state that has been deleted in another directory. A device
// that shows that deletion drops u, so nothing may be dropped for u's sake. It pauses for a Job.
func (w View) mayGoAsDeleted(u *unitDir) bool {
	return u.tip.Size > 0 && slices.ContainsFunc(slices.Clone(w.t.units.kin(u)), func(other *unitDir) bool {
		if other == u || other.inFamily != u.inFamily { // It may have changed during a pause.
			return false
		}
		w.pause()
		for _, p := range other.parked {
			if p.leadsToState() && p.stamp.Line.Names(u.tip.Line) && w.t.sealOf(p).Deleted {
				return true
			}
		}
		deletes := func(note *Version) bool {
			s, ok := note.stampIn(other)
			return ok && note.seal(&s).Deleted && s.Line.Names(u.tip.Line)
		}
		return other.seal.Deleted && other.tip.Line.Names(u.tip.Line) || slices.ContainsFunc(w.t.everyVersionOf(object{id: other.top.id}, nil), deletes)
	})
}

// hasOutlivedDeletion reports whether d, or a directory above it, has been moved and deleted apart.
func (t *Tree) hasOutlivedDeletion(d *dir) bool {
	for depth := 0; d != nil && d != t.root && depth < MaxDepth; d, depth = d.parent, depth+1 {
		if t.contestOf(d).winner != nil {
			return true
		}
	}
	return false
}

// deletedTwin returns the unit for whose sake spare was dropped in some state, if that has been deleted since.
// The drop alone says nothing, since two devices may each have dropped one twin for the other.
func (t *Tree) deletedTwin(spare *unitDir, line unit.Line) *unitDir {
	for _, note := range t.headsOf(FileID(spare.top.id)) {
		if s, _ := note.stamp(); s.Role != unit.Spare || !s.Line.Names(line) {
			continue
		}
		for kept := range t.Each(causal.SetOf(note.Needs...)) {
			s, _ := kept.stamp()
			if d := t.dirs[s.Unit]; d != nil && d.unit != nil && d.unit != spare && d.unit.seal.Deleted && d.unit.tip.Line.Names(s.Line) && !d.visible() {
				return d.unit
			}
		}
	}
	return nil
}

// dropAsDeleted drafts the end of such a copy.
func (p *Plan) dropAsDeleted(u *unitDir) {
	last, versions := u.last, p.versionsIn(u.top.self[:])
	if deleted := p.t.deletedAs(u); deleted != nil && u.last == last {
		p.end(u, unit.Spare, versions, deleted)
	}
}
