package folder

import (
	"cmp"
	"maps"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/unit"
)

// An undo takes a unit back to its state before the device's changes. unit_undo_beside.go keeps others' later work.
// Those changes may lie in any of the directories that the unit has been copied through.

// A deedKind says what a change is to an undo. Of the versions of one change, the highest counts.
type deedKind int

const (
	noDeed     deedKind = iota // a look, or a copy of a state
	undoDeed                   // an earlier undo
	restored                   // a user's choice of a state
	honestDeed                 // another device's work
	undoneDeed                 // the same, but an earlier undo was meant for it
	badDeed
)

// A deed is a change to a unit, in one of its directories.
type deed struct {
	in    *unitDir
	kind  deedKind
	stamp unit.Stamp // with no Line if it has none
	// turn is twice its number. One with no stamp has an odd turn, by its time.
	turn        uint64
	first, last int64
	// came is when one of its versions arrived, by this device's clock.
	came int64
	// dot is that of one of its versions.
	dot    causal.Dot
	author circle.DeviceID
	// moves is set for a move with no stamp, which may have come from outside.
	moves bool
}

// deedsIn returns the changes to a unit's directory, in no order. It pauses for a Job.
func (u *undo) deedsIn(in *unitDir) (all []deed) {
	places := map[unit.Run]int{}
	for v := range u.t.Each(u.units[in]) {
		u.pause()
		s, stamped := v.stampIn(in)
		if by := u.t.Get(v.by.Dot); by != nil && by.Strike && !v.IsNote() && v.Dir != in.top.id && u.itRemoved(v) && !u.isOwnUndo(by.Intent) {
			all = append(all, deed{in: in, kind: badDeed, first: by.Time, last: by.Time, came: v.went})
		}
		d := deed{in: in, kind: u.kindOf(v), first: v.date(), last: v.date(), came: v.came, dot: v.Dot, author: v.Author}
		if !stamped {
			if d.moves = v.Role == Move || v.Kind == Dir && v.Moves > 0; v.Dir != in.top.id {
				all = append(all, d)
			}
			continue
		} else if s.Role >= unit.End || len(s.Line) == 0 {
			continue
		}
		if i, met := places[s.Line.End()]; !met {
			d.stamp, d.turn = s, 2*s.Line.End().Last
			places[s.Line.End()], all = len(all), append(all, d)
		} else if old := &all[i]; old.kind == noDeed && d.kind != noDeed {
			d.stamp, d.turn = s, old.turn
			*old = d
		} else if s.Role != unit.Look {
			old.kind, old.first, old.last = max(old.kind, d.kind), min(old.first, d.first), max(old.last, d.last)
			old.stamp.Role = min(old.stamp.Role, s.Role)
		}
	}
	slices.SortStableFunc(all, func(a, b deed) int { return cmp.Compare(a.first, b.first) })
	var turn uint64
	for i := range all {
		if turn = max(turn, all[i].turn); all[i].turn == 0 {
			all[i].turn = turn + 1
		}
	}
	if in.ended && !slices.ContainsFunc(all, func(d deed) bool { return d.stamp.Role == unit.Change }) {
		return nil // It was never filled.
	}
	return all
}

func (u *undo) kindOf(v *Version) deedKind {
	s, stamped := v.stamp()
	o := v.debtor()
	switch {
	case stamped && s.Role >= unit.Look, v.foundsCopy() && s.Line.End().Tag != wholeTag(s.Unit), v.isEcho() && !u.itWrote(v):
		return noDeed
	case u.isOwnUndo(v.Intent) && (o == nil || o.Author != u.device || o.Time < u.since):
		return undoDeed
	case u.itWrote(v):
		return badDeed
	case v.Intent.Cause == causal.ByUndo:
		return undoDeed
	case u.wasUndone(v.Author, v.Time):
		return undoneDeed
	case v.Intent.Cause == causal.ByRestore:
		return restored
	}
	return honestDeed
}

// A unitUndo is a unit whose state has come by way of the device's changes.
type unitUndo struct {
	*unitDir
	// deeds has all that has led to that state, oldest first.
	deeds []deed
	// surveyed is its last change before those were listed.
	surveyed causal.Dot
}

// surveyUnits returns those, and notes the versions that are therefore not undone one by one. It pauses for a Job.
func (u *undo) surveyUnits() (found []unitUndo) {
	surveyed := map[*unitDir]causal.Dot{}
	for _, in := range u.t.units.all {
		surveyed[in] = in.last
	}
	u.units = u.unitPasts(u.since)
	all, families := slices.SortedFunc(maps.Keys(u.units), func(a, b *unitDir) int { return byID(a.top, b.top) }), map[[8]byte][]deed{}
	for _, in := range all {
		families[in.family()] = append(families[in.family()], u.deedsIn(in)...)
	}
	u.families = families
	for _, in := range all {
		if in.ended || in.heir != nil {
			u.spared.AddAll(u.units[in])
			if at := u.droppedAt(in); at != 0 {
				u.dropped = append(u.dropped, droppedSide{u.ledTo(in, families[in.family()]), at})
			}
			continue
		}
		x := u.ledTo(in, families[in.family()])
		if x.surveyed = surveyed[in]; slices.ContainsFunc(x.deeds, isBad) && !u.wasPlain(&x) {
			u.spared.AddAll(u.units[in])
			found = append(found, x)
		}
	}
	return u.surveyOlderMoves(found, families)
}

