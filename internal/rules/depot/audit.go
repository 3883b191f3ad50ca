package depot

import (
	"slices"

	"lockbox/internal/rules/circle"
)

// A Delivery is some work of one device's that waits for another.
type Delivery struct{ From, To circle.DeviceID }

// Awaited returns each Delivery of which the book has a sound parcel, with its slip.
func (b *Book) Awaited() (all []Delivery) {
	for _, e := range b.changed.Scan {
		for i := range e.holders {
			h := &e.holders[i]
			waits := !e.note && !e.damaged && e.series == nil && h.capsule != nil && e.awaits(h)
			if d := (Delivery{e.depositor, h.Device}); waits && !slices.Contains(all, d) {
				all = append(all, d)
			}
		}
	}
	return all
}
