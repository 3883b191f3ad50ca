package replica

import (
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/parcel"
)

// A depot does not keep a parcel for its depositor. So once b has released it, only b would have the bytes.
func TestASaveDoesNotRestOnAParcelThatItsDepositorHasLost(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(w *town, a *node, save, restore func()){
		"before its commit": func(w *town, a *node, save, restore func()) {
			l := w.dial(a)
			w.run(time.Second)
			a.stalled = true
			save()
			w.settle()
			l.hangUp()
			a.stalled = false
			restore()
		},
		"and has said so": func(w *town, a *node, save, restore func()) {
			w.visit(a, save)
			restore()
			l := w.dial(a)
			l.frozen[lane.Bulk] = true
			w.run(2 * noteDelay)
			l.hangUp()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newTown(t, "a", "b")
			a, b, data := n[0], n[1], random(5000)
			restore := a.backUp()
			w.isolate(a)
			lose(w, a, func() { a.put("f", data) }, func() { restore(); a.ExpectDepot(true) })
			w.wantParcels(1)
			parcels := w.depot.Parcels()
			lost := parcels[slices.IndexFunc(parcels, func(p *parcel.Sealed) bool { return !must.Get(parcel.Parse(p.Data)).IsNote() })]

			l := w.dial(b)
			w.stepUntil(func() bool { return len(b.book.Content) > 0 })
			rename := b.move("f", "g")
			w.stepUntil(func() bool { _, ok := b.Reached(rename, Deposited); return ok })
			w.stepUntil(func() bool {
				return !slices.ContainsFunc(w.depot.Parcels(), func(p *parcel.Sealed) bool { return p.ID == lost.ID })
			})
			l.hangUp()

			w.visit(a)
			a.wantFile("g", data)
		})
	}
}
