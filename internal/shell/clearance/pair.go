package clearance

import (
	"sync"
	"time"

	"lockbox/internal/rules/circle"
)

// JoinTime is how long after a join the sponsor and the newcomer need not wait for each
// other. The owner has just used the phrase on one, and the code on the other.
const JoinTime = time.Minute

// pairs has the members that this device has just admitted, or been admitted by.
type pairs struct {
	mu sync.Mutex
	of map[circle.DeviceID]*pair
}

type pair struct{ joined, met time.Time }

// Joined says that this device admitted a member, or was admitted by it, at that time.
// The two may talk while this one is held, until they have been in touch for Patience.
// That ends sooner if this device sleeps or moves, or JoinTime passes.
func (w *Watch) Joined(member circle.DeviceID, at time.Time) {
	w.pairs.mu.Lock()
	defer w.pairs.mu.Unlock()
	w.pairs.of[member] = &pair{joined: at}
	w.Look()
}

// renewPairs gives each pair what is left of its time, or with over, none.
func (w *Watch) renewPairs(over bool) {
	w.pairs.mu.Lock()
	defer w.pairs.mu.Unlock()
	if len(w.pairs.of) == 0 {
		return
	}
	members, _ := w.members.Contact()
	for _, id := range members {
		if p := w.pairs.of[id]; p != nil && p.met.IsZero() {
			p.met = time.Now()
		}
	}
	for id, p := range w.pairs.of {
		left := JoinTime - age(p.joined)
		if !p.met.IsZero() {
			left = min(left, Patience+overlap-age(p.met))
		}
		if over || left <= 0 || left > JoinTime || w.hub == nil {
			left = 0
			delete(w.pairs.of, id)
		}
		w.core.TalkTo(id, min(left, leave))
	}
}

// overlap keeps a pair's leave from running out just before the device's patience does.
const overlap = time.Second
