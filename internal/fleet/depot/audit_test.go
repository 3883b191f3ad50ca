package depot_test

import (
	"testing"
	"time"

	"lockbox/internal/fleet/depot"
)

func TestAStoppedHubsDiskSaysWhatStillWaits(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		awaits := func(want int) {
			t.Helper()
			h.Stop()
			if all, err := depot.Awaited(h.Disk); err != nil || len(all) != want {
				t.Errorf("want %d deliveries, got %v: %v", want, all, err)
			}
			h.Start()
			w.Pass(5 * time.Second)
		}
		filed := w.save(h, 1)
		w.Pass(2 * time.Minute)
		fresh := w.save(h, 1)
		awaits(2)
		w.release(h, filed)
		awaits(2)
		w.release(h, fresh)
		awaits(0)
	})
}
