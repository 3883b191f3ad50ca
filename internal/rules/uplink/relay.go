package uplink

import (
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/circle"
)

// relayed is an item that waits to be passed on, and the members after the next.
type relayed struct {
	Item
	route []circle.DeviceID
	at    time.Time
	held  bool
}

// maxHold bounds the wait for a Release.
const maxHold = 400 * time.Millisecond

// Relay queues items for the first member of a route that is in reach. What came on the
// urgent lane is of a save that someone waits for. It is held until Release, or this
// device's receipt would queue behind it in the router.
func (s *Scheduler) Relay(route []circle.DeviceID, came lane.Lane, items []Item, now time.Time) {
	for n, id := range route {
		i := slices.IndexFunc(s.peers, func(p *Peer) bool { return p.Report.ID == id })
		if i < 0 || s.peers[i].silent() && n < len(route)-1 {
			continue
		}
		p := s.peers[i]
		if came == lane.Bulk { // The save has turned out to be large.
			p.release()
		}
		for _, item := range items[:min(len(items), MaxChunks-len(p.relay))] {
			p.relay = append(p.relay, relayed{item, route[n+1:], now, came == lane.Urgent})
		}
		return
	}
}

// Release is called when a receipt has been queued.
func (s *Scheduler) Release() {
	for _, p := range s.peers {
		p.release()
	}
}

// release frees the items that are held, which are the last.
func (p *Peer) release() {
	for i := len(p.relay) - 1; i >= 0 && p.relay[i].held; i-- {
		p.relay[i].held = false
	}
}

// relayAt returns when the next item may be passed on, or the zero time if there is none.
func (p *Peer) relayAt() time.Time {
	if len(p.relay) == 0 {
		return time.Time{}
	} else if p.relay[0].held {
		return p.relay[0].at.Add(maxHold)
	}
	return p.relay[0].at
}

func (p *Peer) relays(now time.Time) bool {
	return len(p.relay) > 0 && (!p.relay[0].held || !now.Before(p.relayAt()))
}

// dropStale gives up the chunks that this device is too slow or too busy to pass on.
// The members further along then fetch those from all who have them.
func (p *Peer) dropStale(now time.Time) {
	for len(p.relay) > 0 && p.relay[0].Step == Piece && now.Sub(p.relay[0].at) > 2*stuckTime+2*p.transfer(usualChunk) {
		pop(&p.relay)
	}
}
