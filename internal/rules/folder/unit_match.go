package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/unit"
)

// Stamps can say that a version continues the state that shows, and be wrong: some of the way may be missing, and a
// line forgets which runs it came by. So another's version shows only if the result matches its seal.
//
// One that does not is held back. A chore then adds up the whole unit. If they still differ, and nothing
// that is on its way can mend that, the version is refused, which makes it a fork.

// A forecast is what a unit would add up to if some versions came and went.
type forecast struct {
	*summing
	t *Tree
	// in has the versions that have been counted, and gone those that lots have replaced.
	in, gone causal.Set
	// read has the objects whose heads have been counted. It is nil if those are all the unit's.
	read map[object]bool
	// early leaves out of account the deletions that have overtaken the lots.
	early bool
}

// forecastFrom begins with the sum of what u shows, and reads only what changes.
func (t *Tree) forecastFrom(u *unitDir, sum unit.Sum) *forecast {
	f := &forecast{summing: newSumming(u.top.id), t: t, read: map[object]bool{}}
	f.sum = sum
	return f
}

// forecastOf begins with all the versions that u shows.
func (t *Tree) forecastOf(u *unitDir, versions []*Version) *forecast {
	return &forecast{summing: newSumming(u.top.id, versions...), t: t, in: dotsOf(versions)}
}

// set has v in the result, or not.
func (f *forecast) set(v *Version, in bool) {
	hash, counts := f.hashOf(&v.Meta)
	if !counts {
		return
	}
	if o := v.object(); f.read != nil && !f.read[o] {
		f.read[o] = true
		sum := f.sum // which has them already
		for _, head := range f.t.headsLike(v) {
			f.in.Add(head.Dot)
			f.add(&head.Meta)
		}
		f.sum = sum
	}
	if in && !f.in.Has(v.Dot) {
		f.in.Add(v.Dot)
		f.count(hash, &v.Meta, 1)
	} else if !in && f.in.Remove(v.Dot) {
		f.count(hash, &v.Meta, -1)
	}
}

// unpack does what Tree.unpack would.
func (f *forecast) unpack(lots ...*lot) {
	for _, p := range lots {
		for v := range f.t.Each(p.leaving) {
			f.set(v, false)
		}
		f.gone.AddAll(p.leaving)
		for v := range f.t.Each(p.entering) {
			in := (f.t.inView(v.Dot) || f.early && f.t.wentUnparked(p, v)) && !f.gone.Has(v.Dot)
			if in && f.read == nil {
				f.bringAlong(v)
			}
			f.set(v, in)
		}
	}
}

// bringAlong counts what comes into the unit with v: the other heads of a file that is moved in, or the entries
// of a directory that is moved in or has had no version here.
func (f *forecast) bringAlong(v *Version) {
	along := f.t.headsLike(v)
	if v.Dir == f.top || v.Kind != Dir && v.Role != Move || slices.ContainsFunc(along, func(h *Version) bool { return f.in.Has(h.Dot) }) {
		return
	} else if d := f.t.dirs[v.Dir]; v.Kind == Dir && d != nil {
		along = View{t: f.t}.versionsIn(d.self[:])
	}
	for _, other := range along {
		f.set(other, !f.gone.Has(other.Dot))
	}
}

// wentUnparked reports whether one of a lot's versions has been deleted by a change that did not wait for the lot, since it
// lacks the unit's stamp. Release 0.3.0 makes those once the unit has lost its name.
func (t *Tree) wentUnparked(p *lot, v *Version) bool {
	if t.inView(v.Dot) || !v.by.Deleted {
		return false
	}
	by := t.Get(v.by.Dot)
	if by == nil || by.Intent.Op == 0 {
		return false
	}
	s, _ := by.stamp()
	return s.Unit != p.stamp.Unit
}

