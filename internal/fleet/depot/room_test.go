package depot_test

import (
	"testing"
	"time"

	"lockbox/internal/base/disk"
)

func TestAKeeperWithNoRoomSaysThatOthersHaveMore(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		d := &tightDisk{Dir: h.Disk.(disk.Dir), under: "depot"}
		w.restart(h, func() { h.Disk = d })
		first := w.save(h, 1)
		w.Pass(time.Second)
		d.tight.Store(true)
		second, c := w.save(w.Hubs[1], 1), w.call(h, w.b)
		w.Pass(time.Second)
		if listed, err := c.Listed(); err != nil || len(listed) != 1 || !c.Partial.Load() {
			t.Fatalf("it lists %d parcels, as partial: %v, %v", len(listed), c.Partial.Load(), err)
		}
		d.tight.Store(false)
		w.Pass(time.Minute)
		if w.holds(h, first, second); c.Partial.Load() {
			t.Fatal("it is still partial")
		}
	})
}
