package deposit

import (
	"iter"
	"sort"

	"lockbox/internal/rules/causal"
)

// A union cannot give back what one parcel has added. So the sums of each block of parcels are kept, and when
// a parcel goes, the whole is worked out again from those, and from the parcels of its own block.

// blockSize is how many parcels came in one block. No sums are kept once it has fewer than minBlock.
const blockSize, minBlock = 128, 8

// sums are what has been worked out for a block since any of its parcels changed.
type sums struct {
	covers   map[claimant]*Cover
	contents causal.Set
}

func (it *Item) block() int { return it.order / blockSize }

// blocks yields the parcels of each, some of which may have gone, and their sums.
func (l *Listing) blocks() iter.Seq2[[]*Item, *sums] {
	return func(yield func([]*Item, *sums) bool) {
		for items := l.lists[every].items; len(items) > 0; {
			number := items[0].block()
			n := min(len(items), blockSize)
			if items[n-1].block() != number {
				n = sort.Search(n, func(i int) bool { return items[i].block() > number })
			}
			if !yield(items[:n], l.sumsOf(number, items[:n])) {
				return
			}
			items = items[n:]
		}
	}
}

func (l *Listing) sumsOf(number int, items []*Item) *sums {
	l.visits++
	s := l.sums[number]
	if s != nil {
		return s
	}
	s = &sums{covers: map[claimant]*Cover{}}
	l.visits += len(items)
	for _, it := range items {
		s.contents.AddAll(it.contents())
	}
	if len(items) >= minBlock {
		l.sums[number] = s
	}
	return s
}

// sumCover works out a member's Cover afresh.
func (l *Listing) sumCover(who claimant) *Cover {
	whole := new(Cover)
	for items, s := range l.blocks() {
		if s.covers[who] == nil {
			s.covers[who] = new(Cover)
			l.visits += len(items)
			for _, it := range items {
				l.add(s.covers[who], who, it)
			}
		}
		whole.join(s.covers[who])
	}
	return whole
}

func (c *Cover) join(more *Cover) {
	c.Add(more.Goods)
	c.Complete.AddAll(more.Complete)
	c.bases.AddAll(more.bases)
	c.unnamed.AddAll(more.unnamed)
	c.differences.AddAll(more.differences)
	c.own.AddAll(more.own)
}

// Holding returns the parcels whose labels name any of some contents as Whole, the oldest first.
func (l *Listing) Holding(dots causal.Set) (found []*Item) {
	if len(l.Contents().Intersect(dots)) == 0 {
		return nil
	}
	for items, s := range l.blocks() {
		if len(s.contents.Intersect(dots)) == 0 {
			continue
		}
		l.visits += len(items)
		for _, it := range items {
			if it.Label != nil && !it.Gone && len(it.Label.Whole.Intersect(dots)) > 0 {
				found = append(found, it)
			}
		}
	}
	return found
}
