//go:build !race

package room

import (
	"cmp"
	"math"
	"slices"
)

type parcel struct {
	// What its depositor has signed.
	by       int
	versions []*version // Whose headers or pieces it has. A thief's junk has none, and is never stored.
	items    []item
	slips    group
	has      group // The other members that have all of it.
	claims   bool  // It completes a file, so only a member that has all of that file has stored it.
	bulk     bool  // It is in the shared room, and not in its depositor's own.
	yields   bool  // It may give way with one copy: it is a part or a draft.
	keptFor  group // While one of these waits, it gives way to no other parcel that has two copies.

	time   int
	stored group
	told   group // Newcomers that have been given its key.
}

// Below these two, a parcel's worth is the time of the last call by a member that waits for it.
const (
	oneCopy = math.MaxInt - iota
	yielding
)

func (w *world) left(p *parcel) bool { return !w.live.has(p.by) }

func (w *world) holders(p *parcel) group {
	if w.broken("the-removed-count") {
		return one(p.by) | p.has | p.stored
	}
	return (one(p.by) | p.has | p.stored) & w.live
}

func (w *world) waiters(p *parcel) group { return p.slips & w.live &^ w.holders(p) }

func (w *world) lastCall(g group) (last int) {
	for d := range g.each {
		last = max(last, w.called[d])
	}
	return last
}

// worth is the one order, for the hub's tidying and for the devices' sending.
func (w *world) worth(p *parcel) int {
	switch {
	case w.holders(p).count() >= 2 && w.broken("callers-are-equal"):
		return 0
	case w.holders(p).count() >= 2:
		return w.lastCall(w.waiters(p))
	case p.yields && (!w.left(p) || w.broken("left-drafts-yield")):
		return yielding
	}
	return oneCopy
}

func (w *world) givesWay(p *parcel, to int) bool {
	kept := p.keptFor&w.waiters(p) != 0 || p.keptFor != 0 && w.broken("kept-for-all")
	return w.worth(p) < to && (!kept || to >= yielding)
}

// room returns the size of the room that p is for, and the parcels that are in it.
func (w *world) room(p *parcel) (size int, in []*parcel) {
	size = quota / 32
	if p.bulk {
		size = quota * 15 / 16
	}
	return size * w.scale, only(w.parcels, func(q *parcel) bool {
		return q.bulk == p.bulk && (p.bulk || q.by == p.by || w.broken("one-room-for-small-saves"))
	})
}

// used counts each item once.
func (w *world) used(parcels []*parcel) (size int) {
	var seen set
	for _, p := range parcels {
		for _, i := range p.items {
			if seen.lacks(i) {
				size += w.sizes[i]
				seen.add(i)
			}
		}
	}
	return size
}

// offer is the hub's word on the room that would be left after p. It is negative if p does not fit.
func (w *world) offer(p *parcel) int {
	size, in := w.room(p)
	worth := w.worth(p)
	if p.bulk && worth == oneCopy && !w.broken("no-room-for-a-part") { // These may be edits that wait for their bases.
		size -= partSize
	}
	return size - w.used(append(only(in, func(q *parcel) bool { return !w.givesWay(q, worth) }), p))
}

func (w *world) held() (items set) {
	for _, p := range w.parcels {
		items.add(p.items...)
	}
	return items
}

// send asks first, and reports whether the hub has taken p.
func (w *world) send(p *parcel) bool {
	fits := w.offer(p) >= 0
	if fits || w.broken("sends-unasked") {
		w.sent += w.sizeOf(only(p.items, w.held().lacks))
	}
	if !fits {
		return false
	}
	size, in := w.room(p)
	worth := w.worth(p)
	p.time, w.parcels = w.now, append(w.parcels, p)
	in = append(in, p)
	if w.used(in) <= size {
		return true
	}
	slices.Reverse(in) // Among equals the newest goes first, since a header needs its past.
	slices.SortStableFunc(in, func(a, b *parcel) int { return cmp.Compare(w.worth(a), w.worth(b)) })
	w.crowded = w.crowded || !p.bulk
	for w.used(in) > size {
		i := slices.IndexFunc(in, func(q *parcel) bool { return w.givesWay(q, worth) })
		w.drop(in[i])
		in = slices.Delete(in, i, i+1)
	}
	return true
}

// withdraw lets a depositor take back what could give way anyway.
func (w *world) withdraw(p *parcel) {
	if w.worth(p) < oneCopy || w.broken("withdraws-anything") {
		w.drop(p)
	}
}

// drop lets go of a parcel that some member waits for.
func (w *world) drop(p *parcel) {
	w.checkDrop(p)
	w.drops++
	w.parcels = slices.DeleteFunc(w.parcels, func(q *parcel) bool { return q == p })
}

func (w *world) tidy() {
	w.parcels = slices.DeleteFunc(w.parcels, func(p *parcel) bool { return w.waiters(p) == 0 })
	for _, p := range slices.Clone(w.parcels) {
		if (p.bulk || w.broken("names-expire")) && w.worth(p) < yielding && w.now-p.time > retention {
			w.drop(p)
		}
	}
}
