//go:build !race

package room

import (
	"cmp"
	"slices"
)

// A plan is one device's view of the notes and the listing.
type plan struct {
	*world
	self   int
	others group
	// coming has what waits in the depot for each member. safe has what is sealed there, or is whole on another member.
	coming [devices]set
	safe   set
}

func (w *world) plan(d int) *plan {
	pl := &plan{world: w, self: d, others: w.live &^ one(d)}
	for _, p := range w.parcels {
		pl.count(p)
	}
	return pl
}

func (pl *plan) count(p *parcel) {
	if pl.left(p) {
		return
	}
	for m := range p.slips.each {
		pl.coming[m].add(p.items...)
	}
	if !p.yields || pl.broken("drafts-are-called-deposited") {
		pl.safe.add(p.items...)
	}
}

// deposited reports whether a save is called so.
func (pl *plan) deposited(v *version) bool {
	return (pl.safe.has(v.header) || !pl.alone(v.header)) && pl.safe.covers(only(v.pieces, pl.unsynced))
}

func (pl *plan) alone(i item) bool { return pl.reporters(pl.others, []item{i}) == 0 }

// unsynced is alone, but counts no piece that has only crossed in a part.
func (pl *plan) unsynced(i item) bool {
	for m := range pl.others.each {
		if pl.notes[m].whole.has(i) {
			return false
		}
	}
	return true
}

// begunInParts reports whether some of a file has crossed so. The rest then does too.
func (pl *plan) begunInParts(v *version) bool {
	return slices.ContainsFunc(v.pieces, func(i item) bool { return pl.unsynced(i) && !pl.alone(i) })
}

// lackers returns the members that lack one of some items, and cannot collect it.
func (pl *plan) lackers(items ...item) (g group) {
	for m := range pl.others.each {
		if slices.ContainsFunc(items, func(i item) bool { return pl.notes[m].items.lacks(i) && pl.coming[m].lacks(i) }) {
			g |= one(m)
		}
	}
	return g
}

func (pl *plan) parcel(v *version, items ...item) *parcel {
	p := &parcel{by: pl.self, versions: []*version{v}, items: items, slips: pl.live, bulk: true}
	if !pl.broken("holders-are-not-named") {
		p.has = pl.reporters(pl.others, items)
	}
	return p
}

// try sends p if it fits. A copy goes to the shared room only for a member in use, and a second time only if that has seen its name.
func (pl *plan) try(p *parcel) bool {
	if p.bulk && p.has != 0 {
		lackers := pl.lackers(p.items...)
		if pl.devices[pl.self].seen.covers(p.items) && !pl.held().covers(p.items) && !pl.broken("sent-again-unasked") {
			lackers = pl.reporters(lackers, []item{p.versions[0].header})
		}
		if !pl.inUse(lackers) {
			return false
		}
		p.keptFor = pl.askers(p)
	}
	if !pl.send(p) {
		return false
	}
	pl.count(p)
	pl.devices[pl.self].seen.add(p.items...)
	return true
}

func (pl *plan) inUse(g group) bool {
	away := pl.now - pl.lastCall(g)
	if pl.broken("away-after-a-week") {
		return g != 0 && away <= 7*day
	}
	return g != 0 && (away <= retention || pl.broken("never-away"))
}

// askers returns the members that have seen a copy's name and lack it, while under half the room is kept for each.
func (pl *plan) askers(p *parcel) (g group) {
	for m := range pl.lackers(p.items...).each {
		asked := pl.notes[m].items.has(p.versions[0].header) || pl.broken("kept-unasked")
		kept := only(pl.parcels, func(q *parcel) bool { return (q.keptFor & pl.waiters(q)).has(m) })
		if asked && (pl.used(kept)+pl.sizeOf(p.items) <= quota*15/32 || pl.broken("kept-without-bound")) && !pl.broken("the-last-caller-takes-all") {
			g |= one(m)
		}
	}
	return g
}

