package replica

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

// byTurns has two laptops edit one file in turn, and a desktop that has slept evict both. The last turn begins at late.
func byTurns(t *testing.T) (w *town, desktop, a, b *node, late time.Time) {
	w, n := newTown(t, "desktop", "one", "two")
	desktop, a, b = n[0], n[1], n[2]
	for turn := range 7 {
		laptop := n[1+turn%2]
		late = w.now
		w.visit(laptop, func() { laptop.put("report", fmt.Append(nil, "turn ", turn)) })
	}
	w.remove(desktop, a)
	w.remove(desktop, b)
	return w, desktop, a, b, late
}

func TestTwoDevicesThatWorkedByTurnsNeedOneRecoveryEach(t *testing.T) {
	w, desktop, a, b, _ := byTurns(t)
	w.visit(desktop, func() {
		if err := desktop.recover(a); !errors.Is(err, ErrLeftIncomplete) || !strings.Contains(err.Error(), "what two has left") {
			t.Errorf("the first recovery: %v", err)
		}
		desktop.wantFile("report", []byte("turn 0"))
		if err := desktop.recover(b); err != nil {
			t.Errorf("the second recovery: %v", err)
		}
		if desktop.wantFile("report", []byte("turn 6")); desktop.Status().Left != nil {
			t.Errorf("still left: %v", desktop.Status().Left)
		}
	})
}

func TestARecoveryTakesOfAnotherDeviceOnlyWhatWasAgreedTo(t *testing.T) {
	t.Run("before a time", func(t *testing.T) {
		w, desktop, a, b, late := byTurns(t)
		w.visit(desktop, func() {
			_ = desktop.during(func(ctx context.Context) error { _, err := desktop.TakeLeft(ctx, a.self, late); return err })
			if err := desktop.recover(b); err != nil {
				t.Error(err)
			}
			desktop.wantFile("report", []byte("turn 5"))
		})
	})
	t.Run("nothing", func(t *testing.T) {
		w, desktop, _, b, _ := byTurns(t)
		w.visit(desktop, func() {
			if err := desktop.recover(b); !errors.Is(err, ErrLeftIncomplete) || len(desktop.archive.bodies()) > 0 {
				t.Errorf("%v, with %v taken", err, desktop.archive.bodies())
			}
		})
	})
	t.Run("and then discarded", func(t *testing.T) {
		w, desktop, a, b, _ := byTurns(t)
		w.visit(desktop, func() { _ = desktop.recover(a) })
		w.discard(desktop, a)
		w.visit(desktop, func() {
			if err := desktop.recover(b); !errors.Is(err, ErrLeftIncomplete) {
				t.Error(err)
			}
			desktop.wantFile("report", []byte("turn 1"))
		})
	})
}
