package deposit

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/copies"
)

// Elsewhere returns what would be left without this device: what its peers have reported, and what
// they can collect. A peer that has not reported counts for nothing, and a difference only with its
// base. files has the versions that give a file its bytes, and void the parcels whose bases may be gone.
func (l *Listing) Elsewhere(peers []*copies.Report, files causal.Set, void []*Item) (all Goods) {
	var whole, bases, unnamed causal.Set
	for _, p := range peers {
		c := l.KeptFor(p.ID)
		all.Add(Goods{Headers: p.Headers, Content: p.Content})
		all.Add(c.Goods)
		whole, bases, unnamed = whole.Union(p.Content).Union(c.Complete), bases.Union(c.bases), unnamed.Union(c.unnamed)
	}
	if len(void) == 0 && all.Content.Includes(bases) && whole.Includes(unnamed.Intersect(files)) {
		return all
	}
	isVoid := make(map[*Item]bool, len(void))
	for _, it := range void {
		isVoid[it] = true
	}
	differences := slices.DeleteFunc(slices.Clone(l.items), func(it *Item) bool {
		return isVoid[it] || !slices.ContainsFunc(peers, func(p *copies.Report) bool { return l.brings(claimant{p.ID, kept}, it) })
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
	all.Content = whole
	return all
}

func (l *Listing) noteDifference(it *Item) {
	if it.Label != nil && it.Depositor == l.self && len(it.Label.Bases()) > 0 {
		l.differences = append(l.differences, it)
	}
}

// Differences returns this device's parcels that rest on bases. The caller must not change the list.
func (l *Listing) Differences() []*Item {
	l.differences = withoutGone(l.differences)
	return l.differences
}

// Unlisted reports whether the depot has taken the parcel, and may yet list others that it took before.
func (it *Item) Unlisted() bool { return it.unlisted }
