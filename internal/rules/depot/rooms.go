package depot

// Each member has a room of its own for headers and small saves, and the rest of the quota is shared.
// Within a room, bytes displace only what is worth less.

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
)

// A request is for room for so many more bytes of an upload.
type request struct {
	claim
	*upload
	worth worth
	bytes int64
	bulk  bool
}

// sizes returns that of the request's room under a quota, and how much of it may be worth as much or more.
func (b *Book) sizes(r request, quota int64) (size, limit int64) {
	if r.room != b.shared {
		return b.ownSize(quota), b.ownSize(quota)
	}
	size = sharedSize(quota)
	taken := b.lent(quota, func(s standing) bool { return s.sealed }) // A removal has left these with one copy.
	taken += max(0, b.stranded.bytes-max(2*quota, DefaultQuota))      // Or one eviction after another could fill the disk.
	switch {
	case !r.marked && !r.bulk: // A device of 0.3.1 has no room of its own.
		size = quota + b.Headroom
	case r.marked && r.worth == sealed: // These may be edits that nobody can store until a part has brought their base.
		taken += quota / 16
	}
	return size, size - taken
}

// rooms returns what the depot would take from a member. Loose chunks are left out, since they are its own or will give way.
func (b *Book) rooms(device circle.DeviceID) *parcel.Rooms {
	own := b.roomOf(&entry{depositor: device, marks: parcel.Marks{Own: true}})
	offer := func(in *room, at worth) int64 {
		_, limit := b.sizes(request{claim: claim{room: in}, upload: &upload{marked: true}, worth: at}, b.quota)
		return max(0, limit-in.sum(func(s standing) bool { return !s.loose && !b.callers.givesWay(s, at) }))
	}
	rooms := &parcel.Rooms{Own: offer(own, sealed), OwnYielding: offer(own, yielding), Sealed: offer(b.shared, sealed), Yielding: offer(b.shared, yielding)}
	rooms.Cramped = b.Elsewhere > 0
	for _, m := range b.log.Members() {
		if at := b.callers.called(m.ID); m.ID != device && len(rooms.For) < parcel.MaxRecipients {
			rooms.For = append(rooms.For, parcel.CopyRoom{Device: m.ID, Bytes: offer(b.shared, at), Own: offer(own, at), Called: int64(at)})
		}
	}
	return rooms
}

// room says why the depot cannot take so many more bytes of an upload, or returns zero. If they can be made to fit, it drops what it must.
func (b *Book) room(bytes int, bulk bool, u *upload) parcel.Code {
	r := request{claim: u.claim(b), upload: u, bytes: int64(bytes), bulk: bulk}
	if r.room == b.inventories {
		return b.roomForKept(r.bytes, u)
	}
	r.worth = b.callers.worth(r.standing)
	code := b.roomWithin(b.quota, r)
	if code != 0 && u.deposited {
		// The quota may have fallen since, or two keepers have each given away the
		// last room. Members here would wait for ever for what only another keeper has.
		return b.roomWithin(max(DefaultQuota, b.quota+b.quota/4), r)
	}
	return code
}

func (b *Book) roomWithin(quota int64, r request) parcel.Code {
	if quota == 0 {
		return parcel.Off
	}
	size, limit := b.sizes(r, quota)
	stays := func(s standing) bool { return !b.callers.givesWay(s, r.worth) }
	if r.room.sum(stays)+r.bytes > limit {
		b.dropAbandoned(r.upload, r.room)
	}
	if r.room.sum(stays)+r.bytes > limit || !b.lighten(weightFor(quota), r) {
		return parcel.Full
	}
	excess := func() int64 { return r.room.used() + r.bytes - size - b.loanFor(r.room, quota) }
	if r.room == b.shared {
		excess = func() int64 { return r.room.used() + r.bytes - size + b.lent(quota, anyStanding) }
		if excess() > 0 {
			b.recall(quota, sealed, excess)
		}
	}
	if excess() > 0 {
		b.displace(r, excess, size/64)
	}
	return 0
}

