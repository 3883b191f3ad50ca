package replica

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// Format 2 had no firm marks. A header there replaced its victims at once, unless they
// were here, and a save that no member had was given up by a strike. Its segments need
// no change, and its index is converted in place, so history keeps its times.

// convertIndex gives package firm the state that an index of format 2 amounts to. unproven
// has the versions whose content that had never seen here, nor on two members.
func convertIndex(a *archive, unproven causal.Set) {
	r, tree := a.r, a.tree
	tree.Waivers = nil
	var givenUp causal.Set
	for v := range tree.Each(tree.Strikes.Minus(a.log.Dead())) {
		if v.GivesUp {
			tree.Waivers.Add(v.Dot)
			givenUp.AddAll(a.named(v))
		}
	}
	unsynced := func(among causal.Set) causal.Set {
		none, one := r.book.Count(among)
		if len(r.book.Peers) == 0 {
			return none
		}
		// What another device wrote and this one holds has been on both.
		return none.Union(one.Minus(a.writtenBy(one.Intersect(r.book.Content), func(id circle.DeviceID) bool { return id != r.self })))
	}
	own := a.own(unsynced(tree.Files).Intersect(r.book.Content))
	vouched := a.log.Covered().Minus(a.log.Pending())
	pending, spared := unsettled(tree, tree.Waiting.Union(unproven).Union(own).Minus(vouched), givenUp.Minus(vouched), a.log.Dead(),
		func(d causal.Dot) bool { return !vouched.Has(d) && len(unsynced(causal.SetOf(d))) > 0 })

	versions := slices.SortedFunc(tree.Each(pending), func(a, b *folder.Version) int { return cmp.Compare(a.Order, b.Order) })
	for _, v := range versions {
		f := a.facts(v)
		for _, ref := range v.Replaces {
			if spared.Has(ref.Dot) && !slices.Contains(f.Replaces, ref.Dot) {
				f.Replaces = append(f.Replaces, ref.Dot)
			}
		}
		f.Here = r.book.Content.Has(v.Dot)
		if a.firm.Add(f); !tree.Waiting.Has(v.Dot) {
			a.firm.Force(v.Dot)
		}
	}
	a.firm.Waive(givenUp)
	a.recede(a.firm.Lose(pending.Intersect(givenUp).Union(pending.Minus(r.book.Content))))
	for d := range pending.Intersect(r.book.Content).All() {
		a.firm.Here(d)
	}
	a.noteFirm(tree.Files.Union(spared).Minus(pending))
	a.advanceAll()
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

// believeOldFlags is called after a replay with the versions that a peer had called synced
// in format 2. A rewrite there flagged all that was past, even what had been given up.
func believeOldFlags(a *archive, flagged causal.Set) {
	if flagged = flagged.Intersect(a.firm.Pending()); len(flagged) > 0 {
		a.firm.Synced(flagged.Minus(a.tree.Ancestors(a.tree.Waivers)))
	}
}
