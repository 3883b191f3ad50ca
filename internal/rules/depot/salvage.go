package depot

import (
	"maps"
	"time"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/parcel"
)

// Salvage is Load for a book of which some changes are missing. It keeps every parcel that the others tell of in full.
func Salvage(run uint64, changes []Pages, now time.Time) *Book {
	b := NewBook(run)
	var slips []byte
	for _, p := range changes {
		r := compact.NewReader(p.Records)
		for r.More() { // The state of an unknown parcel ends it, since only the parcel gives that record's length.
			b.replay(r)
		}
		if slips = append(slips, p.Slips...); !r.OK() {
			maps.DeleteFunc(b.parcels, func(_ parcel.ID, e *entry) bool { return e.seq == 0 })
		}
	}
	b.recount(slips)
	b.now, b.damaged = now.UnixNano(), true
	b.assess()
	return b
}

// SoundCell returns the length of the whole cell of slips that b starts with, or zero.
func SoundCell(b []byte) int {
	if len(b) < cellSize || !cell(b[:cellSize]).sound() {
		return 0
	}
	return cellSize
}
