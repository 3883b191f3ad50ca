package folder

import (
	"slices"

	"lockbox/internal/rules/unit"
)

// Most units have no chore, and can come to have one only by a change to them, their family or their rivals.
// So a review looks at the units that are near such a change, and at those that are waiting for something else.

// HasUnitChores reports whether UnitsToReview should be called.
func (t *Tree) HasUnitChores() bool { return t.units.unreviewed }

// ReviewCost counts the units that the next review looks at and their lots, with as much for the last call of DirsToRefill.
func (t *Tree) ReviewCost() int {
	n := t.refillCost
	for _, u := range t.units.watched {
		n += 1 + len(u.parked)
	}
	return n
}

// UnitsToReview returns the units for which UnitChore may have something to do.
func (t *Tree) UnitsToReview() (ids []DirID) {
	x := &t.units.unitIndex
	for _, u := range x.watched {
		if u.isFresh {
			u.isFresh = false
			x.watch(x.kin(u)...)
			x.watch(u.rivals...)
		}
	}
	units := x.watched
	t.units.unreviewed, x.watched, x.visits = false, nil, x.visits+len(units)
	slices.SortFunc(units, byNumber)
	for _, u := range units {
		due := !u.isDropped && t.mayHaveChore(u)
		if due {
			ids = append(ids, u.top.id)
		}
		u.isWatched = due || !u.isDropped && t.mayGoWithKin(u)
		if u.isWatched {
			x.watched = append(x.watched, u)
		}
	}
	return ids
}

func (t *Tree) mayHaveChore(u *unitDir) bool {
	return len(u.parked) > 0 || u.hidden || u.older || u.needsSum || u.rivals != nil && (!u.compared || u.apart() || u.late) || t.awaitsClearing(u) ||
		len(t.spentBasis(u))+len(t.spentNotes(u)) > 0 || u.isAsUpgraded() && !u.ended || t.deletedAs(u) != nil || t.isRevivedApart(u)
}

// mayGoWithKin reports whether deletedAs may come to find something, though nothing changes in u's family.
func (t *Tree) mayGoWithKin(u *unitDir) bool {
	isSpare := func(note *Version) bool {
		s, _ := note.stamp()
		return s.Role == unit.Spare
	}
	return u.isUnchangedCopy() && slices.ContainsFunc(t.maySharePast(u), func(other *unitDir) bool {
		return other.ended && (other.seal.Deleted || slices.ContainsFunc(t.headsOf(FileID(other.top.id)), isSpare))
	})
}

// parking returns the units in which something is parked, in order.
func (x *unitIndex) parking() (units []*unitDir) {
	for _, u := range x.watched {
		if len(u.parked) > 0 && !u.isDropped {
			units = append(units, u)
		}
	}
	slices.SortFunc(units, byNumber)
	return units
}

// watch has the next review look at some units, and compare them with their rivals again.
func (x *unitIndex) watch(units ...*unitDir) {
	for _, u := range units {
		u.compared = false
		if !u.isWatched {
			u.isWatched, x.watched = true, append(x.watched, u)
		}
	}
}
