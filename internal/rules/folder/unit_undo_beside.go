package folder

import (
	"fmt"
	"math"
	"slices"
	"strings"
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
		if h := lastHonest(x.deeds[:i]); h >= 0 && len(x.deeds[h].stamp.Line) > 0 && slices.ContainsFunc(u.t.units.all, func(other *unitDir) bool {
			return other.tip.Line.Proves(x.deeds[h].stamp.Line) && other.family() != x.family() && other != x.deeds[h].in
		}) {
			discount(x.deeds[:i])
		}
	}
}

// underLaterWork is for a unit that others have built on. first is what firstToGo gave. It returns the earliest of all
// the device's changes, and the state to keep beside. That is nil, and first stays, unless the user has seen that work listed
// and there is a whole state to go back to. It pauses for a Job.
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
	if !later.whole || u.terms.MayRemove != nil && !u.terms.MayRemove(work.dot) {
		return first, nil
	}
	top, _ := x.top.own()
	top.Dir = later.in.top.id
	later.tops, later.stand = []Meta{top}, standOf(fmt.Sprint(later.line.End()), byline{work.author, work.last})
	return earliest, &later
}

// keepBeside drafts the copy. It pauses for a Job.
func (u *undo) keepBeside(at Link, later *pastUnit) {
	dir := strings.TrimSuffix(strings.TrimSuffix(u.names.after(at), at.Name), "/")
	later.stand.Time = 0 // It never takes the name.
	r := u.rewindingOfUnit(later.then)
	r.settled = map[DirID]bool{}
	if r.putBeside(dir, at, nil, later, later.line); r.err != nil {
		u.note("", Busy)
	}
}
