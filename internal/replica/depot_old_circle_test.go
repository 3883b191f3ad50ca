package replica

import (
	"fmt"
	"testing"
	"time"
)

func TestAnOldCircleNoticesARestoredDisk(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop, data := n[0], n[1], random(5000)
	w.together(laptop, desktop, func() {
		for i := range 3200 {
			laptop.mkdir(fmt.Sprint(i))
			laptop.mu.Do(laptop.author.endChains) // as a start does
		}
	})
	restore := desktop.backUp()
	w.isolate(desktop)
	w.together(laptop, desktop, func() { laptop.put("thesis", data) })
	restore()
	desktop.ExpectDepot(true)
	w.run(time.Second)
	w.shift(desktop, laptop, desktop, laptop)
	desktop.wantFile("thesis", data)
	laptop.wantUnsynced(0)
	w.wantParcels(0)
}