func (t *Tree) hasLostAny(p *lot) bool {
	for v := range t.Each(p.entering.Minus(t.Shown)) {
		if t.wentUnparked(p, v) {
			return true
		}
	}
	return false
}

// shownSum returns what u adds up to, if that is known without a walk.
func (u *unitDir) shownSum() (_ unit.Sum, known bool) {
	if u.unfinished && u.filled != nil {
		return *u.filled, true
	}
	return u.seal.Sum, u.seal.Known && !u.ended
}

// noteFilled is called as v enters a unit that is unfinished.
func (u *unitDir) noteFilled(v *Version) {
	if u.filled != nil && v != nil {
		u.filled.Toggle(newSumming(u.top.id, v).sum)
	}
}

func (t *Tree) isNested(u *unitDir) bool {
	outer, _ := t.locate(u.top.id, "")
	return outer != nil && outer != u
}

// leadsOn reports whether the versions with a stamp would take u to a later state, which this run has not made.
// A replay leads to what has shown before, though history may lack some of the way.
func (t *Tree) leadsOn(u *unitDir, text string, s *unit.Stamp) bool {
	return (s.Role == unit.Change || s.Role == unit.Look) && text != u.writing && t.units.replaying == nil && u.isAhead(s.Line)
}

// isStraggler reports whether a stamp passes for that of an earlier state only since the line that shows has forgotten a run's tag.
func (u *unitDir) isStraggler(s *unit.Stamp) bool {
	return s.Role <= unit.Part && u.seal.Known && !u.ended && u.tip.Line.Includes(s.Line) && !u.tip.Line.Names(s.Line)
}

// holdsBack reports whether a change has to be parked for the sake of a seal, though its stamp lets it show.
func (t *Tree) holdsBack(u *unitDir, text string, s *unit.Stamp, e effect, v *Version, victims []removed) bool {
	want, straggles := e.cause.seal(s), u.isStraggler(s)
	if straggles {
		want = u.seal
	}
	sum, known := u.shownSum()
	switch {
	case text == "" || !straggles && !t.leadsOn(u, text, s) || t.isNested(u):
		return false
	case len(u.parked) > 0:
		return true
	case !want.Known: // The rest of its change may have the sum.
		return want.Lasts && known
	case !known || v == nil:
		return true
	}
	f := t.forecastFrom(u, sum)
	f.set(v, true)
	for _, old := range victims {
		f.set(old.Version, false)
	}
	return !f.matches(want.Sum)
}

// thawHeldBack is called between changes.
func (t *Tree) thawHeldBack() {
	for len(t.units.heldBack) > 0 && !t.tally.batching {
		u := t.units.heldBack[0]
		t.units.heldBack, u.awaitsThaw = t.units.heldBack[1:], false
		t.thaw(u)
	}
}

func (t *Tree) thawSoon(u *unitDir) {
	if !u.awaitsThaw {
		u.awaitsThaw, t.units.heldBack = true, append(t.units.heldBack, u)
	}
}

// nextStates returns the lots that would take u along one line of later states, if only stamps counted.
func (t *Tree) nextStates(u *unitDir) (next []*lot) {
	last := u.tip.Line
	for _, text := range u.parkedStamps() {
		if p := u.parked[text]; t.leadsOn(u, text, &p.stamp) && p.stamp.Line.Proves(last) && u.judge(text, &p.stamp) == unit.Show {
			next, last = append(next, p), p.stamp.Line
		}
	}
	return next
}

// A passage says how far a unit may go.
type passage struct {
	// states counts those of the next that may show.
	states int
	// plain has the versions with no stamp that must show with them, or is nil.
	plain *lot
}

// furthest finds the last of the next states that matches its seal. One with no sum does, unless it rests on one that has failed to.
func (t *Tree) furthest(u *unitDir, next []*lot, begin func() *forecast) passage {
	best := t.furthestIf(u, next, begin, false)
	if best.states < len(next) && slices.ContainsFunc(u.parkedStamps(), func(text string) bool { return t.hasLostAny(u.parked[text]) }) {
		if other := t.furthestIf(u, next, begin, true); other.states > best.states {
			return other
		}
	}
	return best
}

