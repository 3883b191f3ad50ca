package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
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

// Replay says that the changes until done is called are read from the disk of a device. Others' changes wait
// meanwhile. One may have been parked before, and this device's own have been made apart from it.
func (t *Tree) Replay(self circle.DeviceID) (done func()) {
	t.units.replaying = &self
	return func() {
		t.units.replaying = nil
		for _, u := range t.units.all {
			u.replayed = nil
			t.thaw(u)
		}
		t.settleUnits()
	}
}

// maxReplayed bounds the changes to a unit that wait for the end of a Replay.
const maxReplayed = 4096

func (t *Tree) noteReplayed(u *unitDir, stamp string, own bool) {
	if len(u.parked)%maxReplayed == 0 {
		u.replayed = nil
		t.thaw(u)
	}
	if u.replayed == nil {
		u.replayed = map[string]bool{}
	}
	if own || !u.stamped() && !u.top.visible() || u.unfinished { // A new unit has no other side.
		u.replayed[stamp] = true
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

// skipped adds to dots the versions that v follows, and that have yet to take effect.
func (t *records) skipped(v *Version, dots *causal.Set) {
	var joins causal.Set
	for needs := slices.Clip(v.Needs); len(needs) > 0 && len(t.Waiting) > 0; needs = needs[1:] {
		if d := needs[0]; t.Waiting.Has(d) {
			dots.Add(d)
		} else if v.IsNote() && t.Strikes.Has(d) && !joins.Has(d) { // It may stand for many parts.
			joins.Add(d)
			if join := t.Get(d); join != nil && len(join.Replaces) == 0 {
				needs = append(needs, join.Needs...)
			}
		}
	}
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

// owedWith returns what a checkpoint that covers v has yet to bring. It may have forgotten files of v's state,
// and headers do not say in which unit their successors are.
func (t *Tree) owedWith(v *Version) causal.Set {
	if t.units.replaying != nil || !t.covered(v.Dot) {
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

// missingParts returns those of some waiting versions that are parts of a change. A power cut may have
// torn them, and left the note that completes it.
func (t *records) missingParts(s *unit.Stamp, among causal.Set) (parts causal.Set) {
	for v := range t.Each(among) {
		if part, _ := v.stamp(); part.Role == unit.Part && part.Unit == s.Unit && part.Line.End() == s.Line.End() {
			parts.Add(v.Dot)
		}
	}
	return parts
}

// closeGaps is called between changes.
func (t *Tree) closeGaps() {
	if t.tally.batching || t.units.leaps > 0 {
		return
	}
	open := t.units.gaps
	t.units.gaps = nil
	for _, u := range open {
		if linear, complete := t.surveyGap(u); linear && !complete {
			t.units.gaps = append(t.units.gaps, u)
		} else {
			for _, p := range u.parked {
				p.broken, p.inGap = p.broken || p.inGap && !linear, false
			}
			u.inGap, u.hasBroken = false, u.hasBroken || !linear
			t.touch(u.top)
			t.thaw(u)
		}
	}
}

// surveyGap reports whether all that is parked goes on from a unit's state in one line, and whether
// that ends with a whole change.
func (t *Tree) surveyGap(u *unitDir) (linear, complete bool) {
	last, complete := u.tip.Line, true
	if len(u.bare) > 0 {
		u.bare = u.bare.Intersect(t.Waiting.Union(t.owed()))
	}
	awaits := len(u.bare) > 0
	for _, p := range u.parked {
		p.awaits = p.awaits.Intersect(t.Waiting)
		awaits = awaits || len(p.awaits) > 0
	}
	for _, text := range u.parkedStamps() {
		p := u.parked[text]
		switch s := &p.stamp; {
		case s.Role >= unit.End:
			return false, false
		case u.tip.Line.Includes(s.Line):
		case !s.Line.Includes(last):
			return false, false
		case s.Role == unit.Change:
			last, complete = s.Line, true
		case !last.Includes(s.Line):
			last, complete = s.Line, s.Role == unit.Look
		}
	}
	return true, complete && !awaits
}

// isTorn reports whether a state rests on a change of which some parts are missing.
func (u *unitDir) isTorn(line unit.Line) bool {
	if !u.inGap && !u.hasBroken {
		return false
	}
	for _, p := range u.parked {
		if len(p.awaits) > 0 && line.Includes(p.stamp.Line) {
			return true
		}
	}
	return false
}

// lacksFiles reports whether a state comes after a gap that did not close well.
func (u *unitDir) lacksFiles(line unit.Line) bool {
	if !u.hasBroken || u.tip.Line.Includes(line) {
		return false
	}
	for _, p := range u.parked {
		if p.broken && line.Includes(p.stamp.Line) && !u.tip.Line.Includes(p.stamp.Line) {
			return true
		}
	}
	return false
}
