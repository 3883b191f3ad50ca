package folder

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/unit"
)

// A change to a unit that comes after the undo which was meant for it has been made apart from that undo.
// It is parked at first, and can be taken back only once it has been copied to a side of its own.

// ParkedFrom returns a device's changes to units that have yet to show in any directory.
func (t *Tree) ParkedFrom(author circle.DeviceID) (dots causal.Set) {
	for _, u := range t.units.all {
		for _, p := range u.parked {
			shows := func(other *unitDir) bool { return !other.unfinished && other.tip.Line.Proves(p.stamp.Line) }
			if p.stamp.Role == unit.Change && !slices.ContainsFunc(t.units.all, shows) {
				dots.AddAll(WrittenBy(t, p.entering.Intersect(t.Shown.Union(t.Past)), func(id circle.DeviceID) bool { return id == author }))
			}
		}
	}
	return dots
}

// WaitingCopies returns the versions that found a copy of a unit, and have yet to take effect.
// Any member may have made one of a side that an undo is to take back.
func (t *Tree) WaitingCopies() (dots causal.Set) {
	for v := range t.Each(t.Waiting) {
		if v.foundsCopy() {
			dots.Add(v.Dot)
		}
	}
	return dots
}

// cameLate reports whether a rival of x is what an undo has made of the same unit. To
// delete x then needs no approval: had it come sooner, that undo would have replaced it.
func (u *undo) cameLate(x *unitUndo, rivals []*unitDir) bool {
	return x.lastDeed() == badDeed && slices.ContainsFunc(rivals, func(r *unitDir) bool {
		return r.family() == x.family() && u.lastDeedIn(r) == undoDeed
	})
}

func (u *undo) lastDeedIn(in *unitDir) deedKind {
	x := u.ledTo(in, u.families[in.family()])
	return x.lastDeed()
}
