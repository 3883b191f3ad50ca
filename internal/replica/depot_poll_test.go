package replica

import (
	"context"
	"errors"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/parcel"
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

// Nothing else shows a keeper to be silent in its first seconds.
func TestWhatARemovedDeviceHasLeftIsKnownOnlyOnceEveryKeeperHasAnswered(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	desktop := n[1]
	w.remove(desktop, n[0])
	l := w.dial(desktop)
	l.session.TakesPolls()
	for _, silent := range []bool{true, false} {
		if w.run(time.Second); !desktop.MayLackLeftWork() {
			t.Fatal("it takes the listing for all")
		}
		asked := l.session.pollSent
		w.others = append(w.others, func() bool {
			number := l.session.pollSent
			if asked == 0 || number <= asked {
				return false
			}
			asked = 0
			return l.session.Receive(lane.Urgent, new(parcel.Codec).Append(nil, &parcel.Polled{Number: number, Short: silent})) == nil
		})
		err := desktop.during(func(ctx context.Context) error {
			_, short, err := desktop.CollectAll(ctx)
			if short != silent || desktop.Depot().Short != silent {
				t.Errorf("with a silent keeper %t, it is short %t: %+v", silent, short, desktop.Depot())
			}
			return err
		})
		if err != nil || desktop.MayLackLeftWork() != silent {
			t.Fatalf("with a silent keeper %t: %v", silent, err)
		}
	}
}
