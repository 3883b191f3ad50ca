package depot

// A parcel is stranded when evictions have removed all whom it was for. Nobody can open it, but a rescued machine has
// the keys to its chunks from an inventory, and asks for them by their ids. So it stays, as a base does: with no slips,
// in no room, and passed between keepers. journal/stranded-parcels.md has the reasons.

import (
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
)

// A load is the bytes and the memory that some parcels take.
type load struct{ bytes, weight int64 }

// stranded reports whether the parcel has lost every recipient but its depositor, and no other member has it.
func (e *entry) stranded() bool {
	stays := func(h holder) bool { return !h.removed && h.Device != e.depositor }
	return e.gone && !e.cleared && !e.note && !e.marks.Inventory && len(e.holders) > 1 && len(e.guests) == 0 && !slices.ContainsFunc(e.holders, stays)
}

// countStranded brings an entry's part of the book's count up to date.
func (b *Book) countStranded(e *entry) {
	var now load
	if e.stranded() {
		now = load{e.size, e.weight() + chunkWeight*int64(len(e.chunks))}
	}
	b.stranded.bytes += now.bytes - e.strands.bytes
	b.stranded.weight += now.weight - e.strands.weight
	e.strands = now
}

// StrandedBytes returns those of the parcels that only a rescue can use. Other parcels may have the same chunks.
func (b *Book) StrandedBytes() int64 { return b.stranded.bytes }

// mayBeRescued goes by the log alone, so that a keeper which is still refilling judges as the others do.
func (b *Book) mayBeRescued() bool {
	return !b.Closed && slices.ContainsFunc(b.log.Devices(), func(d circle.Device) bool { return d.Standby })
}

// holdsOn reports whether the bytes of a parcel that has gone are still needed.
func (b *Book) holdsOn(e *entry) bool { return e.users > 0 || e.stranded() && b.mayBeRescued() }

// mayBeStranded is stranded for a parcel that another keeper lists, as far as the listing shows.
func (b *Book) mayBeStranded(theirs *parcel.Entry) bool {
	return theirs.Base && len(theirs.Receipts) == 0 && len(b.removals) > 0 && b.mayBeRescued()
}

// servesRescue reports whether a stranded parcel is to stay. It does for LooseTime at least. After that, a removed device's stays as
// long as any removed device's inventory, which may name its chunks. A member's stays until that member has shown that it is not lost.
func (b *Book) servesRescue(e *entry) bool {
	switch {
	case !e.stranded() || !b.mayBeRescued():
		return false
	case !b.past(e.touched, LooseTime):
		return true
	case e.damaged: // No keeper has mended it.
		return false
	case e.left():
		return slices.ContainsFunc(b.series, func(s *series) bool { return s.first.left() })
	}
	own := b.seriesBy(e.depositor)
	return len(own) > 0 && int64(b.callers.called(e.depositor)) <= e.touched &&
		!slices.ContainsFunc(own, func(s *series) bool { return s.last.time > e.touched })
}
