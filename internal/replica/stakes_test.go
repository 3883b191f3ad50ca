package replica

import (
	"testing"
	"time"
)

func TestWhatIsBeingCollectedIsNotOnlyHere(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	w.visit(laptop, func() { laptop.put("report", random(100)) })
	desktop.stalled = true
	w.dial(desktop)
	w.run(time.Second)
	if s := desktop.Status(); s.Unsynced != 1 || s.Arriving != 1 || s.ArrivingChanges != s.UnsyncedChanges {
		t.Fatalf("while its disk is busy: %+v", s)
	}
}
