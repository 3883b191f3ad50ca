package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/unit"
)

// A change can take effect before the versions that it follows: a device's own does so at once, and any
// does once those are waived. Its lot then awaits them, and its gap stays open.
//
// It is torn if a power cut has come between them. No such change was ever called saved, so it is dropped
// if its state cannot be made whole.

func (t *records) intact(d causal.Dot) bool { return t.hooks.Intact != nil && t.hooks.Intact(d) }
func (t *records) waived(d causal.Dot) bool { return t.hooks.Waived != nil && t.hooks.Waived(d) }
func (t *records) absent(d causal.Dot) bool {
	return t.hooks.Missing != nil && t.hooks.Missing(d) && t.Get(d) == nil
}

// await is called as v is parked in p, with the waiting versions of u that it follows.
func (t *Tree) await(u *unitDir, p *lot, v *Version, lacked []*Version) {
	for _, old := range lacked {
		if p.hasPart(old) && v.IsNote() || !t.intact(v.Dot) {
			p.awaits.Add(old.Dot)
		}
	}
	p.torn = p.torn || u.isTorn(p.stamp.Line) && t.mayBeUnsaved(p)
}

// mayBeUnsaved reports whether a lot is this device's, and nothing shows that it has ever been durable.
func (t *Tree) mayBeUnsaved(p *lot) bool {
	for d := range p.entering.All() {
		if t.intact(d) || t.hooks.Returned != nil && t.hooks.Returned(d) {
			return false
		}
	}
	return p.by.author == t.hooks.Self
}

// hasPart reports whether v is a part of the change that p belongs to.
func (p *lot) hasPart(v *Version) bool {
	s, _ := v.stamp()
	return s.Role == unit.Part && s.Line.End() == p.stamp.Line.End()
}

// surveyAwaited is called between changes. It reports whether u's lots await any version, and whether one has been given up.
func (t *Tree) surveyAwaited(u *unitDir) (awaits, hopeless bool) {
	if !u.mayAwait {
		return false, false
	}
	for _, p := range u.parked {
		for _, d := range slices.Collect(p.awaits.All()) {
			switch {
			case t.absent(d):
				if slices.ContainsFunc(slices.Collect(t.Each(p.entering)), (*Version).Echoed) { // Its echo does without.
					p.awaits.Remove(d)
				}
			case !t.Waiting.Has(d):
				p.awaits.Remove(d)
				t.awaitPast(p, d)
			case !t.waived(d):
			case !u.unfinished:
				hopeless = true
			case !p.hasPart(t.Get(d)): // There is no earlier state to stay in.
				p.awaits.Remove(d)
			}
		}
		if len(p.awaits) == 0 {
			continue
		}
		awaits = true
		if !p.torn && t.mayBeUnsaved(p) {
			u.mayBeTorn = true
			for _, later := range u.parked {
				later.torn = later.torn || later.stamp.Line.Includes(p.stamp.Line) && t.mayBeUnsaved(later)
			}
		}
	}
	u.mayAwait = awaits
	return awaits, hopeless
}

// awaitPast has p await what a version follows, if that has come after p's own. It may have been replaced as it came.
func (t *Tree) awaitPast(p *lot, d causal.Dot) {
	if len(p.entering) == 0 {
		return
	}
	first := t.Get(p.entering.First())
	var met causal.Set
	for work := []causal.Dot{d}; len(work) > 0 && first != nil; work = work[1:] {
		switch v := t.Get(work[0]); {
		case t.Waiting.Has(work[0]) && !t.waived(work[0]) || t.absent(work[0]):
			p.awaits.Add(work[0])
		case v != nil && v.Order > first.Order && !met.Has(v.Dot):
			met.Add(v.Dot)
			work = append(work, v.followed()...)
		}
	}
}

// isTorn reports whether a state rests on a torn change.
func (u *unitDir) isTorn(line unit.Line) bool {
	if !u.mayBeTorn || !u.inGap && !u.hasBroken {
		return false
	}
	for _, p := range u.parked {
		if p.torn && line.Includes(p.stamp.Line) {
			return true
		}
	}
	return false
}

