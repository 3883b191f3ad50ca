package replica

import (
	"slices"
	"testing"
	"time"

	"lockbox/internal/rules/circle"
)

func TestSyncPassesOverAMemberWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	w, n := newWorld(t, "laptop", "desk", "server")
	laptop, desk, server := n[0], n[1], n[2]
	wantPassed := func(barrier *Receipt, want bool) {
		t.Helper()
		if silent, passed := laptop.PassOverSilent(barrier); passed != want || !slices.Contains(silent, server.self) {
			t.Fatalf("%d are silent, passed over: %t", len(silent), passed)
		}
		laptop.wantLevel(barrier, Synced, want)
	}
	server.stalled = true
	laptop.put("file", random(100))
	barrier := laptop.Barrier(Synced)
	w.run(time.Second)
	wantPassed(barrier, false)
	w.run(answerPatience)
	laptop.wantLevel(barrier, Synced, false)
	if wantPassed(barrier, true); !slices.Equal(barrier.Asked(), []circle.DeviceID{desk.self}) {
		t.Errorf("asked: %v", barrier.Asked())
	}

	desk.stalled = true
	barrier = laptop.Barrier(Synced)
	w.run(answerPatience + time.Second)
	wantPassed(barrier, false)
}
