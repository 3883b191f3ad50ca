package replica

import (
	"fmt"
	"testing"
	"time"
)

func TestASaveGoesThroughFewOfTheParcelsThatWait(t *testing.T) {
	const waiting, saves = 600, 10
	w, n := newTown(t, "laptop", "desktop")
	laptop := n[0]
	w.saveApart(laptop, waiting, func(i int) { laptop.put(fmt.Sprint("note", i%7), random(40)) })
	w.visit(laptop, func() {
		before := laptop.depot.listing.Visits()
		for range saves {
			save := laptop.put("note0", random(40))
			w.run(time.Second)
			laptop.wantLevel(save, Deposited, true)
			laptop.Status()
		}
		if visits := laptop.depot.listing.Visits() - before; w.parcels() < waiting || visits > saves*waiting/4 {
			t.Errorf("%d saves have gone through %d parcels, with %d in the depot", saves, visits, w.parcels())
		}
	})
}
