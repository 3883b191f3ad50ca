package uplink

import (
	"slices"
	"time"

	"lockbox/internal/rules/circle"
)

// relayed is an item that waits to be passed on, and the members after the next.
type relayed struct {
	Item
	route []circle.DeviceID
	at    time.Time
}

// Relay queues items for the first member of a route that is in reach.
func (s *Scheduler) Relay(route []circle.DeviceID, items []Item, now time.Time) {
	for n, id := range route {
		i := slices.IndexFunc(s.peers, func(p *Peer) bool { return p.Report.ID == id })
		if i < 0 || s.peers[i].silent() && n < len(route)-1 {
			continue
		}
		p := s.peers[i]
		for _, item := range items[:min(len(items), MaxChunks-len(p.relay))] {
			p.relay = append(p.relay, relayed{item, route[n+1:], now})
		}
		return
	}
}

// dropStale gives up the chunks that this device is too slow or too busy to pass on.
// The members further along then fetch those from all who have them.
func (p *Peer) dropStale(now time.Time) {
	for len(p.relay) > 0 && p.relay[0].Step == Piece && now.Sub(p.relay[0].at) > 2*stuckTime+2*p.transfer(usualChunk) {
		pop(&p.relay)
	}
}
