// Package withhold knows which of a device's own versions may not leave it yet, and what its report
// says meanwhile. It does no I/O, and reads no clock.
//
// A peer can take a header only after all that it names, and after the earlier ones of its chain. So
// whatever rests on a withheld version is withheld too, and each batch writes on chains of its own.
package withhold

import (
	"maps"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/order"
)

// A Batch names some versions that wait for one thing. Zero is none.
type Batch uint64

// Apart is the batch that waits until the device has learnt a peer's rules. Any other may rest on it.
const Apart Batch = 1

type batch struct {
	dots causal.Set
	// follows has the versions outside it that its own rest on.
	follows  causal.Set
	programs map[order.Program]bool
}

// A Gate has the withheld versions. The zero Gate has none. It is not safe for concurrent use.
type Gate struct {
	dots    causal.Set
	batches map[Batch]*batch
}

// Dots returns them all. The caller must not change the set.
func (g *Gate) Dots() causal.Set { return g.dots }

// Has reports whether a batch has any version.
func (g *Gate) Has(id Batch) bool { return g.batches[id] != nil }

// Batches returns those that have, oldest first.
func (g *Gate) Batches() []Batch { return slices.Sorted(maps.Keys(g.batches)) }

// BatchFor returns the batch for a version that rests on some others, or zero if none is withheld.
func (g *Gate) BatchFor(past causal.Set) (id Batch) {
	for other, b := range g.batches {
		if other > id && len(past.Intersect(b.dots)) > 0 {
			id = other
		}
	}
	return id
}

// Add withholds some versions that a program has made, and that rest on past.
func (g *Gate) Add(id Batch, by order.Program, dots, past causal.Set) {
	if len(dots) == 0 {
		return
	}
	b := g.batches[id]
	if b == nil {
		if g.batches == nil {
			g.batches = map[Batch]*batch{}
		}
		b = &batch{programs: map[order.Program]bool{}}
		g.batches[id] = b
	}
	g.dots.AddAll(dots)
	b.dots.AddAll(dots)
	b.follows.AddAll(past.Minus(b.dots))
	if by != 0 && id != Apart {
		b.programs[by] = true
	}
}

// Overtake returns what a program's change is to follow, if it passes the batches that passes
// names. It passes none that has a change by the same program.
func (g *Gate) Overtake(by order.Program, follows, pending causal.Set, passes func(Batch) bool) causal.Set {
	var passed causal.Set
	for _, id := range slices.Backward(g.Batches()) {
		if b := g.batches[id]; len(follows.Intersect(b.dots)) > 0 && !b.programs[by] && passes(id) {
			passed = passed.Union(b.dots)
			follows = follows.Union(b.follows.Intersect(pending)).Minus(passed)
		}
	}
	return follows
}

// Due returns the versions of the batches that are not busy, and rest on none that is. It leaves out Apart.
func (g *Gate) Due(busy func(Batch) bool) (dots causal.Set) {
	var stuck causal.Set
	free := slices.DeleteFunc(g.Batches(), func(id Batch) bool { return id == Apart })
	for before := -1; before != len(free); {
		before = len(free)
		free = slices.DeleteFunc(free, func(id Batch) bool {
			b := g.batches[id]
			waits := busy(id) || len(b.follows.Intersect(stuck)) > 0
			if waits {
				stuck = stuck.Union(b.dots)
			}
			return waits
		})
	}
	for _, id := range free {
		dots.AddAll(g.Of(id))
	}
	return dots
}

// Of returns a copy of a batch's versions.
func (g *Gate) Of(id Batch) causal.Set {
	if b := g.batches[id]; b != nil {
		return slices.Clone(b.dots)
	}
	return nil
}

// Remove stops withholding some versions, and returns those that were.
func (g *Gate) Remove(dots causal.Set) causal.Set {
	dots = slices.Clone(dots.Intersect(g.dots))
	g.dots.RemoveAll(dots)
	maps.DeleteFunc(g.batches, func(_ Batch, b *batch) bool {
		b.dots.RemoveAll(dots)
		return len(b.dots) == 0
	})
	return dots
}

// Conceal returns a device's book without the withheld versions. tipAt returns the tip that a
// chain would have if it ended at a dot.
func (g *Gate) Conceal(book copies.Book, tipAt func(causal.Dot) causal.Tip) *copies.Book {
	book.Frontier = slices.Clone(book.Frontier)
	for i := range g.dots {
		first := g.dots[i : i+1].First()
		if tip := book.Frontier.Tip(first.Chain); tip.Seq >= first.Seq {
			cut := tipAt(causal.Dot{Chain: first.Chain, Seq: first.Seq - 1})
			cut.Closed = tip.Closed
			book.Frontier.Put(cut)
		}
	}
	book.Content = book.Content.Minus(g.dots)
	book.Blocked = book.Blocked.Minus(g.dots)
	book.Firm = book.Firm.Minus(g.dots)
	return &book
}
