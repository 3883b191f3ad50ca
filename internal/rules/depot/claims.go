package depot

// Each room keeps a running count of its bytes by their standing, so that no deposit or listing needs a pass over the book.

import (
	"slices"

	"lockbox/internal/rules/parcel"
)

// A room is the shared one, one member's own, or that of the inventories.
type room struct{ bytes map[standing]int64 }

func newRoom() *room { return &room{map[standing]int64{}} }

func (r *room) sum(counts func(standing) bool) (sum int64) {
	for s, bytes := range r.bytes {
		if counts(s) {
			sum += bytes
		}
	}
	return sum
}

func (r *room) used() int64 { return r.sum(anyStanding) }

func anyStanding(standing) bool { return true }

func (b *Book) roomOf(e *entry) *room {
	if e.marks.Inventory {
		return b.inventories
	} else if !e.marks.Own {
		return b.shared
	} else if b.own[e.depositor] == nil {
		b.own[e.depositor] = newRoom()
	}
	return b.own[e.depositor]
}

// A claim is a reason to keep some bytes in a room.
type claim struct {
	room *room
	standing
}

// claims are those on one chunk, or on one parcel's own bytes.
type claims []heldClaim

type heldClaim struct {
	claim
	times int
}

func (cs claims) in(r *room) (s standing) {
	for _, c := range cs {
		if c.room == r {
			s = s.and(c.standing)
		}
	}
	return s
}

// weigh adds bytes to each room that has a claim, once and at the best standing.
func (cs claims) weigh(bytes int64) {
	for i, c := range cs {
		if bytes == 0 || slices.ContainsFunc(cs[:i], func(earlier heldClaim) bool { return earlier.room == c.room }) {
			continue
		}
		s := cs.in(c.room)
		c.room.bytes[s] += bytes
		if c.room.bytes[s] == 0 {
			delete(c.room.bytes, s)
		}
	}
}

// change makes a claim on so many bytes once more or once less. It reports whether that was the first time or the last.
func (cs *claims) change(c claim, by int, bytes int64) bool {
	at := slices.IndexFunc(*cs, func(held heldClaim) bool { return held.claim == c })
	if at >= 0 && (*cs)[at].times+by > 0 {
		(*cs)[at].times += by
		return false
	}
	cs.weigh(-bytes)
	if at >= 0 {
		*cs = slices.Delete(*cs, at, at+1)
	} else {
		*cs = append(*cs, heldClaim{c, by})
	}
	cs.weigh(bytes)
	return true
}

// roomTaken leaves out what is as small as a mark, so that none is refused. The book's weight bounds those.
func (c *chunk) roomTaken() int64 {
	if c.place.Size <= parcel.MaxMark {
		return 0
	}
	return c.place.held()
}

// roomTaken is that of a parcel's own bytes at some place. An inventory's are counted apart.
func (e *entry) roomTaken(at Place) int64 {
	if e.marks.Inventory {
		return 0
	}
	return at.held()
}

// spread gives a standing to all that a parcel needs, or takes it back. A base stays in its own room.
// Those of an inventory each have their own standing.
func (e *entry) spread(s standing, by int) {
	for todo := []*entry{e}; len(todo) > 0; todo = todo[1:] {
		next := todo[0]
		c := claim{next.room, s}
		if !next.claims.change(c, by, next.roomTaken(next.place)) {
			continue
		}
		for _, chunk := range next.chunks {
			chunk.claims.change(c, by, chunk.roomTaken())
		}
		if !e.marks.Inventory {
			todo = append(todo, next.bases...)
		}
	}
}

// rank brings an entry's claims up to date. A note takes no room.
func (b *Book) rank(e *entry) {
	b.countStranded(e)
	was, ranked := e.standing, e.ranked
	e.standing, e.ranked = standing{}, !e.gone && !e.note
	b.unsigned -= e.unsigned
	e.unsigned = 0
	if e.ranked && e.marks.Inventory {
		e.standing = standing{sealed: true, charged: b.charges(e)}
	} else if e.ranked {
		e.standing = b.callers.standing(e)
		if !e.standing.sealed && !e.signedFor() {
			e.unsigned = e.size
		}
	}
	b.unsigned += e.unsigned
	if e.standing == was && e.ranked == ranked {
		return
	}
	if e.ranked {
		e.spread(e.standing, 1)
	}
	if ranked {
		e.spread(was, -1)
	}
}

// signedFor reports whether a member other than the depositor says that it has stored the parcel.
func (e *entry) signedFor() bool {
	return len(e.guests) > 0 || slices.ContainsFunc(e.holders, func(h holder) bool { return h.Device != e.depositor && h.receipt.Verdict == parcel.Stored })
}

func (b *Book) placeParcel(e *entry, to Place) {
	e.claims.weigh(e.roomTaken(to) - e.roomTaken(e.place))
	b.setPlace(&e.place, to)
}
