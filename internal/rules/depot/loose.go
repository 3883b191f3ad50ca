package depot

// A chunk that no parcel lists is loose. It is kept so that an upload can resume, but
// nothing has been promised of it, so it gives way to whatever is being deposited now.

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/rules/content"
	"lockbox/internal/rules/parcel"
)

// uploadPause is how long an upload may bring nothing before others may have its room.
const uploadPause = 30 * time.Second

// An upload is the chunks that one party is bringing for its next parcels.
type upload struct {
	active int64 // when it last brought one
	swept  int64 // when it last looked for room
	// said is what is known of the parcel that the next chunks are for. If it is nil, they are worth least.
	said   *parcel.Entry
	marked bool
	// deposited says that another keeper has already taken those parcels.
	deposited bool
}

func (u *upload) claim(b *Book) claim {
	if u.said == nil {
		return claim{room: b.shared}
	}
	return b.expect(u.said)
}

// adopt makes those of some chunks that are loose part of an upload, at its worth.
// Each stays in the room that has let it in, or one room could be filled without end by way of another.
func (b *Book) adopt(u *upload, ids ...content.ChunkID) {
	var as claim
	for _, id := range ids {
		c := b.chunks[id]
		if c == nil || c.users > 0 {
			continue
		} else if as.room == nil {
			as = u.claim(b)
		}
		in := c.looseRoom()
		if c.fresh {
			in = nil
		}
		c.upload, c.fresh, u.active = u, false, b.now
		c.loosen(claim{cmp.Or(in, as.room), as.standing})
	}
}

// looseRoom returns nil for a chunk that is listed.
func (c *chunk) looseRoom() *room {
	if c.users > 0 || len(c.claims) == 0 {
		return nil
	}
	return c.claims[0].room
}

// loosen gives a chunk that no parcel lists its one claim.
func (c *chunk) loosen(as claim) {
	c.tie()
	as.loose = true
	c.claims.change(as, 1, c.roomTaken())
}

// tie takes that claim back.
func (c *chunk) tie() {
	if at := slices.IndexFunc(c.claims, func(held heldClaim) bool { return held.loose }); at >= 0 {
		c.claims.change(c.claims[at].claim, -1, c.roomTaken())
	}
}

// looseIn reports whether a chunk is loose in a room, or in any if that is nil.
func (c *chunk) looseIn(r *room) bool { return c.users == 0 && (r == nil || c.looseRoom() == r) }

// unknown is the claim of a loose chunk of no upload. It may be the start of a file with one copy.
func (b *Book) unknown() claim { return claim{b.shared, standing{sealed: true}} }

// Squeeze drops the loose chunks that nobody is adding to. It is for a shell whose disk is short of room.
func (b *Book) Squeeze() { b.dropAbandoned(new(upload), nil) }

func (b *Book) dropAbandoned(but *upload, in *room) {
	if b.loose == 0 || !b.past(but.swept, time.Second) { // Or each chunk that is refused would cost a pass.
		return
	}
	but.swept = b.now
	b.dropChunks(func(c *chunk) bool {
		return c.looseIn(in) && c.upload != but && (c.upload == nil || b.past(c.upload.active, uploadPause) || b.past(c.time, 2*offerEvery))
	})
}

func (b *Book) dropLoose(after time.Duration) {
	b.dropChunks(func(c *chunk) bool { return c.users == 0 && b.past(c.time, after) })
}

func (b *Book) dropChunks(goes func(*chunk) bool) {
	for _, c := range b.sortedChunks(goes) {
		b.dropChunk(c)
	}
}

func (b *Book) placeChunk(c *chunk, to Place) {
	if c.users == 0 {
		b.loose += to.held() - c.place.held()
	}
	took := c.roomTaken()
	b.setPlace(&c.place, to)
	c.claims.weigh(c.roomTaken() - took)
}

// useChunk adds to the parcels that list a chunk. If none is left, the caller drops it or gives it to an upload.
func (b *Book) useChunk(c *chunk, more int) {
	if c.users == 0 {
		b.loose, c.upload = b.loose-c.place.held(), nil
		c.tie()
	}
	c.users += more
	if c.users == 0 {
		b.loose += c.place.held()
	}
}
