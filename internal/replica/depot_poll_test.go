package replica

import (
	"errors"
	"testing"
	"time"

	"lockbox/internal/base/lane"
)

// syncUntilCut starts a sync on b, whose depot has a large file, and ends the session before the content has come.
func syncUntilCut(t *testing.T) (w *town, b *node, barrier *Receipt, data []byte) {
	w, n := newTown(t, "a", "b")
	a, b, data := n[0], n[1], random(4<<20)
	w.visit(a, func() { a.put("video", data) })
	l := w.dial(b)
	t.Cleanup(b.PollKeepers())
	barrier = b.Barrier(Deposited)
	l.frozen[lane.Bulk] = true
	w.stepUntil(func() bool { b.Reached(barrier, Deposited); return barrier.barrier.answered })
	l.hangUp()
	w.run(time.Second)
	b.wantLevel(barrier, Deposited, false)
	return w, b, barrier, data
}

func TestSyncGoesOnWithTheNextKeeper(t *testing.T) {
	w, b, barrier, data := syncUntilCut(t)
	w.dial(b)
	w.stepUntil(func() bool { _, ok := b.Reached(barrier, Deposited); return ok })
	if _, err := b.Collected(barrier); err != nil || b.Status().Absent > 0 {
		t.Errorf("it ends with %v, and lacks %d files", err, b.Status().Absent)
	}
	b.wantFile("video", data)
}

func TestSyncFailsIfTheDepotGoesBeforeItHasGivenAll(t *testing.T) {
	w, b, barrier, _ := syncUntilCut(t)
	b.DepotUnreachable()
	w.run(5 * time.Second)
	b.wantLevel(barrier, Deposited, true)
	if _, err := b.Collected(barrier); !errors.Is(err, ErrUncollected) {
		t.Errorf("it ends with %v", err)
	}
}

func TestSyncThatASleepInterruptsAsksAgain(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b, data := n[0], n[1], random(4<<20)
	w.isolate(a)
	b.put("video", data)
	w.connect(a, b).urgentOnly = true
	barrier := a.Barrier(Synced)
	w.stepUntil(func() bool { a.Reached(barrier, Synced); return barrier.barrier.answered })
	a.sleepThrough(func() {})
	a.wantLevel(barrier, Synced, false)
	w.connect(a, b)
	w.stepUntil(func() bool { _, ok := a.Reached(barrier, Synced); return ok })
	w.isolate(a)
	a.wantFile("video", data)
}
