package folder

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lockbox/internal/rules/unit"
)

// Of two sides with the same files, one is dropped as spare. If the changes that an undo takes back made them
// the same, on either side, that one has to return.

// A droppedSide was ended as spare at a time.
type droppedSide struct {
	unitUndo
	at int64
	// uncopied is set if it was lost for want of a copy instead.
	uncopied bool
}

// uncopiedIn returns the sides that were made apart in a directory, and show nowhere. Nobody copies one that
// the device had deleted, or had taken back to a state from which another has gone on. It pauses for a Job.
func (u *undo) uncopiedIn(in *unitDir) (sides []droppedSide) {
	for _, d := range u.lastDeedsOf(in.family()) {
		if d.in == in && (in.ended || !in.tip.Line.Includes(d.stamp.Line)) && isBad(d) && d.stamp.Role == unit.Change &&
			!in.awaitsCopy(d.stamp.Line) && u.t.keeperOf(in, d.stamp.Line) == nil {
			sides = append(sides, droppedSide{u.ledTo(in, d.stamp.Line), d.last, true})
		}
	}
	return sides
}

// lastDeedsOf returns the changes to a family from which no other has gone on. It pauses for a Job.
func (u *undo) lastDeedsOf(family [8]byte) []deed {
	if last, known := u.lastDeeds[family]; known {
		return last
	}
	var last []deed
	for _, d := range slices.SortedStableFunc(slices.Values(u.families[family]), func(a, b deed) int { return cmp.Compare(b.turn, a.turn) }) {
		u.t.rows.Charge(1 + len(last))
		u.pause()
		goesOn := func(next deed) bool { return next.turn > d.turn && next.stamp.Line.Proves(d.stamp.Line) }
		if d.kind != noDeed && len(d.stamp.Line) > 0 && !slices.ContainsFunc(last, goesOn) {
			last = append(last, d)
		}
	}
	u.lastDeeds[family] = last
	return last
}

// inheritDeeds is for a side that an undo with a later time has returned, in a family of its own. If its state
// was the device's, the changes that had led there count as its own. It pauses for a Job.
func (u *undo) inheritDeeds(in *unitDir) {
	own := u.families[in.family()]
	i := slices.IndexFunc(own, func(d deed) bool { return d.in == in && d.turn%2 == 0 })
	if i < 0 || own[i].kind != undoDeed || in.tip.Copies > 0 || own[i].turn <= 2 {
		return
	}
	founding := own[i].stamp.Line
	for _, source := range u.allUnits {
		u.pause()
		family := u.families[source.family()]
		if source.family() != in.family() && slices.ContainsFunc(family, func(d deed) bool { return isBad(d) && d.stamp.Line.End() == founding.End() }) {
			u.families[in.family()] = append(u.ledTo(source, founding).deeds, own...)
			return
		}
	}
}

// droppedAt returns when a directory was last ended as spare, or zero. It pauses for a Job.
func (u *undo) droppedAt(in *unitDir) (at int64) {
	for v := range u.t.Each(u.units[in]) {
		if s, ok := v.stampIn(in); ok && in.ended && s.Role == unit.Spare && s.Family == in.tip.Family {
			at = max(at, v.date(), v.came)
		}
		u.pause()
	}
	return at
}

// returnDropped is given the units that surveyUnits has found. It pauses for a Job.
func (u *undo) returnDropped(found []unitUndo) {
	all := slices.Clone(found)
	for i := range u.dropped {
		all = append(all, u.dropped[i].unitUndo)
	}
	var back []unit.Line
	for i := range u.dropped {
		x, spoilt := &u.dropped[i], u.dropped[i].uncopied
		top, _ := x.top.own()
		var inUse *unitDir
		for j := range all {
			if u.pause(); u.t.hasHadName(all[j].top, top.link()) {
				spoilt = spoilt || u.wasSpoiltAt(&all[j], x.at)
				if h := lastHonest(all[j].deeds); h >= 0 && all[j].deeds[h].last > x.at && all[j].top.exists() &&
					u.t.inMerged(u.nameAfter(all[j].unitDir)) == u.t.inMerged(top.link()) {
					inUse = all[j].unitDir
				}
			}
		}
		if spoilt {
			back = u.returnSide(x, inUse, back)
		}
	}
}

// hasDealtWith reports whether x was last as an undo had left it, which was meant for all of the device's changes there.
func (u *undo) hasDealtWith(x *unitUndo) bool {
	first, _ := x.firstToGo()
	return x.lastDeed() == undoDeed && (first < 0 || u.hasCovered(x.deeds[first:]))
}

