package depot

// A large file's chunks go to the other keepers ahead of their parcel, so that little is
// left to pass when it is called deposited. Any that are missed here go with the parcel.

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/content"
	"lockbox/internal/rules/parcel"
)

// aheadBytes bounds those of one visit, behind which a whole parcel may be waiting.
const aheadBytes = 256 << 20

// bring notes chunks that a member is depositing. What came from a keeper is not offered
// back, or chunks that no parcel ever lists would go round for ever.
func (b *Book) bring(ids ...content.ChunkID) {
	for _, id := range ids {
		if c := b.chunks[id]; c != nil && c.brought == 0 {
			b.brought = max(b.now, b.brought+1) // The time keeps it rising when the book is loaded again.
			c.brought = b.brought
		}
	}
}

// ahead returns the first chunks that were brought after some mark and are in no parcel, and the mark to go on from.
func (b *Book) ahead(after int64) (ids []content.ChunkID, mark int64, more bool) {
	var loose []*chunk
	for _, c := range b.chunks {
		if c.users == 0 && c.brought > after {
			loose = append(loose, c)
		}
	}
	slices.SortFunc(loose, func(x, y *chunk) int { return cmp.Compare(x.brought, y.brought) })
	size := 0
	for _, c := range loose {
		if len(ids) == parcel.MaxIDs || size >= aheadBytes {
			break
		}
		ids, after, size = append(ids, c.id), c.brought, size+int(c.place.Size)
	}
	return ids, after, len(ids) < len(loose)
}

// Ahead returns the mark for the next ServeKeeper if this visit has succeeded, and whether that has more to offer.
func (c *Conversation) Ahead() (mark int64, more bool) { return c.mark, c.moreAhead }

// offerAhead returns what goes before a listing.
func (c *Conversation) offerAhead(b *Book) []Output {
	if !c.keeper || !c.hello.Bulk || c.paging || b.brought <= c.mark {
		return nil
	}
	ask := &parcel.Ask{}
	ask.Chunks, c.mark, c.moreAhead = b.ahead(c.mark)
	return []Output{{Frame: ask}}
}
