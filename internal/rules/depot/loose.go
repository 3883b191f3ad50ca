package depot

// A chunk that no parcel lists is loose. It is kept so that an upload can resume, but
// nothing has been promised of it, so it gives way to whatever is being deposited now.

import (
	"time"

	"lockbox/internal/rules/content"
)

// uploadPause is how long an upload may bring nothing before others may have its room.
const uploadPause = 30 * time.Second

// An upload is the chunks that one party is bringing for its next parcels.
type upload struct {
	active int64 // when it last brought one
	swept  int64 // when it last looked for room
	// deposited says that another keeper has already taken those parcels.
	deposited bool
}

// claim makes those of some chunks that are here part of an upload.
func (b *Book) claim(u *upload, ids ...content.ChunkID) {
	for _, id := range ids {
		if c := b.chunks[id]; c != nil && c.users == 0 {
			c.upload, u.active = u, b.now
		}
	}
}

// Squeeze drops the loose chunks that nobody is adding to. It is for a shell whose disk is short of room.
func (b *Book) Squeeze() { b.dropAbandoned(new(upload)) }

func (b *Book) dropAbandoned(but *upload) {
	if b.loose == 0 || !b.past(but.swept, time.Second) { // Or each chunk that is refused would cost a pass.
		return
	}
	but.swept = b.now
	for _, c := range b.sortedChunks(func(c *chunk) bool {
		return c.users == 0 && c.upload != but && (c.upload == nil || b.past(c.upload.active, uploadPause))
	}) {
		b.dropChunk(c)
	}
}

func (b *Book) placeChunk(c *chunk, to Place) {
	if c.users == 0 {
		b.loose += to.held() - c.place.held()
	}
	b.setPlace(&c.place, to)
}

// useChunk adds to the parcels that list a chunk.
func (b *Book) useChunk(c *chunk, more int) {
	if c.users == 0 {
		b.loose, c.upload = b.loose-c.place.held(), nil
	}
	if c.users += more; c.users == 0 {
		b.loose += c.place.held()
	}
}