// noteIfNamed is called before p lists a side as a conflict copy. If that will take the name instead, it has p say so.
func (u *undo) noteIfNamed(p *Plan, at Link, stand Stand) {
	place, path, tell := u.t.inMerged(at), u.names.after(at), p.report
	i := slices.IndexFunc(u.sides[place], func(s *sidePlan) bool { return s.named })
	if u.claimed[place] || i >= 0 && u.sides[place][i].stand.Time >= stand.Time {
		return
	}
	u.claimed[place] = true
	if i >= 0 {
		tell(Undone{Path: u.names.after(Link{at.Parent, u.t.copyName(u.sides[place][i].stand, at.Name, 1, false)}), Action: Restored, From: path})
	}
	p.report = func(step Undone) {
		p.report = tell
		tell(Undone{Path: path, Action: step.Action})
	}
}

// withCopies adds to some sides the copies that have been put beside them.
func withCopies(sides []*sidePlan) (all []*sidePlan) {
	for _, s := range sides {
		all = append(all, s)
		if s.later != nil && s.goesBack {
			all = append(all, &sidePlan{goesBack: true, before: *s.later})
		}
	}
	return all
}

// hasHadName reports whether any version of d puts it at l, or under that name in a directory that merges with l's.
func (t *Tree) hasHadName(d *dir, l Link) bool {
	return slices.ContainsFunc(t.everyVersionOf(object{d.id, true}, nil), func(v *Version) bool {
		return v.Name == l.Name && (v.Parent == l.Parent || t.linkPath(v.link()) == t.linkPath(l))
	})
}

// wasSpoiltAt reports whether the state that x had at a time rested on the device's changes.
func (u *undo) wasSpoiltAt(x *unitUndo, at int64) bool {
	then := unitUndo{deeds: slices.DeleteFunc(slices.Clone(x.deeds), func(d deed) bool { return d.first > at && d.came > at })}
	first, builtOn := then.firstToGo()
	return first >= 0 && !u.hasDealtWith(&then) || builtOn
}

// statesOwed returns a dropped side's state before the device's changes, and the last that others built on those.
func (u *undo) statesOwed(x *droppedSide) (states []pastUnit) {
	end := deed{in: x.unitDir, kind: badDeed, turn: 2*x.line.End().Last + 1, first: x.at, last: x.at}
	all := unitUndo{unitDir: x.unitDir, deeds: append(slices.Clone(x.deeds), end)}
	last, _ := all.firstToGo()
	discounted := unitUndo{deeds: slices.Clone(all.deeds)}
	discount(discounted.deeds)
	first, _ := discounted.firstToGo()
	for _, i := range slices.Compact([]int{first, last}) {
		states = append(states, u.stateBefore(&all, i))
	}
	return states
}

// returnSide puts a dropped side where it stood among its rivals, but below one that has been worked in since, unless
// that is nil. It leaves out the states that are in back, and returns that with its own. It pauses for a Job.
func (u *undo) returnSide(x *droppedSide, inUse *unitDir, back []unit.Line) []unit.Line {
	top, _ := x.top.own()
	at, stand := top.link(), Stand{}
	if h := lastHonest(x.deeds); x.uncopied && h >= 0 {
		stand = standOf(fmt.Sprint(x.deeds[h].stamp.Line.End()), byline{x.deeds[h].author, x.deeds[h].last})
		stand.Time-- // It is listed as losing a tie, which its new id must not decide.
	} else if past := heads(u.t.pastOf(object{x.top.id, true})).bodies(); past != nil {
		stand = u.t.byAge(past)[0].stand()
		stand.Time-- // It had the higher id, and so lost a tie.
	}
	path := u.names.after(at)
	u.wholly(path, nil, func(p *Plan) {
		for i, side := range u.statesOwed(x) {
			has := func(line unit.Line) bool { return len(side.line) > 0 && line.Proves(side.line) }
			kept := func(other *unitDir) bool { return !other.ended && !other.unfinished && has(other.tip.Line) }
			if side.isNothing() || slices.ContainsFunc(back, has) || slices.ContainsFunc(u.t.units.all, kept) {
				continue
			} else if side.whole && u.twinOf(&side, withCopies(u.sides[u.t.inMerged(at)])) != nil {
				continue
			} else if h := lastHonest(x.deeds); i > 0 && h >= 0 { // What others built on the changes never takes the name.
				stand = standOf(fmt.Sprint(side.line.End()), byline{author: x.deeds[h].author})
			}
			if next, reordered := u.stands[inUse]; reordered {
				stand.Time = min(stand.Time, next.Time-1)
			}
			top.Dir = side.in.top.id
			side.tops, side.stand, back = []Meta{top}, stand, append(back, side.line)
			if inUse == nil {
				u.noteIfNamed(p, at, stand)
			}
			r := p.rewindingOfUnit(side.then)
			r.settled = map[DirID]bool{}
			if r.putBeside(strings.TrimSuffix(strings.TrimSuffix(path, at.Name), "/"), at, inUse, &side, side.line); r.err != nil {
				p.tell(Undone{Action: Busy})
			}
			u.returned[x.family()] = true
			u.sides[u.t.inMerged(at)] = append(u.sides[u.t.inMerged(at)], &sidePlan{goesBack: true, before: side})
		}
	})
	return back
}
