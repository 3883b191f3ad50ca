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

// A unitsUndo is what an undo knows of units.
type unitsUndo struct {
	units    unitPasts
	allUnits []*unitDir
	shownAs  map[*unitDir]showing
	// spared has those of the units' versions that go back only with their whole unit.
	spared  causal.Set
	dropped []droppedSide
	// movedOlder has the families of the units whose move in an older format is reported as not undone.
	movedOlder map[[8]byte]bool
	// families has the changes to all the directories of each unit.
	families  map[[8]byte][]deed
	lastDeeds map[[8]byte][]deed // the answers of lastDeedsOf
	// formerNames has those from which the device has moved units. Some have been copied since.
	formerNames       map[*unitDir]Link
	renamedBeforeCopy map[*unitDir]bool
	// crossed is set if some unit has a file that was moved into it.
	crossed bool
	unitFates
}

// unitFates are what has become of units so far.
type unitFates struct {
	// refused has the families that keep some of the changes, and returned those of which a side has gone back.
	refused, returned map[[8]byte]bool
	// stands has the new ones, for placeUnits.
	stands map[*unitDir]Stand
	// sides has those of each name, if any side has been dropped. claimed has the names to which such a one has returned.
	sides   map[Link][]*sidePlan
	claimed map[Link]bool
}

func newUnitsUndo() unitsUndo {
	return unitsUndo{
		lastDeeds: map[[8]byte][]deed{}, shownAs: map[*unitDir]showing{}, formerNames: map[*unitDir]Link{},
		renamedBeforeCopy: map[*unitDir]bool{}, unitFates: newUnitFates(),
	}
}

func newUnitFates() unitFates {
	return unitFates{map[[8]byte]bool{}, map[[8]byte]bool{}, map[*unitDir]Stand{}, map[Link][]*sidePlan{}, map[Link]bool{}}
}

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
		u.crossed = u.crossed || v.Former() != nil && u.t.isShown(v)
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
	refilled := u.t.contestOf(in.top).winner != nil
	for i := range all {
		if refilled && i > 0 && all[i].kind == restored && isBad(all[i-1]) { // No user has chosen that state.
			all[i].kind = noDeed
		}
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
	line unit.Line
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
	u.allUnits, u.families = all, families
	for _, in := range all {
		u.inheritDeeds(in)
	}
	for _, in := range all {
		u.shownAs[in] = in.showing()
		u.dropped = append(u.dropped, u.uncopiedIn(in)...)
		if in.ended || in.heir != nil {
			u.spared.AddAll(u.units[in])
			if at := u.droppedAt(in); at != 0 {
				u.dropped = append(u.dropped, droppedSide{unitUndo: u.ledTo(in, in.tip.Line), at: at})
			}
			continue
		}
		x := u.ledTo(in, in.tip.Line)
		if x.surveyed = surveyed[in]; slices.ContainsFunc(x.deeds, isBad) && !u.wasPlain(&x) {
			u.spared.AddAll(u.units[in])
			found = append(found, x)
		}
	}
	return u.surveyOlderMoves(found, families)
}

// ledTo picks from a family's deeds those that have led to a state of one of its directories.
func (u *undo) ledTo(in *unitDir, line unit.Line) unitUndo {
	x := unitUndo{unitDir: in, line: line, deeds: slices.DeleteFunc(slices.Clone(u.families[in.family()]), func(d deed) bool {
		if d.in == in {
			return !line.Includes(d.stamp.Line)
		}
		return !line.Proves(d.stamp.Line) || len(d.stamp.Line) == 0 && !d.in.ended && d.in.heir == nil
	})}
	// Work with no stamp has its turn from all the sides of its directory. It went into a copy no later than this side did.
	copiedAt := map[*unitDir]uint64{}
	for _, d := range x.deeds {
		if len(d.stamp.Line) > 0 {
			copiedAt[d.in] = max(copiedAt[d.in], d.turn)
		}
	}
	for i, d := range x.deeds {
		if d.in != in && d.kind == honestDeed {
			x.deeds[i].turn = min(d.turn, copiedAt[d.in]+1)
		}
	}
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

func (x *unitUndo) hasBeenUndone() bool {
	return slices.ContainsFunc(x.deeds, func(d deed) bool { return d.kind == undoDeed })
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

// undoTop takes back the renaming or deletion of a unit's own directory.
func (u *undo) undoTop(top *dir) {
	needless, bringBack := u.rewind(top.heads, u.t.pastOf(object{top.id, true}))
	if bringBack != nil {
		bringBack()
	} else if !slices.ContainsFunc(top.heads.bodies(), func(v *Version) bool { return !u.wrote(v) }) { // Otherwise a rename has come beside what an earlier undo put back.
		return
	}
	u.strike(needless)
	u.tellReturns()
}
