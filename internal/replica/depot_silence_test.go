package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/lane"
)

func TestADepotIsAwaitedForAsLongAsItIsOnlySlow(t *testing.T) {
	w, n := newTown(t, "a", "b")
	line := w.dial(n[0])
	w.run(time.Second)
	line.frozen[lane.Urgent] = true
	want := func(awaited bool, when string) {
		t.Helper()
		n[0].mu.Do(func() {
			if n[0].awaitsDepot(n[0].peers.pings+1) != awaited {
				t.Errorf("%s, it is awaited: %t", when, !awaited)
			}
		})
	}
	for range 2 * depotPatience / time.Second {
		line.session.Arriving()
		w.run(time.Second)
	}
	want(true, "while a frame trickles in")
	line.session.Unheeded(func() {
		w.run(2 * depotPatience)
		want(true, "while the device holds back")
	})
	w.run(2 * depotPatience)
	want(false, "after a silence")
}
