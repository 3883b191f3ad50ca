//go:build !race

package standby

import (
	"math/bits"
	"slices"
)

// A set has versions by their number. Each version brings one chunk, which has the same number.
type set uint64

func one(n int) set          { return 1 << n }
func (s set) has(n int) bool { return s&one(n) != 0 }

func (s set) each(yield func(int) bool) {
	for ; s != 0 && yield(bits.TrailingZeros64(uint64(s))); s &= s - 1 {
	}
}

// Sizes are in thousandths of the inventories' quota. A file over large is never kept.
const (
	quota        = 1000
	small, large = 1, 125
	huge         = 400
	day          = 1000 // steps
)

// A version with no chunks is a deletion. One with several is an edit, or a unit's state that shares files with the one before.
type version struct {
	file, size       int
	chunks, replaces set
	thiefs           bool
}

// holdings are what a device has, or what an inventory gives.
type holdings struct{ headers, firm, chunks set }

func (h *holdings) add(more holdings) {
	h.headers, h.firm, h.chunks = h.headers|more.headers, h.firm|more.firm, h.chunks|more.chunks
}

type device struct {
	name string
	holdings
	backup holdings
	// believed has the marks that it does not pass on.
	believed set
	// filled says that it lists the folder.
	filled bool
	// These are times, or zero.
	stolen, removed int
	// promises has what it has told its user that a rescue would give, oldest first.
	promises []addition
}

// inventoryWorld is a circle's devices, and one depot.
type inventoryWorld struct {
	story
	now      int
	versions []version
	devices  []*device
	depot    []*inventory
	// lastFilled is when a member that lists the folder was last on.
	lastFilled int
	// misled says that the user has once given too late a time.
	misled bool
	// crowded says that newer files have taken a kept one's place in a device's half of the quota.
	crowded bool
}

func (w *inventoryWorld) members() []*device {
	return those(w.devices, func(d *device) bool { return d.removed == 0 })
}

func (w *inventoryWorld) inHand() []*device {
	return those(w.members(), func(d *device) bool { return d.stolen == 0 })
}

func (w *inventoryWorld) sizeOf(chunks set) (size int) {
	for c := range chunks.each {
		size += w.versions[c].size
	}
	return size
}

// whole returns the versions that can be opened from some holdings.
func (w *inventoryWorld) whole(h holdings) (s set) {
	for v := range h.headers.each {
		if w.versions[v].chunks&^h.chunks == 0 {
			s |= one(v)
		}
	}
	return s
}

// shown returns the versions that have taken effect.
func (w *inventoryWorld) shown(d *device) set {
	return w.whole(d.holdings) | d.headers&(d.firm|d.believed)
}

// replaced returns all that some versions replace.
func (w *inventoryWorld) replaced(by set) (s set) {
	for v := range by.each {
		s |= w.versions[v].replaces
	}
	return s
}

func (w *inventoryWorld) current(d *device) set { return w.shown(d) &^ w.replaced(w.shown(d)) }

// write replaces what a device shows of a file. An edit needs all of what it changes.
func (w *inventoryWorld) write(d *device, file, size int, edit bool) {
	n, v := len(w.versions), version{file: file, size: size, thiefs: d.stolen != 0}
	if n == 64 {
		return
	}
	for old := range w.current(d).each {
		if o := w.versions[old]; o.file == file {
			v.replaces |= one(old) | o.replaces
			if edit && size > 0 && v.chunks == 0 && w.whole(d.holdings).has(old) {
				v.chunks = o.chunks
			}
		}
	}
	if size > 0 {
		v.chunks |= one(n)
	}
	w.versions = append(w.versions, v)
	if d.add(holdings{headers: one(n), chunks: v.chunks}); len(w.members()) == 1 {
		d.firm |= one(n)
	}
}

func (w *inventoryWorld) meet(a, b *device) {
	a.add(b.holdings)
	a.firm |= w.whole(a.holdings)
	b.holdings = a.holdings
	a.filled = a.filled || b.filled
	b.filled = a.filled
}

func (w *inventoryWorld) stolenMember() bool {
	return slices.ContainsFunc(w.members(), func(d *device) bool { return d.stolen != 0 })
}
