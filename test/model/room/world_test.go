//go:build !race

package room

import (
	"math/bits"
	"slices"
)

const (
	laptop = iota // The one that may be stolen.
	desktop
	home
	newcomer
	spare
	devices

	nobody = -1
)

var names = [devices]string{"laptop", "desktop", "home", "newcomer", "spare"}

// Times are in minutes.
const (
	hour      = 60
	day       = 24 * hour
	retention = 30 * day
)

// Sizes are in units, of which a header takes one.
const (
	quota     = 32_000
	partSize  = quota / 16
	smallSize = 20
	// batch is the most headers in a parcel.
	batch = 256
)

// A mutant names one broken rule. The empty one breaks none.
type mutant string

// A group is some devices.
type group uint8

func one(d int) group          { return 1 << d }
func (g group) has(d int) bool { return g&one(d) != 0 }
func (g group) count() int     { return bits.OnesCount8(uint8(g)) }

func (g group) each(yield func(int) bool) {
	for d := range devices {
		if g.has(d) && !yield(d) {
			return
		}
	}
}

// An item is a header, or a piece of content: a run of chunks that is at most a part.
type item = int

// A set has items.
type set []uint64

func (s set) has(i item) bool { return i/64 < len(s) && s[i/64]&(1<<(i%64)) != 0 }

func (s set) covers(items []item) bool { return !slices.ContainsFunc(items, s.lacks) }
func (s set) lacks(i item) bool        { return !s.has(i) }

func (s *set) add(items ...item) {
	for _, i := range items {
		for i/64 >= len(*s) {
			*s = append(*s, 0)
		}
		(*s)[i/64] |= 1 << (i % 64)
	}
}

func only[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(x T) bool { return !keep(x) })
}

// A version is a save, or with no pieces a deletion.
type version struct {
	header   item
	pieces   []item
	size     int
	file     int
	author   int
	replaces *version
	follows  []*version
}

func (v *version) small() bool   { return v.size <= smallSize }
func (v *version) items() []item { return append([]item{v.header}, v.pieces...) }

// A disk is what a device has, and a note is a copy of that.
type disk struct {
	items set
	whole set // The items of the versions that it gives to readers.
}

func (d disk) clone() disk { return disk{slices.Clone(d.items), slices.Clone(d.whole)} }

type device struct {
	disk
	backup disk
	// seen has what it has known to be in the depot.
	seen set
	// unsynced has its program's changes that no other member has reported, the oldest first.
	unsynced []*version
}

type world struct {
	mutant mutant
	// scale multiplies the quota, and mergeAt is how many parcels are worth merging.
	scale, mergeAt int

	now      int
	live     group
	on       int
	stolen   bool
	devices  [devices]device
	versions []*version
	sizes    []int // By item.

	// The hub.
	parcels []*parcel
	notes   [devices]disk
	called  [devices]int
	drops   int

	// What really happened, which no party reads.
	hadBy     []group // By item: who has had it, or has said so.
	promised  []*version
	sent      int
	saved     int
	disturbed bool // There has been a fault, a join or a call from the spare.
	crowded   bool // Some member's own room has been full.
	failure   string
}

func newWorld(m mutant, members group) *world {
	w := &world{mutant: m, scale: 1, mergeAt: 4, now: hour, live: members, on: nobody}
	for d := range members.each {
		w.called[d] = spare - d
	}
	return w
}

func (w *world) broken(m mutant) bool { return w.mutant == m }

func (w *world) fail(why string) {
	if w.failure == "" {
		w.failure = why
	}
}

func (w *world) newItem(size int) item {
	w.sizes, w.hadBy = append(w.sizes, size), append(w.hadBy, 0)
	return len(w.sizes) - 1
}

func (w *world) newPieces(size int) (pieces []item) {
	for w.saved += size; size > 0; size -= partSize {
		pieces = append(pieces, w.newItem(min(size, partSize)))
	}
	return pieces
}

func (w *world) sizeOf(items []item) (size int) {
	for _, i := range items {
		size += w.sizes[i]
	}
	return size
}

func (w *world) store(d int, items ...item) {
	w.devices[d].items.add(items...)
	for _, i := range items {
		w.hadBy[i] |= one(d)
	}
}
