package replica

import (
	"slices"
	"testing"
	"time"
)

func TestBareHeaderIsNoCopyOfWhatACheckpointHasRemoved(t *testing.T) {
	w, n := newWorld(t, "a", "b", "behind")
	a, behind := n[0], n[2]
	w.between(a, behind).urgentOnly, w.between(n[1], behind).urgentOnly = true, true
	receipt := a.put("f", random(2<<20))
	d := receipt.Versions[0].Dot
	a.write("g0") // This brings the header along.
	w.stepUntil(func() bool { return a.book.Peer(behind.self).Headers.Has(d) })
	w.isolate(behind)
	a.remove("f")
	w.run(time.Second)
	a.mu.Do(func() {
		a.historian.purged.AddAll(a.archive.tree.Past)
		a.collector.Demand()
	})
	w.stepUntil(func() bool { return a.archive.tree.Get(d) == nil })
	if holders, ok := a.Reached(receipt, Synced); !ok || slices.Contains(holders, behind.self) {
		t.Errorf("synced %t, on %d members", ok, len(holders))
	}
}