// lacking reports whether a state rests on versions that have yet to take effect, and whether one of them still may.
func (t *Tree) lacking(u *unitDir, line unit.Line, c Caretaker) (lacks, mayCome bool) {
	for _, p := range u.parked {
		if len(p.awaits) == 0 || !line.Includes(p.stamp.Line) {
			continue
		}
		lacks = lacks || slices.ContainsFunc(slices.Collect(p.awaits.All()), t.absent)
		for v := range t.Each(p.awaits.Intersect(t.Waiting)) {
			lacks = true
			mayCome = mayCome || !t.waived(v.Dot) && (v.Author == t.hooks.Self || c.Presence(v.Author) != Gone)
		}
	}
	return lacks, mayCome
}

// awaitsLostPart reports whether the change that makes u rests on a version that has been given up.
func (t *Tree) awaitsLostPart(u *unitDir) bool {
	for _, p := range u.parked {
		if p.stamp.Line.End() == u.filling && slices.ContainsFunc(slices.Collect(p.awaits.Intersect(t.Waiting).All()), t.waived) {
			return true
		}
	}
	return false
}

// showsTorn reports whether u lacks a file of the state that it shows, since its content has been given up, or else
// differs from that state's seal. A loss from before all its sides parted is none of theirs. It pauses for a Job.
func (w View) showsTorn(u *unitDir) bool {
	fails, sure := w.failsSeal(u)
	if fails {
		return true
	}
	matches := sure && u.seal.Known
	isOwn := func(lost *Version) bool {
		s, _ := lost.stamp()
		// A line that has lost its older tags seems to include what a power cut took. The sum shows whether it rests on that.
		if matches && !u.tip.Line.Names(s.Line) && lost.Role != Touch && !unit.MayBeLook(lost.Name) {
			return false
		}
		sides := slices.DeleteFunc(u.parkedStamps(), func(text string) bool { return u.parked[text].stamp.Line.Includes(u.tip.Line) })
		return len(sides) == 0 || slices.ContainsFunc(sides, func(text string) bool { return !u.parked[text].stamp.Line.Includes(s.Line) })
	}
	return w.anyWaiting(u, u.tip.Line, w.t.waived, isOwn)
}

// showsUnheld reports whether u shows a save that this device has lost before it was synced, and that has yet to be
// found or given up. A copy would pass for synced, and so stay unreadable for good. It pauses for a Job.
func (w View) showsUnheld(u *unitDir) bool {
	h := &w.t.hooks
	return h.Held != nil && h.Synced != nil && slices.ContainsFunc(w.versionsIn(u.top.self[:]), func(v *Version) bool {
		return v.Author == h.Self && v.InUnit() && !v.foundsCopy() && v.Role == Edit && v.Content.Stored() &&
			!h.Held(v.Dot) && !h.Synced(v.Dot) && w.t.Shown.Has(v.Dot)
	})
}

// anyWaiting reports whether one of u's versions on the way to a state is waiting, and passes two tests. It pauses for a Job.
func (w View) anyWaiting(u *unitDir, line unit.Line, quick func(causal.Dot) bool, slow func(*Version) bool) bool {
	for _, d := range slices.Collect(w.t.Waiting.All()) {
		if w.pause(); !quick(d) {
			continue
		} else if v := w.t.Get(d); v != nil {
			if s, ok := v.stampIn(u); ok && s.Role <= unit.Part && line.Includes(s.Line) && slow(v) {
				return true
			}
		}
	}
	return false
}

// Rebuilds returns a test for the versions of units in which this device has made a state that it does not show, or nil.
// No other device need copy that, so this one needs their history. waiting has its own versions that have yet to take effect.
func (t *Tree) Rebuilds(waiting causal.Set) func(*Version) bool {
	units := map[DirID]bool{}
	for v := range t.Each(waiting) {
		if s, ok := v.stamp(); ok {
			units[s.Unit] = true
		}
	}
	for _, u := range t.units.parking() {
		for _, p := range u.parked {
			if p.by.author == t.hooks.Self && p.stamp.Role == unit.Change && len(p.stamp.Line) > 0 {
				units[u.top.id] = true
			}
		}
	}
	if len(units) == 0 {
		return nil
	}
	return func(v *Version) bool {
		s, _ := v.stamp()
		return units[s.Unit]
	}
}

// bequeath has the lots that go on from one, which is about to go, await what that did.
func (u *unitDir) bequeath(p *lot) {
	if len(p.awaits) == 0 {
		return
	}
	for _, later := range u.parked {
		if later != p && later.stamp.Line.Includes(p.stamp.Line) {
			later.awaits.AddAll(p.awaits)
		}
	}
}
