package inventory

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/parcel"
)

const (
	// A device with other members keeps what has changed within Recent, and no file over MaxFile unless it is pinned.
	Recent  = 30 * 24 * time.Hour
	MaxFile = 25_000_000

	// A parcel of a long queue lists up to so many files and bytes.
	batchFiles, batchBytes = 256, 4 << 20
)

// An Item is a file or a unit, which is kept whole or not at all.
type Item struct {
	Dots causal.Set
	Size int64
	// Saved and Modified are the latest times in its headers and its attributes.
	Saved, Modified int64
	Pinned, Unit    bool
}

// A Policy says what one series keeps.
type Policy struct {
	*Series
	Now   time.Time
	Alone bool
}

func (p Policy) isRecent(at int64) bool { return p.Now.Sub(time.Unix(0, at)) < Recent }

// IsBacklog reports whether an item is older than the series.
func (p Policy) IsBacklog(it Item) bool { return p.Parcels == 0 || it.Saved < p.Begun }

// IsSmall reports whether so many bytes may use the room that is reserved for such.
func (p Policy) IsSmall(bytes int64) bool { return bytes <= parcel.SmallKept(p.Quota) }

// IsSpare reports whether a parcel that lists so many bytes is to give way once its content is replaced. The first half of the
// quota never does, so that a thief cannot take it back, and nor do small files until it is Crowded. The bytes
// count even if another parcel has brought them, since this one would go on holding their room.
func (p Policy) IsSpare(bytes, room int64) bool {
	return p.Complete && !p.Open && (!p.IsSmall(bytes) && room-bytes < p.Quota/2 || p.Crowded(room))
}

// Crowded reports whether so little room is left that all content should be spare, and so go apart from names.
func (p Policy) Crowded(room int64) bool { return room < p.Quota/4 }

// Owed returns the bytes of replaced content to withdraw before this device needs their room. Only
// a parcel's author can do that, and it may be off when another member has something to add.
func (p Policy) Owed(room int64) int64 {
	if p.Alone {
		return 0
	}
	return p.Quota*3/8 - room
}

// Wants reports whether an item is to be kept if there is room.
func (p Policy) Wants(it Item) bool {
	return it.Pinned || p.Alone || p.isRecent(max(it.Saved, it.Modified))
}

// Admits reports whether an item is small enough for a series that keeps nothing else.
func (p Policy) Admits(it Item) bool {
	return it.Size <= p.Quota/2 && (it.Size <= MaxFile || it.Pinned || it.Unit || p.Alone)
}

// Choose returns the items to keep, the most valuable first. A series has half the quota for its backlog, and
// as much for each later lot. Some backlog comes late, from a member that was away, and that always has a little.
// For an item that does not fit, instead may return what has been kept of it so far.
func (p Policy) Choose(items []Item, instead func(Item) (Item, bool)) []Item {
	budgets := [2]int64{p.Quota / 2, max(p.Quota/2-p.Bytes, p.Quota/16)}
	return p.choose(items, func(it Item) *int64 { return &budgets[btoi(p.IsBacklog(it))] }, instead)
}

// ChooseAgain is Choose for items that others have crowded out. They get what a fresh series would have left beside so many current bytes.
func (p Policy) ChooseAgain(items []Item, current int64) []Item {
	budget := p.Quota/2 - current
	return p.choose(items, func(Item) *int64 { return &budget }, func(it Item) (Item, bool) { return it, false })
}

func (p Policy) choose(items []Item, budgetOf func(Item) *int64, instead func(Item) (Item, bool)) (chosen []Item) {
	tier := func(it Item) int {
		if it.Pinned {
			return 0
		}
		return 1 + 2*btoi(!p.isRecent(it.Modified)) + btoi(!p.IsSmall(it.Size))
	}
	slices.SortStableFunc(items, func(a, b Item) int { return cmp.Or(tier(a)-tier(b), cmp.Compare(b.Modified, a.Modified)) })
	for _, it := range items {
		if !p.Wants(it) {
			continue
		}
		budget := budgetOf(it)
		fits := it.Size <= *budget && p.Admits(it)
		if !fits {
			it, fits = instead(it)
		}
		if fits && it.Size <= *budget {
			chosen, *budget = append(chosen, it), *budget-it.Size
		}
	}
	return chosen
}

// Batch returns how many of a queue's first items go in one parcel. A few small files
// go in parcels that the reserve takes, and an import of them does not use that up.
func (p Policy) Batch(queue []Item) int {
	most := parcel.SmallKept(p.Quota)
	if len(queue) > batchFiles {
		most = batchBytes
	}
	n, bytes := 1, queue[0].Size
	for ; n < min(len(queue), batchFiles) && p.IsSmall(queue[0].Size) && p.IsSmall(queue[n].Size) && bytes+queue[n].Size <= most; n++ {
		bytes += queue[n].Size
	}
	return n
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}
