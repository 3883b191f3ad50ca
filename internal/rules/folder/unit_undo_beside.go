package folder

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"lockbox/internal/rules/unit"
)

// If other devices have built on the changes that an undo takes back, the unit goes back all the same. The
// last state that they made stays beside it, as a conflict copy.

// lastHonest returns the place of the last of other devices' changes, or -1.
func lastHonest(deeds []deed) int {
	for i := range slices.Backward(deeds) {
		if deeds[i].kind == honestDeed {
			return i
		}
	}
	return -1
}

// discount has other devices' changes stand in the way no longer, from the first that rests on the device's own.
func discount(deeds []deed) {
	from := len(deeds)
	for standing, i := false, 0; i < len(deeds); i++ {
		switch deeds[i].kind {
		case badDeed:
			standing = true
		case honestDeed:
			if standing {
				from = min(from, i)
			}
		case undoDeed:
			standing = false
		case restored:
			standing, from = false, len(deeds)
		default:
		}
	}
	for i := from; i < len(deeds); i++ {
		if deeds[i].kind == honestDeed {
			deeds[i].kind = undoneDeed
		}
	}
}

// discountSetAside discounts the work that earlier undos have put beside a unit. Such a copy has
// the line of that work, and another family.
func (u *undo) discountSetAside(x *unitUndo) {
	for i := range x.deeds {
		if x.deeds[i].kind != undoDeed {
			continue
		}
		if h := lastHonest(x.deeds[:i]); h >= 0 && u.hasCopyOf(x.deeds[h].stamp.Line, x.unitDir, x.deeds[h].in) {
			discount(x.deeds[:i])
		}
	}
}

// withoutCancelled leaves out each run of the device's changes that had left the unit as it found it when another
// device went on. That work rests on none of them, and an undo has had nothing to write that would say so. It pauses for a Job.
func (u *undo) withoutCancelled(x *unitUndo) *unitUndo {
	left, first := *x, -1
	left.deeds = slices.Clone(x.deeds)
	for i, d := range x.deeds {
		if isBad(d) && first < 0 {
			first = i
		}
		if d.kind == honestDeed && first >= 0 && u.isSameBefore(x, first, i) {
			for j := first; j < i; j++ {
				left.deeds[j].kind = noDeed
			}
		}
		if !isBad(d) && d.kind != noDeed {
			first = -1
		}
	}
	return &left
}

// isSameBefore reports whether a unit provably had the same files before two of its changes. It pauses for a Job.
func (u *undo) isSameBefore(x *unitUndo, i, j int) bool {
	a, b := u.stateBefore(x, i), u.stateBefore(x, j)
	return a.whole && b.whole && !a.isNothing() && a.state(u.aside()).equals(b.state(u.aside()))
}

// hasCopyOf reports whether a state of a unit has been put beside it. source, if set, is where that was made.
func (u *undo) hasCopyOf(line unit.Line, of, source *unitDir) bool {
	return len(line) > 0 && slices.ContainsFunc(u.t.units.all, func(other *unitDir) bool {
		return other.tip.Line.Proves(line) && other.family() != of.family() && other != source
	})
}

// isKeptApart reports whether a user has kept both: this side under a name of its own, and one that an undo has taken back.
func (u *undo) isKeptApart(x *unitUndo) bool {
	renamings := u.renamingsOf(x.top)
	return renamings != nil && !u.itWrote(renamings[len(renamings)-1].by) && slices.ContainsFunc(u.t.units.kin(x.unitDir), func(other *unitDir) bool {
		if !other.top.visible() || other.hidden || u.t.placeOf(other) == u.t.placeOf(x.unitDir) {
			return false
		}
		taken := u.ledTo(other, other.tip.Line)
		return taken.hasBeenUndone()
	})
}

