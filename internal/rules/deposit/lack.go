package deposit

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/folder"
)

// Goods are some envelopes, contents and checkpoints.
type Goods struct {
	Headers, Content causal.Set
	Checkpoints      []causal.ID
}

// Empty reports whether there are none.
func (g Goods) Empty() bool { return len(g.Headers)+len(g.Content)+len(g.Checkpoints) == 0 }

// Add adds more.
func (g *Goods) Add(more Goods) {
	g.Headers.AddAll(more.Headers)
	g.Content.AddAll(more.Content)
	g.Checkpoints = append(g.Checkpoints, without(more.Checkpoints, g.Checkpoints)...)
}

// Minus returns those that other does not have.
func (g Goods) Minus(other Goods) Goods {
	return Goods{g.Headers.Minus(other.Headers), g.Content.Minus(other.Content), without(g.Checkpoints, other.Checkpoints)}
}

func without(ids, others []causal.ID) []causal.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id causal.ID) bool { return slices.Contains(others, id) })
}

// Goods returns what a parcel brings.
func (l *Label) Goods() Goods {
	g := Goods{Headers: l.Dots, Content: l.Whole}
	if l.Checkpoint != (causal.ID{}) && !l.Proposal {
		g.Checkpoints = []causal.ID{l.Checkpoint}
	}
	return g
}

// A Stock is what a device could deposit.
type Stock struct {
	Goods
	// Bodies has the versions that are no stubs, and Thin those with fewer than two known copies.
	// Lone has those that were saved in a circle of one, and have not been synced since.
	Bodies, Thin, Lone causal.Set
	// Unshared has the headers and checkpoints that no member has reported.
	Unshared Goods
	// OnlyHere has the headers and contents that are not sure to be Elsewhere.
	OnlyHere Goods
	// Differences has those of these contents of which the depot has what has changed, unless a member has found that too little.
	Differences causal.Set
	// Scarce has the contents that no other member has reported, and Held all that are here, replaced or not.
	Scarce, Held causal.Set
	// Spent has the contents that have been seen in the depot, and are no longer there.
	Spent causal.Set
	// Awaited has those of the Scarce that a command has waited to see deposited.
	Awaited causal.Set
}

// Lacks returns the part of a stock that is to be deposited for the member, beside what waits for it.
func (m *Member) Lacks(report *copies.Report, s *Stock, waiting *Cover) Goods {
	has := m.Likely(report)
	g := s.Minus(Goods{has.Headers, has.Content, m.Checkpoints})
	if len(report.Headers) == 0 && !m.Filling { // It has yet to say that no member is going to fill it.
		g = g.Minus(Goods{Headers: m.Before, Checkpoints: g.Checkpoints})
	}
	// Neither a guess nor silence makes a save safe, so they must not keep one from being deposited.
	g.Add(s.Unshared)
	g.Content.AddAll(s.Thin.Minus(report.Content))
	if m.Limited { // It has chosen to do without the rest.
		g.Content = g.Content.Intersect(g.Headers.Union(s.Thin).Union(m.Content).Union(m.First))
	}
	g.Headers.AddAll(m.Envelopes.Intersect(s.Headers).Intersect(s.Bodies))
	if m.forgotten && !m.Filling { // The whole folder looks thin, and is not called safe meanwhile.
		g.Content = g.Content.Minus(m.Before.Minus(s.Lone).Minus(s.Awaited))
	} else if !m.CutShort {
		g.Content = g.Content.Minus(m.Before.Minus(s.Thin).Minus(m.Content).Minus(has.Headers))
	}
	enough := waiting.Minus(s.OnlyHere)
	enough.Content = enough.Content.Minus(m.Content.Minus(waiting.Complete))
	return g.Minus(enough)
}

// Oldest returns the first of some versions in the order of their admission, so that none comes before its past.
func Oldest(tree *folder.Tree, among causal.Set, most int) (versions []*folder.Version) {
	type cursor struct {
		next *folder.Version
		rest causal.Set
	}
	var chains []cursor
	push := func(rest causal.Set) {
		if len(rest) == 0 {
			return
		} else if v := tree.Get(rest.First()); v != nil {
			i, _ := slices.BinarySearchFunc(chains, v, func(c cursor, v *folder.Version) int { return cmp.Compare(v.Order, c.next.Order) })
			chains = slices.Insert(chains, i, cursor{v, rest.Minus(causal.SetOf(v.Dot))})
		}
	}
	for i := range among[:min(len(among), folder.StepRows)] {
		push(among[i : i+1])
	}
	for len(chains) > 0 && len(versions) < most {
		first := chains[len(chains)-1]
		versions, chains = append(versions, first.next), chains[:len(chains)-1]
		push(first.rest)
	}
	return versions
}

// fewVersions is the most that a chain of fresh saves has waiting. A longer one is an import or a flood.
const fewVersions = 64

// Fresh returns those of some versions that go ahead of the backlog.
func Fresh(among causal.Set) causal.Set {
	return slices.DeleteFunc(slices.Clone(among), func(p causal.Part) bool { return (causal.Set{p}).Len() > fewVersions })
}
