package depot

import (
	"cmp"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
)

func (b *Book) setPlace(at *Place, to Place) {
	if *at != (Place{}) && (at.Pack != to.Pack || at.Offset != to.Offset) {
		b.changes.Freed = append(b.changes.Freed, *at)
	}
	b.used += to.held() - at.held()
	*at = to
}

// Places yields all that the book uses or has missed, in no order.
func (b *Book) Places(yield func(Place) bool) {
	for _, c := range b.chunks {
		if c.place != (Place{}) && !yield(c.place) {
			return
		}
	}
	for _, e := range b.parcels {
		if e.place != (Place{}) && !yield(e.place) {
			return
		}
	}
}

// Move asks where each Place's bytes now are. The zero Place, or a Missed one, says that they are
// lost, and the parcels that need them are listed as damaged until they come again.
func (b *Book) Move(to func(Place) Place) {
	moves := func(p Place) bool { return p != Place{} && to(p) != p }
	for _, c := range b.sortedChunks(func(c *chunk) bool { return moves(c.place) }) {
		if b.placeChunk(c, to(c.place)); c.place.lost() && c.users == 0 {
			b.dropChunk(c)
		} else {
			b.recordChunk(c)
			b.damaged = b.damaged || c.place.lost()
		}
	}
	for _, e := range b.changed.Scan {
		if moves(e.place) {
			b.placeParcel(e, to(e.place))
			b.recordState(e)
			b.damaged = b.damaged || e.place.lost()
		}
	}
	b.assess()
}

// assess works out which parcels are damaged, if any may be.
func (b *Book) assess() {
	if !b.damaged {
		return
	}
	b.damaged = false
	for _, e := range b.basesFirst() {
		damaged := !e.cleared && (e.place.lost() ||
			slices.ContainsFunc(e.chunks, func(c *chunk) bool { return c.place.lost() && !b.marks.has(c.id) }) ||
			slices.ContainsFunc(e.bases, func(base *entry) bool { return base.damaged }))
		if b.damaged = b.damaged || damaged; damaged != e.damaged {
			e.damaged = damaged
			b.touch(e)
		}
	}
}

// basesFirst returns every entry, each after its bases.
func (b *Book) basesFirst() (order []*entry) {
	seen := make(map[*entry]bool, len(b.parcels))
	var visit func(*entry)
	visit = func(e *entry) {
		if !seen[e] {
			seen[e] = true
			for _, base := range e.bases {
				visit(base)
			}
			order = append(order, e)
		}
	}
	for _, e := range b.changed.Scan {
		visit(e)
	}
	return order
}

// sortByPlace puts a parcel's list in the order in which its chunks lie, so that another keeper reads and
// stores them in runs. It leaves a list that is not ascending, which that keeper could not put back.
func (b *Book) sortByPlace(list []content.ChunkID) {
	if !slices.IsSortedFunc(list, circle.Compare) {
		return
	}
	slices.SortStableFunc(list, func(x, y content.ChunkID) int { return b.chunks[x].place.Compare(b.chunks[y].place) })
}

// Compare orders places as they lie.
func (p Place) Compare(q Place) int {
	return cmp.Or(cmp.Compare(p.Pack, q.Pack), cmp.Compare(p.Offset, q.Offset))
}