// furthestIf is furthest for forecasts that are early, or are not.
// A state's author may have had none of what is parked with no stamp, or what its basis lists, or all.
func (t *Tree) furthestIf(u *unitDir, next []*lot, begin func() *forecast, early bool) (best passage) {
	choices := []*lot{nil}
	if all := u.parked[""]; all != nil {
		if f := t.foundingOf(u, next[len(next)-1].stamp.Line); f != nil && u.awaits(f) {
			choices = append(choices, &lot{entering: all.entering.Intersect(t.basisOf(f)), leaving: all.leaving.Minus(t.basisOf(f))})
		}
		choices = append(choices, &lot{entering: slices.Clone(all.entering), leaving: slices.Clone(all.leaving)})
	}
	for _, plain := range choices {
		f, stamps, failed := begin(), u.parkedStamps(), false
		if f.early = early; plain != nil {
			f.unpack(plain)
		}
		for i, state := range next {
			line := state.stamp.Line
			for ; len(stamps) > 0 && u.parked[stamps[0]].stamp.Line.End().Last <= line.End().Last; stamps = stamps[1:] {
				if p := u.parked[stamps[0]]; stamps[0] != "" && p.stamp.Role < unit.End && !p.straggles && line.Proves(p.stamp.Line) {
					f.unpack(p)
				}
			}
			seal := t.sealOf(state)
			if seal.Known && f.matches(seal.Sum) || !seal.Known && !failed && !t.isSummedIn(next[i+1:], line) {
				if failed = false; i >= best.states {
					best = passage{i + 1, plain}
				}
			} else {
				failed = failed || state.failed
			}
		}
		if best.states == len(next) {
			break
		}
	}
	return best
}

// isSummedIn reports whether the first of some lots are of a state too, and one has its sum.
func (t *Tree) isSummedIn(lots []*lot, line unit.Line) bool {
	for ; len(lots) > 0 && lots[0].stamp.Line.End() == line.End(); lots = lots[1:] {
		if t.sealOf(lots[0]).Known {
			return true
		}
	}
	return false
}

// reach returns the latest state that u may show. It walks only a small unit. A large one whose sum is not known goes by its stamps.
func (t *Tree) reach(u *unitDir) unit.Line {
	next := t.nextStates(u)
	sum, known := u.shownSum()
	way := passage{states: len(next)}
	if !slices.ContainsFunc(next, func(p *lot) bool { return t.sealOf(p).Known }) || t.isNested(u) {
		return t.clear(u, next, way)
	}
	if known {
		way = t.furthest(u, next, func() *forecast { return t.forecastFrom(u, sum) })
	}
	if (!known || way.states < len(next)) && u.top.entries() <= maxSummedAtOnce {
		versions := View{t: t}.versionsIn(u.top.self[:])
		way = t.furthest(u, next, func() *forecast { return t.forecastOf(u, versions) })
	}
	return t.clear(u, next, way)
}

// clear shows the plain versions of a passage, and returns the state to which that leads.
func (t *Tree) clear(u *unitDir, next []*lot, way passage) unit.Line {
	if all := u.parked[""]; way.plain != nil {
		all.entering, all.leaving = all.entering.Minus(way.plain.entering), all.leaving.Minus(way.plain.leaving)
		if len(all.entering)+len(all.leaving) == 0 {
			u.unpark("")
			u.late = false
		}
		t.unpack(u, way.plain, false)
	}
	line := u.tip.Line
	for i, p := range next {
		if p.cleared = p.cleared || i < way.states; p.cleared {
			line = p.stamp.Line
		}
		p.failed = !p.cleared
	}
	return line
}

