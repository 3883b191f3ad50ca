package depot

// A keeper that is swamped still answers, so its devices would stay, where a dead one's have moved on in a second. So it sends them
// away, but only while another keeper has time. If all are swamped, each move would only add to their work. journal/overload.md has more.

import (
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/shell/hub/wire"
)

// sendAwayEvery lets a device stay that comes back at once, since no other keeper may be in its reach.
const sendAwayEvery = 30 * time.Second

// Takes reports whether the depot would take deposits from more devices.
func (d *Depot) Takes() bool { return !d.options.Off && !d.draining() && d.takes(false) }

// sendAway ends a member's conversation, if another keeper would serve it sooner. It is called for each frame, so those
// go that would have to wait, and only until the queue is short again. A newcomer has nothing to lose, and goes for a while longer.
func (t *talk) sendAway(newcomer bool) {
	a, d := t.account, t.account.depot
	if t.bulk || t.withKeeper() {
		return
	} else if load := d.budget.State(); !load.Swamped && (!newcomer || !load.Recovering) {
		return
	} else if others, _ := d.hub.Keepers(a.id); !slices.ContainsFunc(others, d.hub.Calm) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if time.Since(a.sentAway[t.device]) < sendAwayEvery {
		return
	} else if a.sentAway == nil {
		a.sentAway = map[circle.DeviceID]time.Time{}
	}
	a.sentAway[t.device] = time.Now()
	d.counts.sentAway.Add(1)
	t.party.End(parcel.Behind)
	t.wake()
}

// whileQueued is called now and then while a member's frame waits for its turn. Its heartbeats lie unread meanwhile,
// and it must not take a busy hub for a dead one.
func (t *talk) whileQueued(pipe *wire.Pipe) {
	pipe.Ping()
	t.sendAway(false)
}
