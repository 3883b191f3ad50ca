package folder

import (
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
		x, spoilt := &u.dropped[i], false
		top, _ := x.top.own()
		var inUse *unitDir
		for j := range all {
			if u.pause(); u.t.hasHadName(all[j].top, top.link()) {
				spoilt = spoilt || all[j].wasSpoiltAt(x.at)
				if h := lastHonest(all[j].deeds); h >= 0 && all[j].deeds[h].last > x.at && all[j].top.exists() {
					inUse = all[j].unitDir
				}
			}
		}
		if spoilt {
			back = u.returnSide(x, inUse, back)
		}
	}
}

// hasHadName reports whether any version of d puts it at l, or under that name in a directory that merges with l's.
func (t *Tree) hasHadName(d *dir, l Link) bool {
	return slices.ContainsFunc(t.everyVersionOf(object{d.id, true}, nil), func(v *Version) bool {
		return v.Name == l.Name && (v.Parent == l.Parent || t.linkPath(v.link()) == t.linkPath(l))
	})
}

// wasSpoiltAt reports whether the state that x had at a time rested on the device's changes.
func (x *unitUndo) wasSpoiltAt(at int64) bool {
	then := unitUndo{deeds: slices.DeleteFunc(slices.Clone(x.deeds), func(d deed) bool { return d.first > at && d.came > at })}
	first, builtOn := then.firstToGo()
	return first >= 0 || builtOn
}

// statesOwed returns a dropped side's state before the device's changes, and the last that others built on those.
func (u *undo) statesOwed(x *droppedSide) (states []pastUnit) {
	end := deed{in: x.unitDir, kind: badDeed, turn: 2*x.tip.Line.End().Last + 1, first: x.at, last: x.at}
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
	if past := heads(u.t.pastOf(object{x.top.id, true})).bodies(); past != nil {
		stand = u.t.byAge(past)[0].stand()
		stand.Time-- // It had the higher id, and so lost a tie.
	}
	path := u.names.after(at)
	u.wholly(path, nil, func(p *Plan) {
		for _, side := range u.statesOwed(x) {
			has := func(line unit.Line) bool { return len(side.line) > 0 && line.Proves(side.line) }
			kept := func(other *unitDir) bool { return !other.ended && !other.unfinished && has(other.tip.Line) }
			if side.isNothing() || slices.ContainsFunc(back, has) || slices.ContainsFunc(u.t.units.all, kept) {
				continue
			}
			top.Dir = side.in.top.id
			side.tops, side.stand, back = []Meta{top}, stand, append(back, side.line)
			r := p.rewindingOfUnit(side.then)
			r.settled = map[DirID]bool{}
			if r.putBeside(strings.TrimSuffix(strings.TrimSuffix(path, at.Name), "/"), at, inUse, &side, side.line); r.err != nil {
				p.tell(Undone{Action: Busy})
			}
			stand.Time = 0 // What others built on the changes never takes the name.
		}
	})
	return back
}
