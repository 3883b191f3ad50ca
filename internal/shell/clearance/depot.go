package clearance

import (
	"time"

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
	} else if wait = Patience - min(time.Since(*at), time.Since(w.heldAt)); wait > 0 {
		return wait
	}
	w.core.TalkTo(replica.AnyDepot, leave)
	return 0
}