// ledTo picks from a family's deeds those that have led to the state of one of its directories.
func (u *undo) ledTo(in *unitDir, family []deed) unitUndo {
	x := unitUndo{unitDir: in, deeds: slices.DeleteFunc(slices.Clone(family), func(d deed) bool {
		if d.in == in {
			return !in.tip.Line.Includes(d.stamp.Line)
		}
		return !in.tip.Line.Proves(d.stamp.Line) || len(d.stamp.Line) == 0 && !d.in.ended && d.in.heir == nil
	})}
	slices.SortStableFunc(x.deeds, func(a, b deed) int { return cmp.Or(cmp.Compare(a.turn, b.turn), cmp.Compare(a.first, b.first)) })
	u.discountSetAside(&x)
	return x
}

func isBad(d deed) bool { return d.kind == badDeed }

func (x *unitUndo) lastDeed() (kind deedKind) {
	for _, d := range x.deeds {
		kind = cmp.Or(d.kind, kind)
	}
	return kind
}

// firstToGo returns the place of the earliest of the changes that can be taken back, or -1. builtOn says that
// another device's work rests on an earlier one.
func (x *unitUndo) firstToGo() (first int, builtOn bool) {
	first = -1
	run, standing := -1, false // run is where the changes begin that earlier undos have had to leave.
	for i, d := range x.deeds {
		switch d.kind {
		case badDeed, undoneDeed:
			if run < 0 {
				run = i
			}
			if standing = standing || isBad(d); isBad(d) && first < 0 {
				first = run
			}
		case undoDeed:
			run, standing = -1, false
		case honestDeed, restored:
			first, run, standing, builtOn = -1, -1, false, d.kind == honestDeed && (builtOn || standing)
		default:
		}
	}
	return first, builtOn
}

// stateBefore returns a unit's state before one of its changes. It pauses for a Job.
func (u *undo) stateBefore(x *unitUndo, i int) (side pastUnit) {
	first := x.deeds[i]
	earlier := slices.DeleteFunc(slices.Clone(x.deeds[:i]), func(d deed) bool { return d.turn == first.turn && d.turn%2 == 0 })
	cut := unitCut{at: first.first - 1}
	var sources []deed
	for _, d := range earlier {
		if d.kind != noDeed {
			cut.at = max(first.first-1, d.last) // The device's clock may have been turned back.
		}
		if d.turn%2 == 0 {
			sources = append(slices.DeleteFunc(sources, func(older deed) bool { return older.turn < d.turn }), d)
		}
	}
	if !slices.ContainsFunc(earlier, isBad) {
		cut.spoilt = func(v *Version) bool { return u.kindOf(v) != undoDeed && u.itWrote(v) }
	}
	if sources == nil && first.stamp.Size > 0 { // It replaced a directory of which nothing is left.
		return pastUnit{in: first.in, then: u.newMoment(0), tops: []Meta{{Dir: first.in.top.id}}}
	} else if sources == nil {
		sources = []deed{{in: first.in}}
	}
	for i := len(sources) - 1; i >= 0 && !side.whole; i-- {
		cut.in, cut.state = sources[i].in, sources[i].stamp
		side = pastUnit{in: cut.in, line: cut.state.Line, tops: []Meta{{Dir: cut.in.top.id}}}
		side.then, side.whole = u.stateAt(&cut, u.units[cut.in])
	}
	return side
}

// isNothing reports whether not even the directory was there.
func (s *pastUnit) isNothing() bool { return s.whole && len(s.then.dirs)+len(s.then.files) == 0 }

// wasPlain reports whether the device itself has made a unit of a directory. Until then it
// could move files in and out, which only an undo by files follows. A directory that has
// stamps already was plain only to release 0.3.0, whose moves then have none.
func (u *undo) wasPlain(x *unitUndo) bool {
	first, builtOn := x.firstToGo()
	if first < 0 || builtOn || x.deeds[first].in != x.unitDir {
		return false
	} else if x.deeds[first].turn > 2 && !slices.ContainsFunc(x.deeds[first:], func(d deed) bool { return isBad(d) && d.moves }) {
		return false
	}
	side, name := u.stateBefore(x, first), ""
	for _, names := range side.then.dirs {
		for _, dirs := range names {
			if dirs[0].Dir == x.top.id {
				name = dirs[0].Name
			}
		}
	}
	return side.whole && !side.isNothing() && unit.KindOf(name, func(m unit.Marker) bool {
		names := maps.Keys(side.then.files[x.top.id])
		if m.Dir {
			names = maps.Keys(side.then.dirs[x.top.id])
		}
		return slices.ContainsFunc(slices.Collect(names), func(name string) bool { return m.Matches(name, m.Dir) })
	}) == unit.None
}

