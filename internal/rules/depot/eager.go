package depot

import (
	"slices"

	"lockbox/internal/rules/parcel"
)

// An eager caller is sent what it is about to ask for. The bounds keep small what is sent in vain, and what
// a reader's first request can wait behind.
const (
	eagerParcels, eagerParcelBytes = 1024, 2 << 20
	eagerChunks, eagerChunkBytes   = 256, 256 << 10
)

// foresee acts as if the caller had asked for the notes that have been listed to it, then for the chunks of the newest
// small parcels that wait for it, and then for those parcels and the rest. It returns the frame that says so, or nil.
func (c *Conversation) foresee(b *Book) *parcel.Coming {
	var notes, news []*entry
	room := int64(eagerParcelBytes)
	b.changed.Ascend(c.listedFrom+1, func(_ uint64, e *entry) bool {
		h := e.holder(c.device)
		if h == nil || h.capsule == nil || e.gone || e.damaged || e.marks.Inventory || e.left() || !e.note && (!e.awaits(h) || h.receipt.Verdict != 0) {
			return true
		}
		room -= int64(e.place.Size)
		switch {
		case room < 0:
		case e.note:
			notes = append(notes, e)
		default:
			news = append(news, e)
		}
		return room >= 0 && len(notes)+len(news) < eagerParcels
	})
	if len(notes)+len(news) == 0 {
		return nil
	}
	chunks := b.newestChunks(news)
	f := &parcel.Coming{Chunks: uint64(len(chunks))}
	for _, e := range slices.Concat(notes, news) {
		f.Parcels = append(f.Parcels, e.id)
	}
	c.want(&parcel.Get{Parcels: f.Parcels})
	c.wanted = slices.Insert(c.wanted, len(notes), chunks...)
	return f
}

// newestChunks takes all of a parcel's chunks or none, since a part may be no whole file.
func (b *Book) newestChunks(oldestFirst []*entry) (wants []want) {
	room := int64(eagerChunkBytes)
	for _, e := range slices.Backward(oldestFirst) {
		if e.size-int64(e.place.Size) > room || len(wants)+len(e.chunks) > eagerChunks {
			continue
		}
		for _, held := range e.chunks {
			if w := (want{id: held.id, chunk: true}); held.place.Size > 0 && !b.marks.has(held.id) && !slices.Contains(wants, w) {
				wants, room = append(wants, w), room-int64(held.place.Size)
			}
		}
	}
	return wants
}