func (u *unitDir) stragglers() (lots []*lot) {
	for _, text := range u.parkedStamps() {
		if p := u.parked[text]; p.straggles && u.judge(text, &p.stamp) == unit.Show {
			lots = append(lots, p)
		}
	}
	return lots
}

// judgeHeldBack shows or refuses what seals hold back in u, or reports that it is to be called later. It pauses for a Job.
func (w View) judgeHeldBack(u *unitDir, c Caretaker) (later bool) {
	t := w.t
	held := append(u.stragglers(), t.nextStates(u)...)
	if held == nil {
		return false
	} else if w.mayBeMended(u, held[len(held)-1], c) {
		return true
	}
	last, unstamped := u.last, u.unstamped
	versions := w.versionsIn(u.top.self[:])
	stragglers, next := u.stragglers(), t.nextStates(u)
	if u.last != last || u.unstamped != unstamped || t.Backlog() > 0 {
		return true
	}
	// With no state to stay in, there is none to copy, and so nothing would have the author copy its own.
	stays := u.top.visible() && !u.hidden && !t.isNested(u) && t.isKnownState(u, versions)
	if stragglers != nil {
		f := t.forecastOf(u, versions)
		whole := !u.seal.Known || f.matches(u.seal.Sum)
		f.unpack(stragglers...)
		for _, p := range stragglers {
			p.refused = stays && whole && !f.matches(u.seal.Sum)
			p.straggles = p.refused
		}
	}
	if next != nil {
		t.clear(u, next, t.furthest(u, next, func() *forecast { return t.forecastOf(u, versions) }))
		for _, p := range next {
			if p.failed && slices.Contains(held, p) {
				p.refused, p.cleared = stays, !stays
			}
		}
	}
	u.hasRefused = u.hasRefused || u.refusesAny()
	t.touch(u.top)
	t.thaw(u)
	t.settleUnits()
	return false
}

// isKnownState reports whether the versions that u shows are a state that some device has had. A join, a replay or a
// checkpoint can leave a part of one, and a refusal would put that in the unit's place on every device.
// Without a sum to tell by, only a device that has had a hand in it can say so.
func (t *Tree) isKnownState(u *unitDir, versions []*Version) bool {
	seal := u.seal
	if last := t.Get(u.last); !seal.Known && last != nil && last.Kind != Stub {
		seal = last.seal(&u.tip)
	}
	if seal.Known {
		return newSumming(u.top.id, versions...).matches(seal.Sum)
	}
	return !u.seal.Deleted && slices.ContainsFunc(versions, func(v *Version) bool { return v.Author == t.hooks.Self })
}

// mayBeMended reports whether a version on the way to a lot's state may yet take effect. It pauses for a Job.
func (w View) mayBeMended(u *unitDir, p *lot, c Caretaker) bool {
	t, line := w.t, p.stamp.Line
	if c.Presence(p.by.author) == Present && !c.HasHeard(p.by.author) {
		return true
	}
	if f := t.foundingOf(u, line); f != nil && c.Presence(f.author) != Gone { // A founding does not follow all its basis.
		for d := range t.basisOf(f).Minus(t.Shown).All() {
			if !t.Replaced(d) && !t.waived(d) {
				return true
			}
		}
	}
	return w.anyWaiting(u, line, func(d causal.Dot) bool { return !t.waived(d) }, func(v *Version) bool { return c.Presence(v.Author) != Gone })
}

func (u *unitDir) refusesAny() bool {
	for _, p := range u.parked {
		if p.refused {
			return true
		}
	}
	return false
}

// restsOnRefused reports whether a state is one that has been refused, or has come from one.
func (u *unitDir) restsOnRefused(line unit.Line) bool {
	if !u.hasRefused {
		return false
	}
	for _, p := range u.parked {
		if p.refused && line.Includes(p.stamp.Line) && (!u.tip.Line.Includes(p.stamp.Line) || !line.Includes(u.tip.Line)) {
			return true
		}
	}
	return false
}