// undoUnit pauses for a Job.
func (u *undo) undoUnit(x *unitUndo) {
	own, _ := x.top.own()
	at := Link{own.Parent, cmp.Or(x.alias, own.Name)}
	first, builtOn := x.firstToGo()
	var later *pastUnit
	if builtOn && (first >= 0 || x.top.visible()) {
		if first, later = u.underLaterWork(x, first); later == nil {
			u.refused[x.family()] = true
			defer func() { u.note(u.names.after(cmp.Or(u.names.will[x.top.id], at)), BuiltOn) }()
		}
	}
	if first < 0 {
		if x.top.visible() {
			u.undoTop(x.top)
		}
		return
	}
	side := u.stateBefore(x, first)
	rivals := slices.DeleteFunc(slices.Clone(x.rivals), func(r *unitDir) bool { return u.names.gone[r.top.id] })
	needless := side.isNothing() || later == nil && len(side.line) > 0 && slices.ContainsFunc(rivals, func(r *unitDir) bool {
		return r.tip.Line.Proves(side.line) && r.family() == x.family() && (x.lastDeed() != undoDeed || u.lastDeedIn(r) != badDeed)
	})
	if !x.top.visible() && (needless || x.lastDeed() == undoDeed) {
		return
	}
	outer := u.Plan
	done := outer.wholly(u.names.after(at), []*unitDir{x.unitDir}, func(p *Plan) {
		u.Plan = p
		defer func() { u.Plan = outer }()
		if x.hidden || x.last != x.surveyed {
			u.note("", Busy)
		} else if needless {
			u.dropSide(x.unitDir, at, rivals)
		} else {
			u.undoTop(x.top)
			side.line = nil // What has no stamp may differ.
			r := p.rewindingOfUnit(side.then)
			if r.putSide(u.names.after(cmp.Or(u.names.will[x.top.id], at)), x.top.self[:], x.top.id, &side); r.err != nil {
				u.note("", Busy)
			} else if later != nil {
				u.keepBeside(cmp.Or(u.names.will[x.top.id], own.link()), later)
			}
		}
		u.weighDrafts(x.unitDir, needless && !side.isNothing() && u.cameLate(x, rivals))
	})
	if u.names.gone[x.top.id] = needless && done; !done {
		u.refused[x.family()] = true
	}
}

// wasMovedOut reports whether a file has only the device's versions, and has come by those out of one of some units.
func (u *undo) wasMovedOut(o object, wanted func(*unitDir) bool) bool {
	h := u.t.headsOf(o.id)
	return slices.ContainsFunc(h, func(v *Version) bool { return u.t.hasLeft(&v.Meta, u.since, wanted) }) &&
		!slices.ContainsFunc(u.t.everyVersionOf(o, nil), func(v *Version) bool { return !u.wrote(v) })
}

// undoTop takes back the renaming or deletion of a unit's own directory.
func (u *undo) undoTop(top *dir) {
	if needless, bringBack := u.rewind(top.heads, u.t.pastOf(object{top.id, true})); bringBack != nil {
		bringBack()
		u.strike(needless)
		u.tellReturns()
	}
}

// dropSide deletes a unit that has nothing of its own but the device's changes. The first of its rivals gets the name.
func (u *undo) dropSide(x *unitDir, at Link, rivals []*unitDir) {
	if u.removeUnit(u.names.before(at), x.top.self[:]); x.alias == "" && len(rivals) > 0 {
		u.tell(Undone{Path: u.names.after(at), Action: Restored, From: u.names.before(Link{at.Parent, rivals[0].alias})})
	}
}

// weighDrafts asks leave for all that the drafts delete from a unit, unless they have that. It drops them if an
// earlier undo has written the same, and that only waits for content.
func (u *undo) weighDrafts(in *unitDir, hasLeave bool) {
	for i := range u.Drafts {
		for _, ref := range u.Drafts[i].Replaces {
			if u.Drafts[i].IsStrike() && !hasLeave && u.terms.MayRemove != nil && !u.terms.MayRemove(ref.Dot) {
				u.note("", Unapproved)
			}
		}
	}
	for v := range u.t.Each(u.terms.Waiting.Intersect(u.t.Waiting)) {
		if _, ok := v.stampIn(in); ok && v.Intent.Cause == causal.ByUndo {
			u.Kept, u.Drafts = append(u.Kept, v), nil
		}
		u.pause()
	}
}
