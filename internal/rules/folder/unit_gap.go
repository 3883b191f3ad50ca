package folder

import (
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/unit"
)

// A device need not get every version that leads to a state. One that was replaced before it was sent is
// skipped, and a checkpoint skips many. The states within such a gap lack files. So all is parked until
// the gap closes. If what has come is then on one line, its last state is whole. If not, one side may have
// replaced what the other needs, and the unit stays as it was until their own devices have copied them.

// Leap says that the changes until land is called may skip any versions, as a checkpoint's do.
func (t *Tree) Leap() (land func()) {
	t.units.leaps++
	return func() {
		t.units.leaps--
		t.settleUnits()
	}
}

// Batch runs changes that do not read the view, and that may take effect only together.
func (t *Tree) Batch(changes func()) {
	t.countOnce(changes)
	t.settleUnits()
}

// BetweenBatches ends the Batch that is under way, runs some changes, and begins another.
func (t *Tree) BetweenBatches(changes func()) {
	outer := t.tally.batching
	t.tally.batching = false
	t.countOpen()
	changes()
	t.settleUnits()
	t.tally.batching = outer
}

// skipped adds to e the versions that v follows, and that have yet to take effect.
func (t *records) skipped(v *Version, e *effect) {
	if !e.cause.InUnit() {
		return
	}
	e.leaps = e.leaps || t.covered(v.Dot)
	for _, d := range v.followed() {
		if e.leaps = e.leaps || t.covered(d) && !t.inView(d) && !t.Past.Has(d); t.absent(d) {
			e.absent.Add(d)
		}
	}
	var joins causal.Set
	for needs := slices.Clip(v.Needs); len(needs) > 0; needs = needs[1:] {
		if d := needs[0]; t.Waiting.Has(d) {
			e.skipped.Add(d)
		} else if v.IsNote() && t.Strikes.Has(d) && !joins.Has(d) { // It may stand for many parts.
			joins.Add(d)
			if join := t.Get(d); join != nil && len(join.Replaces) == 0 {
				needs = append(needs, join.Needs...)
			}
		}
	}
}

// followed returns all that v needs or replaces.
func (v *Version) followed() []causal.Dot {
	dots := slices.Clip(v.Needs)
	for _, ref := range v.Replaces {
		dots = append(dots, ref.Dot)
	}
	return dots
}

// openGap is given the versions that a change has skipped. Mostly their successors take effect in the same step.
// But on a checkpoint's word nothing waits for them, so the gap must.
func (t *Tree) openGap(u *unitDir, skipped causal.Set) {
	for d := range skipped.All() {
		if t.hooks.Vouched != nil && t.hooks.Vouched(d) {
			u.bare.Add(d)
		}
	}
	if !u.inGap {
		u.inGap, t.units.gaps = true, append(t.units.gaps, u)
	}
}

// skippedIn returns those of some versions that are still waiting and may be in u, and the ones that surely are.
func (t *records) skippedIn(u *unitDir, dots causal.Set) (maybe causal.Set, surely []*Version) {
	for v := range t.Each(dots.Intersect(t.Waiting)) {
		s, stamped := v.stamp()
		if s.Unit == u.top.id {
			surely = append(surely, v)
		} else if stamped {
			continue
		}
		maybe.Add(v.Dot)
	}
	return maybe, surely
}

// owedNow returns what a checkpoint has yet to bring. It may have forgotten files of a state that it covers,
// and headers do not say in which unit their successors are.
func (t *Tree) owedNow() causal.Set {
	if t.units.replaying != nil {
		return nil
	}
	return t.owed()
}

func (t *records) owed() causal.Set {
	if t.hooks.Owed == nil {
		return nil
	}
	return t.hooks.Owed()
}

// skipStates opens a gap for what a part has overtaken. A part follows no earlier change, so those that
// were made in between may yet come, and would find nothing to wait for.
func (t *Tree) skipStates(u *unitDir, stamps []string) {
	t.openGap(u, nil)
	for _, text := range stamps {
		if s, _ := unit.ParseStamp(text); s.Unit == u.top.id && !u.tip.Line.Includes(s.Line) {
			u.lot(text).inGap = true
		}
	}
}

// closeGaps is called between changes.
func (t *Tree) closeGaps() {
	if t.tally.batching || t.units.leaps > 0 {
		return
	}
	open := t.units.gaps
	t.units.gaps = nil
	for _, u := range open {
		awaits, hopeless := t.surveyAwaited(u)
		landing, linear, complete := t.surveyGap(u)
		// A replay finds only at its end what content has come since the index was saved.
		if linear = linear && !hopeless; linear && (awaits || !complete) || awaits && t.units.replaying != nil {
			t.units.gaps = append(t.units.gaps, u)
		} else {
			for _, p := range u.parked {
				p.broken, p.inGap = p.broken || p.inGap && !linear, false
			}
			if u.inGap, u.hasBroken = false, u.hasBroken || !linear; linear {
				u.land(landing)
				u.tieRemovals(landing)
			}
			t.touch(u.top)
			t.thaw(u)
		}
	}
}

