package folder

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// A contest is the move of a directory, and the deletions of it that were made without knowing of that.
type contest struct {
	winner    *Version
	deletions []*Version
	// deleters has their authors, and lastDeletion the Order of the last.
	deleters     map[circle.DeviceID]bool
	lastDeletion uint64
	// deletion is the one that is being taken back.
	deletion *Version
}

// contestOf returns a directory's latest, whose winner is nil if there is none. If a deletion has lost to several
// devices' moves, that is this device's or else the last.
func (t *Tree) contestOf(d *dir) (latest contest) {
	all := slices.Concat(t.pastOf(object{d.id, true}), d.heads)
	if !slices.ContainsFunc(all, func(v *Version) bool { return t.deletionsOf(v) != nil }) {
		return contest{}
	}
	moves := slices.DeleteFunc(slices.Clone(all), func(v *Version) bool { return v.Intent.Cause != causal.ByUser || !t.isMove(v) })
	slices.SortFunc(moves, func(a, b *Version) int {
		return cmp.Or(btoi(b.Author == t.hooks.Self)-btoi(a.Author == t.hooks.Self), cmp.Compare(b.Order, a.Order))
	})
	met := map[circle.DeviceID]bool{}
	for _, move := range moves {
		if met[move.Author] {
			continue
		}
		met[move.Author] = true
		c := t.contestWith(move, all)
		if c.lastDeletion > latest.lastDeletion || c.lastDeletion == latest.lastDeletion && t.movesARefill(latest.winner, move) {
			latest = c
		}
	}
	return latest
}

// movesARefill reports whether another device's later move is of the directory as it was refilled after an earlier one.
// The deletion then lost to that one.
func (t *Tree) movesARefill(later, earlier *Version) bool {
	if later == nil || later.Author == t.hooks.Self {
		return false
	}
	for v := range t.Each(t.Ancestors(causal.SetOf(later.Dot))) {
		if v.Intent.Cause == causal.ByRestore && t.Ancestors(causal.SetOf(v.Dot)).Has(earlier.Dot) {
			return true
		}
	}
	return false
}

// contestWith is given all the versions of a directory.
func (t *Tree) contestWith(move *Version, all []*Version) contest {
	c := contest{winner: move, deleters: map[circle.DeviceID]bool{}}
	moved := t.lineOf(move)
	for _, v := range all {
		// Only a common version tells that the deletion is of what was moved. A restored directory has none.
		line := t.lineOf(v)
		if line.Has(move.Dot) || len(line.Intersect(moved)) == 0 {
			continue
		}
		for _, by := range t.deletionsOf(v) {
			knewOfMove := slices.ContainsFunc(by.Replaces, func(ref causal.Ref) bool { return ref.Dot == move.Dot })
			moverKnew := t.wroteHere(move) && by.Order < move.Order
			if !knewOfMove && !moverKnew && by.Author != move.Author {
				c.deletions = append(c.deletions, by)
				c.deleters[by.Author], c.lastDeletion = true, max(c.lastDeletion, by.Order)
			}
		}
	}
	slices.SortStableFunc(c.deletions, func(a, b *Version) int {
		return btoi(b.Author == t.hooks.Self) - btoi(a.Author == t.hooks.Self)
	})
	return c
}

// lineOf returns v and all that it is known to come from, forgotten or not.
func (t *records) lineOf(v *Version) causal.Set {
	line := t.Ancestors(causal.SetOf(v.Dot)).Union(causal.SetOf(v.Dot))
	for old := range t.Each(slices.Clone(line)) {
		for _, ref := range old.Replaces {
			line.Add(ref.Dot)
		}
	}
	return line
}

// wroteHere reports whether v's Order tells what its author had. It does not if v has come back from a peer.
func (t *records) wroteHere(v *Version) bool {
	return v.Author == t.hooks.Self && (t.hooks.Returned == nil || !t.hooks.Returned(v.Dot))
}

func (t *Tree) isMove(v *Version) bool {
	return v.Role == Edit && v.carried() == nil && slices.ContainsFunc(v.Replaces, func(ref causal.Ref) bool {
		old := t.Named(ref)
		return old != nil && old.Kind == Dir && old.link() != v.link()
	})
}

// deletionsOf returns those of a directory's version: a user's, by hand or by a restore, and the ends of units that it was in.
func (t *Tree) deletionsOf(v *Version) (deletions []*Version) {
	for _, by := range t.replacers(v) {
		byUser := (by.Strike || by.IsNote()) && by.Intent.Op != 0 && (by.Intent.Cause == causal.ByUser || by.Intent.Cause == causal.ByRestore)
		if byUser || by.endsUnit() && by.Parent != v.Dir {
			deletions = append(deletions, by)
		}
	}
	return deletions
}

func (t *Tree) replacers(v *Version) []*Version {
	return slices.Collect(t.Each(causal.SetOf(append(slices.Clip(v.alsoBy), v.by.Dot)...)))
}

// restoresOf returns the versions by which refills, restores and undos have brought a directory back.
func (t *Tree) restoresOf(d *dir) (restores []*Version) {
	past := slices.DeleteFunc(t.pastOf(object{d.id, true}), func(v *Version) bool { // It may have been deleted since.
		return v.Intent.Cause != causal.ByRestore
	})
	for v := range t.Each(t.Ancestors(dotsOf(d.heads)).Union(dotsOf(d.heads)).Union(dotsOf(past))) {
		if v.Intent.Cause != causal.ByUser {
			restores = append(restores, v)
		}
	}
	return restores
}

func (t *Tree) isOwnRestore(v *Version) bool {
	return v.Author == t.hooks.Self && v.Intent.Cause == causal.ByRestore
}
