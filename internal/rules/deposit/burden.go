package deposit

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// A Burden keeps the sum of the large saves that wait for the depot. The zero Burden is empty.
type Burden struct {
	// Dots has those saves, and Drafts the ones that are not to be sealed for now.
	Dots, Drafts causal.Set
	sizes        map[causal.Dot]int64
	// counted has those whose sizes are in sum.
	counted causal.Set
	sum     int64
}

// Add enters a save with the room that it needs, or corrects that.
func (b *Burden) Add(d causal.Dot, size int64) {
	if b.sizes == nil {
		b.sizes = map[causal.Dot]int64{}
	}
	b.sum += size - b.sizes[d]
	b.sizes[d] = size
	b.Dots.Add(d)
	b.counted.Add(d)
}

// Keep forgets the saves that no longer wait. Those that have been replaced stay, but need no room.
func (b *Burden) Keep(waiting, replaced causal.Set) {
	b.Dots, b.Drafts = b.Dots.Intersect(waiting), b.Drafts.Intersect(waiting)
	gone := b.counted.Minus(b.Dots.Minus(replaced))
	for d := range gone.All() {
		b.sum -= b.sizes[d]
		delete(b.sizes, d)
	}
	b.counted.RemoveAll(gone)
}

// Slow returns the saves that will not be deposited soon, given the room and those that go in parts.
// The replaced ones wait for their successors, and so are slow whenever any is.
func (b *Burden) Slow(room int64, inParts causal.Set) causal.Set {
	if b.sum > room {
		return slices.Clone(b.Dots)
	} else if slow := b.Drafts.Union(inParts).Intersect(b.counted); len(slow) > 0 {
		return slow.Union(b.Dots.Minus(b.counted))
	}
	return nil
}