// deposit sends all that is due and fits. sealing is set before a sleep.
func (w *world) deposit(d int, sealing bool) {
	if w.live.count() < 2 {
		return
	}
	current := w.current(w.devices[d].disk)
	for drops := -1; drops != w.drops; { // What has gone may be due again.
		drops = w.drops
		pl := w.plan(d)
		pl.sendSmall(current)
		large := only(current, func(v *version) bool { return !v.small() })
		pl.sendUnsynced(large, sealing)
		pl.sendPieces(large)
		pl.withdrawOutdated(large)
	}
	w.plan(d).merge(current)
	w.noteCalledDeposited(d)
}

// sendSmall sends headers, with the content of small saves.
func (pl *plan) sendSmall(current []*version) {
	var brings set
	for _, v := range current {
		if v.small() {
			brings.add(v.header)
		}
	}
	for _, v := range pl.versions {
		items := []item{v.header}
		if brings.has(v.header) {
			items = v.items()
		}
		if pl.devices[pl.self].items.lacks(v.header) || pl.lackers(items...) == 0 {
			continue
		}
		p := pl.parcel(v, items...)
		p.bulk = pl.broken("no-room-of-ones-own")
		if !pl.try(p) {
			p.bulk, pl.crowded = true, true
			pl.try(p)
		}
	}
}

// sendUnsynced sends each file whole that has one copy and fits, the smallest first.
func (pl *plan) sendUnsynced(large []*version, sealing bool) {
	var due []*parcel
	for _, v := range large {
		items := only(v.pieces, pl.unsynced)
		if len(items) > 0 && pl.broken("bases-go-with-the-save") {
			items = only(v.pieces, func(i item) bool { return pl.reporters(pl.others, []item{i}) != pl.others })
		} else if len(items) == 0 || pl.begunInParts(v) {
			continue
		}
		if v.size <= quota/2 || !pl.broken("parts-at-half-the-quota") {
			due = append(due, pl.parcel(v, items...))
		}
	}
	slices.SortStableFunc(due, func(a, b *parcel) int { return cmp.Compare(pl.sizeOf(a.items), pl.sizeOf(b.items)) })
	for _, p := range due {
		p.claims, p.yields = true, !sealing && pl.savedOften(p.versions[0])
		if pl.lackers(p.items...) != 0 || !p.yields && !pl.safe.covers(p.items) {
			pl.try(p)
		}
	}
}

// savedOften reports whether a file's uncollected versions take a sixteenth of the quota, and one is under an hour old.
func (pl *plan) savedOften(v *version) bool {
	sealed := only(pl.parcels, func(p *parcel) bool {
		return p.by == pl.self && p.bulk && pl.worth(p) == oneCopy && len(p.versions) > 0 && p.versions[0] != v && p.versions[0].file == v.file
	})
	return pl.used(sealed) >= quota/16 && pl.now-sealed[len(sealed)-1].time < hour && !pl.broken("every-save-is-sealed")
}

// sendPieces sends the rest in order of worth: parts of what has one copy, and then copies.
func (pl *plan) sendPieces(large []*version) {
	var due []*parcel
	for _, v := range large {
		for _, i := range v.pieces {
			if pl.lackers(i) == 0 {
				continue
			}
			p := pl.parcel(v, i)
			p.yields = pl.unsynced(i) && !pl.broken("parts-never-yield")
			if !pl.unsynced(i) || !pl.broken("no-parts") && (v.size > quota/2 || !pl.broken("parts-at-half-the-quota")) {
				due = append(due, p)
			}
		}
	}
	slices.SortStableFunc(due, func(a, b *parcel) int {
		return cmp.Or(cmp.Compare(pl.worth(b), pl.worth(a)), cmp.Compare(a.versions[0].size, b.versions[0].size))
	})
	for _, p := range due {
		if pl.lackers(p.items...) != 0 {
			pl.try(p)
		}
	}
}