// A survey follows a unit's lots from one of its states. A gap is surveyed after each batch, so it goes on where it has stopped.
type survey struct {
	from, last unit.Line
	count      int
	partial    bool // last is in the middle of a change
}

// surveyGap reports whether all that is parked goes on from a unit's state in one line, and whether
// that ends with a whole change. It returns the last state on that line.
func (t *Tree) surveyGap(u *unitDir) (last unit.Line, linear, complete bool) {
	if len(u.bare) > 0 {
		u.bare = u.bare.Intersect(t.Waiting.Union(t.owed()))
	}
	way := &u.survey
	if way.count == 0 || !slices.Equal(way.from, u.tip.Line) {
		*way = survey{from: u.tip.Line, last: u.tip.Line}
	}
	for ; way.count < len(u.inOrder); way.count++ {
		t.units.visits++
		switch s := &u.parked[u.inOrder[way.count].stamp].stamp; {
		case s.Role >= unit.End:
			return nil, false, false
		case u.tip.Line.Includes(s.Line):
		case !s.Line.Includes(way.last):
			return nil, false, false
		case s.Role == unit.Change:
			way.last, way.partial = s.Line, false
		case !way.last.Includes(s.Line):
			way.last, way.partial = s.Line, s.Role != unit.Look
		}
	}
	return way.last, true, !way.partial && len(u.bare) == 0
}

// A stride leads from one whole state to another, by way of some that may lack files.
type stride struct{ from, to unit.Line }

func appendStride(b []byte, s stride) []byte { return appendLine(appendLine(b, s.from), s.to) }
func readStride(r *compact.Reader) stride    { return stride{readLine(r), readLine(r)} }

// land notes that the states on the way to a parked one may show only along with it.
func (u *unitDir) land(line unit.Line) {
	if u.leavesGap(line) || !u.isAhead(line) {
		return
	}
	u.strides = slices.DeleteFunc(u.strides, func(s stride) bool { return line.Includes(s.to) || !u.isAhead(s.to) })
	u.strides = append(u.strides, stride{u.tip.Line, line})
}

// tieRemovals has what a checkpoint has removed in a gap go when the state at its end shows, whatever else is parked by then.
func (u *unitDir) tieRemovals(landing unit.Line) {
	removals := u.parked[""]
	if removals == nil || len(removals.entering) > 0 || u.late || !u.stamped() {
		return
	}
	for _, text := range u.parkedStamps() {
		if p := u.parked[text]; p.leadsToState() && p.stamp.Line.End() == landing.End() {
			p.leaving.AddAll(removals.leaving)
			u.unpark("")
			return
		}
	}
}

// isAhead reports whether a state goes on from the one that shows.
func (u *unitDir) isAhead(line unit.Line) bool {
	return line.Includes(u.tip.Line) && !u.tip.Line.Includes(line)
}

// leavesGap reports whether a state branches off in the middle of a stride.
func (u *unitDir) leavesGap(line unit.Line) bool {
	return slices.ContainsFunc(u.strides, func(s stride) bool {
		return u.isAhead(s.to) && !s.to.Includes(line) && !line.Includes(s.to) && line.SharesBeyond(s.to, s.from)
	})
}

// isWriting reports whether a state is that of this run's latest change.
func (u *unitDir) isWriting(line unit.Line) bool {
	s, ok := unit.ParseStamp(u.writing)
	return ok && s.Line.End() == line.End()
}

// lacksFiles reports whether a state comes after any part of a gap that did not close well.
func (u *unitDir) lacksFiles(line unit.Line) bool {
	if !u.hasBroken || u.tip.Line.Includes(line) {
		return false
	}
	for _, p := range u.parked {
		if p.broken && !u.tip.Line.Includes(p.stamp.Line) && (line.Includes(p.stamp.Line) || line.SharesBeyond(p.stamp.Line, u.tip.Line)) {
			return true
		}
	}
	return false
}

// dropHollowParts stops waiting for the rest of some changes, if all that is parked with a stamp is parts that had been
// replaced when they came. That is as if they had yet to come. Release 0.3.0 parked those that were only history.
func (t *Tree) dropHollowParts(u *unitDir) {
	stamps := slices.DeleteFunc(u.parkedStamps(), func(text string) bool { return text == "" })
	matters := func(text string) bool {
		p := u.parked[text]
		skipped := p.by == byline{} // by skipStates
		return p.stamp.Role != unit.Part || len(p.entering)+len(p.leaving)+len(p.awaits) > 0 || p.broken || skipped
	}
	if u.unfinished || slices.ContainsFunc(stamps, matters) {
		return
	}
	for _, text := range stamps {
		u.unpark(text)
		t.touch(u.top)
	}
}