// displace drops the least until there is no excess. It frees some slack too if small copies can give it, so that the next deposit needs no pass.
func (b *Book) displace(r request, excess func() int64, slack int64) {
	b.dropLoose(2 * offerEvery)
	lesser := b.lesser(r.room, r.worth)
	for len(lesser) > 0 && lesser[0].worth < yielding && (excess() > 0 || excess()+slack >= lesser[0].size) {
		b.drop(lesser[0].entry)
		lesser = lesser[1:]
	}
	if excess() > 0 {
		b.dropChunks(func(c *chunk) bool {
			return c.looseIn(r.room) && b.callers.givesWay(c.claims.in(r.room), r.worth)
		})
	}
	for ; len(lesser) > 0 && excess() > 0; lesser = lesser[1:] {
		b.drop(lesser[0].entry)
	}
}

// lighten reports whether the book takes little enough memory, which all rooms share. Bulk leaves a sixteenth for small saves.
func (b *Book) lighten(most int64, r request) bool {
	limit := most
	if r.bulk {
		limit -= most / 16
	}
	limit += b.weight - b.ordinaryWeight()
	if b.weight > limit && (b.squeezed.seq != b.seq+1 || b.squeezed.worth < r.worth) {
		b.dropLoose(2 * offerEvery)
		for lesser := b.lesser(nil, min(r.worth, yielding)); len(lesser) > 0 && b.weight > limit-most/16; lesser = lesser[1:] {
			b.drop(lesser[0].entry)
		}
		if b.weight > limit {
			b.squeezed.seq, b.squeezed.worth = b.seq+1, r.worth
		}
	}
	if b.weight > limit {
		b.dropAbandoned(r.upload, nil)
	}
	return b.weight <= limit
}

type rankedEntry struct {
	*entry
	worth worth
}

// lesser returns the parcels that give way to some worth and keep bytes in a room, or in any if that is nil.
// The least come first, and among equals the newest, since a header needs its past.
func (b *Book) lesser(in *room, than worth) (found []rankedEntry) {
	keeps := map[*entry]bool{}
	for _, e := range b.basesFirst() {
		s := e.claims.in(e.room)
		if len(e.claims) == 0 || !b.callers.givesWay(s, than) {
			continue
		}
		keeps[e] = in == nil || e.room == in || slices.ContainsFunc(e.bases, func(base *entry) bool { return keeps[base] })
		if keeps[e] && e.ranked {
			found = append(found, rankedEntry{e, b.callers.worth(s)})
		}
	}
	slices.SortStableFunc(found, func(x, y rankedEntry) int { return cmp.Or(cmp.Compare(x.worth, y.worth), byTime(y.entry, x.entry)) })
	return found
}

// roomFor is room for a parcel's own bytes. Its chunks and bases count at its worth meanwhile, so that it cannot displace them.
func (b *Book) roomFor(a *arrival, u *upload) parcel.Code {
	c := u.claim(b)
	trial := &entry{room: c.room, chunks: make([]*chunk, 0, len(a.Chunks))}
	for _, id := range a.Chunks {
		if chunk := b.chunks[id]; chunk != nil {
			trial.chunks = append(trial.chunks, chunk)
		}
	}
	for _, id := range a.Bases {
		if base := b.parcels[id]; base != nil && !base.cleared {
			trial.bases = append(trial.bases, base)
		}
	}
	looseIn := make([]*room, len(trial.chunks))
	for i, chunk := range trial.chunks {
		looseIn[i] = chunk.looseRoom()
	}
	b.use(trial, 1)
	trial.spread(c.standing, 1)
	code := b.room(len(a.Data), false, u)
	trial.spread(c.standing, -1)
	b.use(trial, -1)
	for i, chunk := range trial.chunks {
		if chunk.users == 0 {
			chunk.upload, u.active = u, b.now
			chunk.loosen(claim{cmp.Or(looseIn[i], c.room), c.standing})
		}
	}
	return code
}

// maxWeight keeps a flood of tiny things from filling the hub's memory.
func (b *Book) maxWeight() int64 { return weightFor(b.quota) }

func weightFor(quota int64) int64 { return min(max(quota/64, 16<<20), 1<<30) }
