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

// replacedUnsent returns a save whose successor is on a and b. The third has only headers, and
// has proposed a checkpoint that removes the save. Only a has taken that on so far.
func replacedUnsent(t *testing.T, replace func(a *node)) (*world, []*node, *Receipt) {
	w, n := newWorld(t, "a", "b", "behind")
	a, behind := n[0], n[2]
	w.isolate(a)
	receipt := a.put("f", random(2<<20))
	a.put("other", random(2<<20))
	replace(a)
	w.isolate(behind)
	w.connect(a, n[1])
	w.run(time.Second)
	behind.cfg.CacheSize = 1
	behind.restart(func() {})
	w.connectAll()
	w.run(5 * time.Second)
	for _, n := range n {
		n.expireAll()
	}
	behind.checkpoints.Wanted = true
	behind.alarms[Reconcile].Soon()
	w.isolate(n[1])
	w.stepUntil(func() bool { return a.archive.log.Dead().Has(receipt.last) })
	w.between(a, behind).frozen = true
	w.stepUntil(func() bool { return a.archive.tree.Get(receipt.last) == nil })
	return w, n, receipt
}

func TestAMemberWithoutTheSuccessorHoldsNoSaveThatACheckpointHasRemoved(t *testing.T) {
	w, n, receipt := replacedUnsent(t, func(a *node) { a.put("f", random(2<<20)) })
	for range 2 {
		if holders, ok := n[0].Reached(receipt, Synced); !ok || slices.Contains(holders, n[2].self) {
			t.Errorf("synced %t, on %d members", ok, len(holders))
		}
		w.between(n[0], n[2]).frozen = false
		w.run(time.Second)
	}
}

func TestADeletedSaveIsHeldWithTheCheckpointThatRemovesIt(t *testing.T) {
	w, n, receipt := replacedUnsent(t, func(a *node) { a.remove("f") })
	for _, has := range []bool{false, true} {
		if holders, ok := n[0].Reached(receipt, Synced); !ok || slices.Contains(holders, n[2].self) != has {
			t.Errorf("with the checkpoint %t: synced %t, on %d members", has, ok, len(holders))
		}
		w.between(n[0], n[2]).frozen = false
		w.run(time.Second)
	}
}
