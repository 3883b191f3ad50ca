package replica

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/format2"
)

// convertIndex gives package firm the state that an index of format 2 amounts to.
func convertIndex(a *archive, unproven causal.Set) {
	r, tree := a.r, a.tree
	c := format2.Convert(tree, &a.log, &r.book, unproven)
	pending, spared, givenUp := c.Pending, c.Spared, c.GivenUp
	versions := slices.SortedFunc(tree.Each(pending), func(a, b *folder.Version) int { return cmp.Compare(a.Order, b.Order) })
	for _, v := range versions {
		f := a.facts(v, a.firm.Pending())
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
	a.markFirm(Format2, tree.Files.Union(spared).Minus(pending))
	a.advanceAll()
}

// believeOldFlags is called after a replay with the versions that a peer had called synced
// in format 2. A rewrite there flagged all that was past, even what had been given up.
func believeOldFlags(a *archive, flagged causal.Set) {
	if flagged = flagged.Intersect(a.firm.Pending()); len(flagged) > 0 {
		a.markFirm(Format2, flagged.Minus(a.tree.Ancestors(a.tree.Waivers)))
	}
}
