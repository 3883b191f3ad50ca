// Package format2 says what an index of format 2 amounts to today.
//
// Format 2 had no firm marks. A header there replaced its victims at once, unless they
// were here, and a save that no member had was given up by a strike. Its segments need
// no change, and its index is converted in place, so history keeps its times.
package format2

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/folder"
)

// A Conversion is what format 2 did not record.
type Conversion struct {
	// GivenUp has the versions that waivers name.
	GivenUp causal.Set
	// Pending has those that are not known to be synced, and Spared those that only they replace.
	Pending, Spared causal.Set
}

// Convert also sets the tree's Waivers. unproven has the versions whose content format 2 had
// never seen here, nor on two members.
func Convert(tree *folder.Tree, log *causal.Log, book *copies.Book, unproven causal.Set) (c Conversion) {
	tree.Waivers = nil
	for v := range tree.Each(tree.Strikes.Minus(log.Dead())) {
		if v.GivesUp {
			tree.Waivers.Add(v.Dot)
			c.GivenUp.AddAll(folder.Victims(tree, v))
		}
	}
	own := func(among causal.Set) causal.Set {
		return folder.WrittenBy(tree, among, func(id circle.DeviceID) bool { return id == book.Self })
	}
	unsynced := func(among causal.Set) causal.Set {
		none, one := book.Count(among)
		if len(book.Peers) == 0 {
			return none
		}
		// What another device wrote and this one holds has been on both.
		return none.Union(one.Minus(folder.WrittenBy(tree, one.Intersect(book.Content), func(id circle.DeviceID) bool { return id != book.Self })))
	}
	vouched := log.Covered().Minus(log.Pending())
	pending := tree.Waiting.Union(unproven).Union(own(unsynced(tree.Files).Intersect(book.Content))).Minus(vouched)
	c.Pending, c.Spared = unsettled(tree, pending, c.GivenUp.Minus(vouched), log.Dead(),
		func(d causal.Dot) bool { return !vouched.Has(d) && len(unsynced(causal.SetOf(d))) > 0 })
	return c
}

// unsettled returns the versions that are pending, and those that only they replace. It
// starts from some that are pending, and some that have been given up.
func unsettled(tree *folder.Tree, pending, givenUp, forgotten causal.Set, doubtful func(causal.Dot) bool) (_, spared causal.Set) {
	inVain := func(d causal.Dot) bool { return pending.Has(d) || tree.Waivers.Has(d) }
	for work := slices.Collect(tree.Each(pending.Union(tree.Waivers))); len(work) > 0; work = work[1:] {
		for _, ref := range work[0].Replaces {
			old := tree.Named(ref)
			if old == nil || old.Strike || forgotten.Has(ref.Dot) || spared.Has(ref.Dot) || !inVain(old.ReplacedBy()) ||
				slices.ContainsFunc(old.AlsoReplacedBy(), func(by causal.Dot) bool { return !inVain(by) }) {
				continue
			}
			if spared.Add(ref.Dot); givenUp.Has(ref.Dot) || old.Kind == folder.Stub || old.Role == folder.Edit && old.Content.Stored() && doubtful(ref.Dot) {
				pending.Add(ref.Dot)
				work = append(work, old)
			}
		}
	}
	return pending, spared
}
