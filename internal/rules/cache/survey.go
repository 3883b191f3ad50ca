package cache

import (
	"iter"
	"maps"

	"lockbox/internal/rules/causal"
)

// A Copy is a version whose content is here.
type Copy struct {
	Dot causal.Dot
	// Content is equal for the versions that share their chunks.
	Content     [32]byte
	Size, MTime int64
}

// A Survey counts a cache afresh, and decides what is in excess. It shares nothing with its
// Ledger, so Weigh can run while that is in use.
type Survey struct {
	spare, past, coming causal.Set
	recency             *Recency
	partial             map[causal.Dot]int64

	comingBytes  int64
	kept, excess []*Item
}

// Survey begins one. past has those of the spare versions that are past, and fetching the
// versions that are on their way.
func (l *Ledger) Survey(spare, past, fetching causal.Set, recency *Recency) *Survey {
	return &Survey{spare: spare, past: past, coming: l.counted.Intersect(fetching), recency: recency.Clone(), partial: maps.Clone(l.partial)}
}

// Weigh finds what the cache's size has no place for. copies describes those of some
// versions that have content.
func (s *Survey) Weigh(cacheSize int64, copies func(causal.Set) iter.Seq[Copy]) {
	for c := range copies(s.coming) {
		s.comingBytes += c.Size
	}
	var items []*Item
	for d, size := range s.partial {
		items = append(items, &Item{First: d, Size: size, Age: s.recency.Age(d), Partial: true})
	}
	byContent := map[[32]byte]*Item{}
	for c := range copies(s.spare) {
		it, age := byContent[c.Content], s.recency.Age(c.Dot)
		if it == nil {
			it = &Item{First: c.Dot, Size: c.Size, Age: age, MTime: c.MTime, History: true}
			byContent[c.Content], items = it, append(items, it)
		}
		it.Dots.Add(c.Dot)
		it.Age, it.History = min(it.Age, age), it.History && s.past.Has(c.Dot)
	}
	Sort(items)
	s.kept, s.excess = Split(items, max(0, cacheSize-s.comingBytes))
}

// Conclude adds to a survey's excess enough of what is free to go to make up the disk's
// shortfall, and adopts the result. The expendable are the past versions that need no other
// copy. It reports whether parts that readers had fetched have lost their place.
func (l *Ledger) Conclude(s *Survey, room Limits, expendable causal.Set) (shed bool) {
	kept, excess, free := s.kept, s.excess, room.Free.Union(expendable)
	if room.Shortfall > 0 {
		kept, excess = Squeeze(kept, excess, room.Shortfall, func(it *Item) bool { return free.Includes(it.Dots) })
	}
	l.bytes, l.excess = s.comingBytes, nil
	for _, it := range excess {
		if l.excess.AddAll(it.Dots); it.Partial {
			delete(l.partial, it.First)
			shed = true
		}
	}
	for _, it := range kept {
		if !it.Partial {
			l.bytes += it.Size
		}
	}
	for _, size := range l.partial { // Readers may have gone on meanwhile.
		l.bytes += size
	}
	l.counted, l.expendable = s.spare.Union(s.coming).Minus(l.excess), expendable.Intersect(l.excess)
	l.guarded = s.past.Minus(expendable)
	return shed
}
