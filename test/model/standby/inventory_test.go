//go:build !race

package standby

import "slices"

// An addition is a parcel of an inventory. Its chunks are those of the versions that it keeps.
type addition struct {
	at int
	holdings
	keeps set
	// fetching says that its author has yet to fetch from some inventory.
	fetching bool
}

func (a addition) same(b addition) bool { a.at = b.at; return a == b }

type inventory struct {
	author          *device
	begun, complete int
	additions       []addition
	// changed says that it has had an addition since it was complete.
	changed bool
}

func (i *inventory) last() addition { return i.additions[len(i.additions)-1] }

// upTo returns all that it had by some time.
func (i *inventory) upTo(at int) (h holdings) {
	for _, a := range i.additions {
		if a.at <= at {
			h.add(a.holdings)
		}
	}
	return h
}

// chunks returns those of the inventories that count.
func (w *inventoryWorld) chunks(counts func(*inventory) bool) (s set) {
	for _, i := range those(w.depot, counts) {
		s |= i.upTo(w.now).chunks
	}
	return s
}

func (w *inventoryWorld) charged() set {
	return w.chunks(func(i *inventory) bool { return i.author.removed == 0 || w.broken == "the-removed-take-room" })
}

// expire is the depot's part.
func (w *inventoryWorld) expire() {
	var kept []*inventory
	for _, old := range w.depot {
		replaces := func(i *inventory) bool {
			wait := 7 * day
			if w.broken == "replaced-at-once" {
				wait = 0
			}
			switch {
			case i == old, i.complete == 0, w.now < i.complete+wait:
				return false
			case i.author.removed != 0 && w.broken != "the-removed-replace":
				return false
			case old.author.removed != 0 && i.author != old.author:
				return w.now >= old.author.removed+30*day && i.complete > old.author.removed && !slices.ContainsFunc(w.members(), w.mayBeFetching)
			}
			return (i.author == old.author || w.broken == "anyones-replaces") && i.begun > old.begun && i.complete >= old.last().at
		}
		if !slices.ContainsFunc(w.depot, replaces) {
			kept = append(kept, old)
		}
	}
	w.depot = kept
}

// mayBeFetching goes by a member's own inventory, since the depot does not record who has taken what.
func (w *inventoryWorld) mayBeFetching(d *device) bool {
	fetching := d.rescued
	for _, i := range those(w.depot, func(i *inventory) bool { return i.author == d && i.complete != 0 }) {
		fetching = i.last().fetching
	}
	return fetching && w.broken != "names-release-the-content"
}

// fetch ends a rescue that has taken only the names so far.
func (w *inventoryWorld) fetch(d *device) {
	if d.due&^d.chunks&^w.chunks(func(*inventory) bool { return true }) != 0 {
		w.fail("10", "what %s was still to fetch has gone", d.name)
	}
	d.chunks, d.due = d.chunks|d.due, 0
}

// choose returns what a device would add now. Small files go first, then the newest, and then
// the versions that it has kept so far of the files that do not fit.
func (w *inventoryWorld) choose(d *device, kept set) addition {
	a := addition{at: w.now, holdings: holdings{headers: d.headers, firm: d.firm | d.believed, checkpoint: d.installed}, fetching: d.due != 0}
	files := slices.Collect((w.current(d) & w.whole(d.holdings)).each)
	slices.Reverse(files)
	isSmall := func(v int) bool { return w.sizeOf(w.versions[v].chunks) < quota/64 }
	files = slices.Concat(those(files, isSmall), those(files, func(v int) bool { return !isSmall(v) }))
	if w.broken != "only-current-versions" {
		files = slices.AppendSeq(files, (kept &^ w.current(d)).each)
	}
	for _, v := range files {
		if w.replaced(a.keeps).has(v) {
			continue
		}
		chunks, room := w.versions[v].chunks, quota
		if !isSmall(v) && w.broken != "no-reserve" {
			room -= quota / 8
		}
		if w.broken == "only-the-change-is-kept" {
			chunks &= one(v)
		}
		held := w.charged() | a.chunks
		fits := w.sizeOf(a.chunks|chunks) <= quota/2
		w.crowded = w.crowded || !fits && kept.has(v)
		if w.sizeOf(chunks) < huge && fits && (chunks&^held == 0 || w.sizeOf(held|chunks) <= room) {
			a.keeps, a.chunks = a.keeps|one(v), a.chunks|chunks
		} else if isSmall(v) && !kept.has(v) && !w.stolenMember() {
			w.fail("5", "%s has no room for a small file", d.name)
		}
	}
	return a
}

// tend is a device's part. A short sitting has time for an addition, and for half of a fresh inventory's headers.
func (w *inventoryWorld) tend(d *device, short bool) {
	if !d.filled && w.broken != "the-unfilled-complete" {
		return
	} else if d.filled {
		w.lastFilled = w.now
	}
	if !short {
		w.fetch(d)
	}
	own := those(w.depot, func(i *inventory) bool { return i.author == d })
	var sound, fresh *inventory
	for _, i := range own {
		if fresh = i; i.complete != 0 {
			sound, fresh = i, nil
		}
	}
	if sound != nil && d.behind && w.broken != "a-restored-device-begins-afresh" {
		w.believe(d, sound.upTo(w.now))
	}
	if fresh != nil && d.behind && fresh.upTo(w.now).headers&^d.headers != 0 && w.broken != "a-restored-device-goes-on" {
		w.depot, fresh = those(w.depot, func(i *inventory) bool { return i != fresh }), nil
	}
	d.behind = false
	w.review(d)
	var kept set
	if sound != nil {
		kept = sound.last().keeps
	}
	a := w.choose(d, kept)
	if fresh == nil && (sound == nil || w.now >= sound.begun+7*day && (sound.changed || !sound.last().same(a))) {
		fresh = &inventory{author: d, begun: w.now}
		half := slices.Collect(d.headers.each)
		fresh.additions = []addition{{at: w.now}}
		for _, v := range half[:len(half)/2] {
			fresh.additions[0].headers |= one(v)
		}
		w.depot = append(w.depot, fresh)
	}
	if fresh != nil && !short {
		fresh.additions, fresh.complete = append(fresh.additions, a), w.now
	} else if sound == nil {
		return
	} else if !sound.last().same(a) && (fresh == nil || w.broken != "additions-wait-for-the-fresh-one") {
		sound.additions, sound.changed = append(sound.additions, a), true
	}
	w.states = append(w.states, d.headers)
	a.headers = w.shown(d) & (a.firm | a.keeps)
	d.promises = append(d.promises, a)
	if len(own) > 3 {
		w.fail("6", "%s has %d inventories", d.name, len(own))
	}
}
