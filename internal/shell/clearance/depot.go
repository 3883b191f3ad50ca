package clearance

import (
	"context"
	"sync/atomic"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/replica"
)

// ReachedDepot says whether the device has got through to a depot. If no hub can vouch for the log, a
// held device talks to that depot after Patience, as it would to a member. It stays held for all else.
func (w *Watch) ReachedDepot(reached bool) {
	if !reached {
		w.depotAt.Store(nil)
	} else if w.depotAt.CompareAndSwap(nil, new(time.Now())) {
		w.Look()
	}
}

// Lapsed yields once the device has lost contact. A depot then counts only if it is reached afresh.
func (w *Watch) Lapsed() <-chan struct{} { return w.lapsed }

// freeDepot gives a held device that leave, or returns how long it has yet to wait for it.
func (w *Watch) freeDepot() (wait time.Duration) {
	at := w.depotAt.Load()
	if at == nil {
		return 0
	} else if at != w.depotSeen {
		w.depotSeen, w.depotRan = at, w.ran.Read()
	}
	if wait = Patience - (w.ran.Read() - w.depotRan); wait > 0 {
		return min(wait, pace.Step)
	}
	w.core.TalkTo(replica.AnyDepot, leave)
	w.depot.open()
	return 0
}

// A transfer can fill a slow line for so long that the hub's heartbeats come late. The device is then held
// as if it were cut off. To reset the transfer would lose what is on its way, each time, so its frames only wait.

// A depotGate is what the Watch shares with the goroutines that carry a depot's frames.
type depotGate struct {
	shut  atomic.Pointer[chan struct{}] // nil while frames may pass
	count atomic.Pointer[func() uint64]
}

func (g *depotGate) open() {
	if shut := g.shut.Swap(nil); shut != nil {
		close(*shut)
	}
}

func (g *depotGate) signs() uint64 {
	if count := g.count.Load(); count != nil {
		return (*count)()
	}
	return 0
}

// FollowDepot gives the Watch a count of the packets that have come on a depot's connection, until stop is called.
func (w *Watch) FollowDepot(signs func() uint64) (stop func()) {
	w.depot.count.Store(&signs)
	return func() { w.depot.count.Store(nil) }
}

// HeedDepot is Heed for a depot's frame. It also returns when ctx ends, and the frame must then be dropped.
func (w *Watch) HeedDepot(ctx context.Context) {
	if shut := w.depot.shut.Load(); shut != nil {
		select {
		case <-*shut:
		case <-ctx.Done():
		}
	}
	w.Heed()
}

// holdBesideDepot is hold for a device that still hears its depot.
func (w *Watch) holdBesideDepot(ctx context.Context) {
	w.depot.shut.CompareAndSwap(nil, new(make(chan struct{})))
	w.beginHold(ctx)
	w.core.TalkOnlyToDepot(leave)
	w.reviewPause(true)
}
