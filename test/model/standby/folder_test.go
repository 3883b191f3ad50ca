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
	unit         = 2    // the file that stands for a unit, each of whose changes rests on the state before
)

// A version with no chunks is a deletion. One with several is an edit, or a unit's state that shares files with the one before.
type version struct {
	file, size       int
	chunks, replaces set
	thiefs           bool
}

// holdings are what a device has, or what an inventory gives.
type holdings struct {
	headers, firm, chunks set
	checkpoint
}

func (h *holdings) add(more holdings) {
	h.headers, h.firm, h.chunks = h.headers|more.headers, h.firm|more.firm, h.chunks|more.chunks
	h.vouched, h.dead = h.vouched|more.vouched, h.dead|more.dead
}

type device struct {
	name string
	holdings
	backup holdings
	// installed is as much of its checkpoint as has taken effect.
	installed checkpoint
	// believed has the marks that it has taken from inventories, and unasked the members that have yet to answer for those.
	believed set
	unasked  []*device
	// due has the chunks that it has yet to fetch from removed devices' inventories.
	due set
	// saved has its own changes since it was last put back from a backup.
	saved set
	// filled says that it lists the folder, and rescued that a standby has admitted it.
	filled, rescued bool
	// behind says that its inventories end with parcels that it does not remember writing.
	behind bool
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
	// states has the headers of each addition that a user's device has made.
	states []set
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
	return (w.whole(d.holdings) | d.headers&(d.firm|d.believed|d.installed.vouched)) &^ d.installed.dead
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
			if size == 0 || v.chunks != 0 || o.chunks == 0 {
				continue
			}
			switch whole := w.whole(d.holdings).has(old); {
			case file == unit && !whole && d.stolen == 0 && w.broken != "a-part-of-a-unit-takes-changes":
				return
			case file == unit && d.stolen == 0, edit && whole:
				v.chunks = o.chunks
			}
		}
	}
	if size > 0 {
		v.chunks |= one(n)
	}
	w.versions = append(w.versions, v)
	d.saved |= one(n)
	d.add(holdings{headers: one(n), chunks: v.chunks & one(n)})
	if len(w.members()) == 1 {
		d.firm |= one(n)
	}
}

func (w *inventoryWorld) meet(a, b *device) {
	w.hearCheckpoint(a, b.checkpoint)
	w.hearCheckpoint(b, a.checkpoint)
	a.add(b.holdings)
	a.firm |= w.whole(a.holdings)
	b.holdings = a.holdings
	a.filled = a.filled || b.filled
	b.filled = a.filled
	a.unasked = those(a.unasked, func(d *device) bool { return d != b })
	b.unasked = those(b.unasked, func(d *device) bool { return d != a })
	w.review(a)
	w.review(b)
}

// believe takes what inventories give. Their marks put versions into effect here, and retire nothing.
func (w *inventoryWorld) believe(d *device, h holdings) {
	if w.broken != "marks-are-passed-on" {
		d.believed, h.firm = d.believed|h.firm, 0
	}
	d.add(h)
	d.installed = d.checkpoint
	d.unasked = those(w.members(), func(other *device) bool { return other != d })
}

// review ends a device's beliefs once nobody is left to ask, and nothing to fetch. It tells its user what is lost.
func (w *inventoryWorld) review(d *device) {
	if w.unproven(d) == 0 || w.broken == "a-checkpoint-is-installed-at-once" {
		d.installed = d.checkpoint
	}
	if d.due != 0 || slices.ContainsFunc(d.unasked, func(other *device) bool { return other.removed == 0 }) || w.broken == "beliefs-never-end" {
		return
	}
	for i := range d.promises {
		d.promises[i].headers &^= d.believed &^ d.firm &^ w.whole(d.holdings)
	}
	if d.believed &= w.whole(d.holdings); len(w.members()) == 1 { // With company, only a second copy makes a version firm.
		d.firm |= d.believed
	}
	w.doWithout(d)
}

func (w *inventoryWorld) stolenMember() bool {
	return slices.ContainsFunc(w.members(), func(d *device) bool { return d.stolen != 0 })
}
