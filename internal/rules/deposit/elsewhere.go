package deposit

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/copies"
)

// Elsewhere returns what would be left without this device: what its peers have reported, and what
// they can collect. A peer that has not reported counts for nothing, and a difference only with its
// base. files has the versions that give a file its bytes.
//
// differences has the part of that content which needs such a base. Its holder may free that.
func (l *Listing) Elsewhere(peers []*copies.Report, files causal.Set) (all Goods, differences causal.Set) {
	var whole, bases, unnamed, own causal.Set
	for _, p := range peers {
		c := l.KeptFor(p.ID)
		all.Add(Goods{Headers: p.Headers, Content: p.Content})
		all.Add(c.Goods)
		whole, bases, unnamed = whole.Union(p.Content).Union(c.Complete), bases.Union(c.bases), unnamed.Union(c.unnamed)
		differences, own = differences.Union(c.differences), own.Union(c.own)
	}
	if len(differences) > 0 {
		differences = differences.Minus(whole).Minus(own).Minus(unnamed.Minus(files))
	}
	if !all.Content.Includes(bases) || !whole.Includes(unnamed.Intersect(files)) {
		all.Content = l.builtOn(whole, peers, files)
	}
	return all, differences.Intersect(all.Content)
}

// builtOn adds to some contents, which include the complete ones, all that the parcels can make of them.
func (l *Listing) builtOn(whole causal.Set, peers []*copies.Report, files causal.Set) causal.Set {
	differences := slices.DeleteFunc(slices.Clone(l.Of(Resting)), func(it *Item) bool {
		return !slices.ContainsFunc(peers, func(p *copies.Report) bool { return l.brings(claimant{p.ID, kept}, it) })
	})
	for before := 0; before != len(differences); {
		before = len(differences)
		differences = slices.DeleteFunc(differences, func(it *Item) bool {
			if bases := it.Label.Bases(); len(bases) == 0 { // A move has none, and 0.3.0 named none.
				whole.AddAll(it.Label.Whole.Minus(files))
			} else if whole.Includes(bases) {
				whole.AddAll(it.Label.Whole)
			} else {
				return false
			}
			return true
		})
	}
	return whole
}