// withdrawOutdated takes back the drafts and parts that have pieces of no current file.
func (pl *plan) withdrawOutdated(large []*version) {
	var needed set
	for _, v := range large {
		needed.add(v.pieces...)
	}
	outdated := only(pl.parcels, func(p *parcel) bool {
		return p.by == pl.self && pl.worth(p) == yielding && !needed.covers(p.items) && !pl.broken("old-drafts-stay")
	})
	for _, p := range outdated {
		pl.withdraw(p)
	}
}

// merge deposits in batches what its small parcels with two copies still have to bring, and then withdraws them.
func (pl *plan) merge(current []*version) {
	var needed set
	for _, v := range pl.versions {
		needed.add(v.header)
	}
	for _, v := range current {
		needed.add(v.pieces...)
	}
	var byHolders [1 << devices][]*parcel
	for _, p := range only(pl.parcels, func(p *parcel) bool { return p.by == pl.self && !p.bulk && pl.worth(p) < yielding }) {
		outdated := len(only(p.items, needed.lacks))
		if len(p.versions) <= batch-pl.mergeAt {
			byHolders[pl.holders(p)] = append(byHolders[pl.holders(p)], p)
		} else if 2*outdated > len(p.items)-len(p.versions) && !pl.broken("batches-stay") {
			pl.replace([]*parcel{p}, needed)
		}
	}
	for _, old := range byHolders {
		for len(old) >= pl.mergeAt && !pl.broken("nothing-is-merged") {
			n, headers := 0, 0
			for ; n < len(old) && headers+len(old[n].versions) <= batch; n++ {
				headers += len(old[n].versions)
			}
			pl.replace(old[:n], needed)
			old = old[n:]
		}
	}
}

// replace is given parcels that have the same holders.
func (pl *plan) replace(old []*parcel, needed set) {
	merged := &parcel{by: pl.self, slips: pl.live, has: pl.holders(old[0]) &^ one(pl.self)}
	for _, p := range old {
		merged.versions = append(merged.versions, p.versions...)
		merged.items = append(merged.items, only(p.items, needed.has)...)
	}
	if pl.send(merged) {
		pl.sent += len(merged.versions) // Headers are in the body, so they go again.
		for _, p := range old {
			pl.withdraw(p)
		}
	}
}

// write makes a version on the device that is on.
func (w *world) write(file int, replaces *version, pieces []item) {
	v := &version{header: w.newItem(1), pieces: pieces, size: w.sizeOf(pieces), file: file, author: w.on, replaces: replaces}
	d, pl := &w.devices[w.on], w.plan(w.on)
	d.unsynced = slices.DeleteFunc(d.unsynced, func(u *version) bool { return pl.reporters(pl.others, u.items()) != 0 })
	if len(pieces) == 0 && !w.broken("deletions-pass") {
		v.follows = slices.Clone(d.unsynced)
	} else if free := pl.unhindered(d.unsynced); len(free) > 0 {
		v.follows = free[len(free)-1:]
	}
	w.saved++
	w.versions, d.unsynced = append(w.versions, v), append(d.unsynced, v)
	w.store(w.on, v.items()...)
	d.whole.add(v.items()...)
}

// unhindered returns the changes that a new one may follow. If all that waits here would not fit, it passes all of that.
func (pl *plan) unhindered(changes []*version) []*version {
	waits := func(v *version) bool { return !v.small() && !pl.deposited(v) }
	backlog := &parcel{by: pl.self, bulk: true}
	for _, v := range only(changes, waits) {
		backlog.items = append(backlog.items, only(v.pieces, pl.unsynced)...)
	}
	var slow set
	fits := pl.offer(backlog) >= 0
	return only(changes, func(v *version) bool {
		if waits(v) && (!fits || pl.savedOften(v) || pl.begunInParts(v)) || slices.ContainsFunc(v.follows, func(u *version) bool { return slow.has(u.header) }) {
			slow.add(v.header)
		}
		return slow.lacks(v.header) || pl.broken("nothing-passes")
	})
}
