package replica

import (
	"testing"
	"time"
)

func TestSyncStillFailsForALostFileAfterAMemberGoes(t *testing.T) {
	w, n := newWorld(t, "b", "c")
	n[0].put("f", random(3<<20))
	w.run(time.Second)
	w.isolate(n[0])
	n[0].erase("store/chunks")
	n[1].erase("store/chunks")
	w.connectAll()
	w.run(10 * lossDelay)
	a := w.admit(n[0], "a")
	w.connectAll()
	w.run(10 * lossDelay)
	if s := n[0].Status(); s.Unsynced > 0 || s.Unheld != 1 || s.AbsentThin != 1 {
		t.Errorf("a file that is nowhere is said to be only here: %+v", s)
	}
	barrier := a.Barrier(Synced)
	w.run(time.Second)
	a.wantLevel(barrier, Synced, false)
	w.isolate(n[1])
	w.run(2 * reconnectTime)
	a.wantLevel(barrier, Synced, false)
	n[0].remove("f")
	w.run(time.Second)
	a.wantLevel(barrier, Synced, true)
}

func TestSyncWaitsForAMemberWhoseConnectionIsReplaced(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	w.between(a, b).urgentOnly = true
	b.put("f", random(3<<20))
	barrier := a.Barrier(Synced)
	w.run(time.Second)
	a.wantLevel(barrier, Synced, false)
	w.isolate(a)
	a.wantLevel(barrier, Synced, false)
	w.connect(a, b).urgentOnly = true
	for w.step() {
		a.wantLevel(barrier, Synced, false)
	}
	w.isolate(a)
	w.run(2 * reconnectTime)
	a.wantLevel(barrier, Synced, true) // It is away after all.
}

func TestWaitForAllOutlastsAReplacedConnection(t *testing.T) {
	w, n := newWorld(t, "a", "b", "slow")
	a := n[0]
	n[2].stalled = true
	receipt := a.write("f0")
	w.run(time.Second)
	a.wantLevel(receipt, All, false)
	w.isolate(n[2])
	a.wantLevel(receipt, All, false)
	w.run(2 * reconnectTime)
	a.wantLevel(receipt, All, true)
}