// underLaterWork is for a unit that others have built on. first is what firstToGo gave. It returns the earliest of all
// the device's changes, and the state to keep beside. That is nil, and first stays, unless there is a whole state
// to go back to, and the user has seen that work listed or it is in a conflict copy already. It pauses for a Job.
func (u *undo) underLaterWork(x *unitUndo, first int) (int, *pastUnit) {
	all := unitUndo{deeds: slices.Clone(x.deeds)}
	discount(all.deeds)
	earliest, _ := all.firstToGo()
	work := x.deeds[lastHonest(x.deeds)]
	if earliest < 0 || len(work.stamp.Line) == 0 {
		return first, nil
	} else if before := u.stateBefore(x, earliest); !before.whole || before.isNothing() {
		return first, nil
	}
	later := pastUnit{in: x.unitDir, line: x.tip.Line}
	if first >= 0 {
		later = u.stateBefore(x, first)
	} else {
		later.then, later.whole = u.stateAt(&unitCut{in: x.unitDir, state: x.tip, at: math.MaxInt64}, u.units[x.unitDir].Intersect(u.t.Shown))
		later.whole = len(x.parked) == 0 // It shows, so history need have nothing of it.
	}
	losesName := u.shownAs[x.unitDir].alias == "" && !u.hasCopyOf(work.stamp.Line, x.unitDir, work.in)
	if !later.whole || losesName && u.terms.MayRemove != nil && !u.terms.MayRemove(work.dot) {
		return first, nil
	}
	later.credit(x.unitDir, &work)
	return earliest, &later
}

// credit makes s ready to stand beside a unit, as the work of a deed's author.
func (s *pastUnit) credit(beside *unitDir, work *deed) {
	top, _ := beside.top.own()
	top.Dir = s.in.top.id
	s.tops, s.stand = []Meta{top}, standOf(fmt.Sprint(s.line.End()), byline{work.author, work.last})
}

// overwrittenWork returns the states that others made between the device's changes, from one of those on and before their last.
// The changes that followed may have taken from them. It pauses for a Job.
func (u *undo) overwrittenWork(x *unitUndo, first int) (states []pastUnit) {
	var work *deed
	for i := first; i < lastHonest(x.deeds); i++ {
		if d := &x.deeds[i]; d.kind == honestDeed {
			work = d
		} else if isBad(*d) && work != nil {
			state := u.stateBefore(x, i)
			isCopy := func(other *unitDir) bool {
				return other.family() != x.family() && other.tip.Line.End() == state.line.End()
			}
			if state.whole && !state.isNothing() && len(state.line) > 0 && !slices.ContainsFunc(u.t.units.all, isCopy) {
				state.credit(x.unitDir, work)
				states = append(states, state)
			}
			work = nil
		}
	}
	return states
}

// listAsSetAside has the Plan list a side's work as moved to its copy, and nothing of that as deleted.
func (u *undo) listAsSetAside(s *sidePlan) {
	from, tell, at := u.names.before(s.was.link()), u.report, u.nameAfter(s.unitDir)
	at.Name = u.t.copyName(s.later.stand, at.Name, 1, false)
	to := u.names.after(at)
	u.report = func(step Undone) {
		inside, isInside := strings.CutPrefix(step.Path+"/", from+"/")
		if !isInside {
			inside, isInside = strings.CutPrefix(step.Path+"/", s.path+"/")
		}
		if step.Action == Restored && step.Path == to && s.was.visible && to != from {
			step.From = from
		}
		if step.Action != Removed || !isInside || !s.later.has(inside) {
			tell(step)
		}
	}
}

// keepBeside drafts the copy. One that has a twin is not listed, and only tells later runs that the work is dealt with.
// Either of the two may be dropped, so it takes the twin's stand. It pauses for a Job.
func (u *undo) keepBeside(at Link, later *pastUnit, twin *sidePlan) {
	tell := u.report
	defer func() { u.report = tell }()
	u.report = func(step Undone) {
		if twin == nil || step.Action != Restored {
			tell(step)
		}
	}
	dir := strings.TrimSuffix(strings.TrimSuffix(u.names.after(at), at.Name), "/")
	later.stand.Time = 0 // It never takes the name.
	if twin != nil {
		later.stand = twin.stand
	}
	r := u.rewindingOfUnit(later.then)
	r.settled = map[DirID]bool{}
	if r.putBeside(dir, at, nil, later, later.line); r.err != nil {
		u.note("", Busy)
	}
}
