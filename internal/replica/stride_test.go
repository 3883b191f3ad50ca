package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/tempo"
)

func TestBulkStepsAreShortOnlyWhileSavesAreMade(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	want := func(when string, short bool) {
		t.Helper()
		for _, n := range n {
			lease := n.Lease(lane.Bulk)
			defer lease.Release()
			if got := lease.Stride(); (got == tempo.ShortStep) != short {
				t.Errorf("%s, %s takes steps of %d", when, n.name, got)
			}
		}
	}
	n[0].fill(250)
	w.settle()
	want("after an import", false)
	n[0].put("file", random(100))
	w.settle()
	want("after a save", true)
	w.run(time.Second)
	want("a second later", false)
}
