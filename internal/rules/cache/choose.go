package cache

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/causal"
)

// An Item is some content that the cache holds and need not.
type Item struct {
	// Dots has the versions with that content, and First is one of them.
	Dots  causal.Set
	First causal.Dot
	Size  int64
	// Age is the least Recency.Age of those versions.
	Age   int
	MTime int64
	// History says that all of them are past.
	History bool
	// Partial says that it is the pieces of a file that a reader has fetched.
	Partial bool
}

// Sort puts the items most worth keeping first.
func Sort(items []*Item) {
	class := func(it *Item) int {
		if it.History {
			return 1
		}
		return 0
	}
	slices.SortFunc(items, func(a, b *Item) int {
		return cmp.Or(cmp.Compare(class(a), class(b)), cmp.Compare(a.Age, b.Age), cmp.Compare(b.MTime, a.MTime), b.First.Compare(a.First))
	})
}

// Split says which sorted items a cache keeps. One that is over its size goes down to
// seven eighths of it, so that the next survey is paid for by the eighth that has to
// arrive first. The choice ignores what can be dropped just now: a member that is off
// must not cost the day's work its place.
func Split(items []*Item, cacheSize int64) (kept, excess []*Item) {
	var total int64
	for _, it := range items {
		total += it.Size
	}
	if total <= cacheSize {
		return items, nil
	}
	whole := cacheSize / 8 * 7
	room, crowded := whole, false
	for _, it := range items {
		switch {
		case it.Size > whole, it.Partial && it.Size > cacheSize/2: // One long film must not push out all else.
			excess = append(excess, it)
		case it.Size > room, it.History && crowded:
			excess, crowded = append(excess, it), true
		default:
			kept, room = append(kept, it), room-it.Size
		}
	}
	return kept, excess
}

// Squeeze moves more items into the excess, the least worth keeping first, until those
// in it that can go would free so many bytes.
func Squeeze(kept, excess []*Item, bytes int64, canGo func(*Item) bool) (_, _ []*Item) {
	for _, it := range excess {
		if canGo(it) {
			bytes -= it.Size
		}
	}
	for i := len(kept) - 1; i >= 0 && bytes > 0; i-- {
		if canGo(kept[i]) {
			bytes -= kept[i].Size
			excess, kept[i] = append(excess, kept[i]), nil
		}
	}
	return slices.DeleteFunc(kept, func(it *Item) bool { return it == nil }), excess
}
