package uplink

import (
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// relayed is an item that waits to be passed on, and the members after the next.
type relayed struct {
	Item
	route []circle.DeviceID
	at    time.Time
}

// A relay has the items that came on one lane, and wait to be passed on to one peer.
type relay struct {
	items []relayed
	// held counts the items from the first that is held to the last of all.
	held int
	// ending has the versions whose Last item is among them.
	ending causal.Set
}

// maxHold bounds the wait for a Release.
const maxHold = 400 * time.Millisecond

// Relay queues items for the first member of a route that is in reach. What came on the
// urgent lane is of a save that someone waits for, and goes on ahead of all bulk. The first peer
// holds it until Release, or the receipt that makes it synced would queue behind it in the router.
func (s *Scheduler) Relay(route []circle.DeviceID, came lane.Lane, items []Item, now time.Time) {
	for n, id := range route {
		i := slices.IndexFunc(s.peers, func(p *Peer) bool { return p.Report.ID == id })
		if i < 0 || s.peers[i].silent() && n < len(route)-1 {
			continue
		}
		p := s.peers[i]
		if came == lane.Bulk { // The save may have turned out to be large.
			p.relays[lane.Urgent].release()
		}
		rest, held := route[n+1:], came == lane.Urgent && s.heads(route)
		if came == lane.Urgent { // Those that were passed over may only be busy, or out of this device's reach.
			rest = slices.Concat(rest, route[:n])
		}
		for _, item := range items {
			if came == lane.Urgent && item.Step == Header {
				p.demote()
			}
			p.relays[came].add(relayed{item, rest, now}, held)
		}
		return
	}
}

// demote is called when a save has turned out to be large. Its first chunks came on the urgent lane, and go on with the rest.
func (p *Peer) demote() {
	r := &p.relays[lane.Urgent]
	n := len(r.items)
	for n > 0 && r.items[n-1].Step == Piece {
		n--
	}
	for _, item := range r.items[n:] {
		p.relays[lane.Bulk].add(item, false)
	}
	r.items, r.held = r.items[:n], max(r.held-(len(r.items)-n), 0)
}

// heads reports whether this device is the first of a route, which then lacks only the author.
func (s *Scheduler) heads(route []circle.DeviceID) bool {
	before := 0
	for _, p := range s.peers {
		if p.onRoute() && !slices.Contains(route, p.Report.ID) {
			before++
		}
	}
	return before <= 1
}

// Release is called when a receipt has been queued.
func (s *Scheduler) Release() {
	for _, p := range s.peers {
		p.relays[lane.Urgent].release()
	}
}

func (r *relay) add(item relayed, held bool) {
	if len(r.items) == MaxChunks {
		return
	} else if held || r.held > 0 {
		r.held++
	}
	if r.items = append(r.items, item); item.Step == Last {
		r.ending.Add(item.Dot)
	}
}

func (r *relay) take() Item {
	item := pop(&r.items).Item
	if r.held = min(r.held, len(r.items)); item.Step == Last {
		r.ending.Remove(item.Dot)
	}
	return item
}

// release frees the items that are held.
func (r *relay) release() { r.held = 0 }

// relayAt returns when the next of what came on a lane may be passed on to p, or the zero time if there is none.
func (s *Scheduler) relayAt(p *Peer, came lane.Lane, now time.Time) time.Time {
	r := &p.relays[came]
	// These are chunks that this device is too slow or too busy to pass on. The members
	// further along then fetch them from all who have them.
	for len(r.items) > 0 && r.items[0].Step == Piece && now.Sub(r.items[0].at) > 2*stuckTime+2*p.transfer(usualChunk) {
		r.take()
	}
	if len(r.items) == 0 {
		return time.Time{}
	}
	at := now
	if r.held == len(r.items) {
		at = r.items[0].at.Add(maxHold)
	}
	if came == lane.Urgent && !s.queue.empty() && s.lentUntil.After(at) {
		return s.lentUntil
	}
	return at
}

func (s *Scheduler) mayRelay(p *Peer, came lane.Lane, now time.Time) bool {
	at := s.relayAt(p, came, now)
	return !at.IsZero() && !now.Before(at)
}

// takeRelayed returns the next item of a turn for passing on. Third copies must not starve
// this device's first ones, so while it has some, fresh saves get half of the uplink after the first Small.
func (s *Scheduler) takeRelayed(p *Peer, t Turn, now time.Time) (Item, bool) {
	came := t.Work.came()
	r := &p.relays[came]
	if !s.mayRelay(p, came, now) || !slices.Equal(r.items[0].route, t.Route) {
		return Item{}, false
	}
	item := r.take()
	if came == lane.Urgent && !s.queue.empty() {
		if earliest := now.Add(-p.transfer(Small)); s.lentUntil.Before(earliest) {
			s.lentUntil = earliest
		}
		s.lentUntil = s.lentUntil.Add(2 * p.transfer(int64(item.Chunk.Size)))
	}
	return item, true
}

// came is the lane on which the items of a turn for passing on have come.
func (w Work) came() lane.Lane {
	if w == Forward {
		return lane.Urgent
	}
	return lane.Bulk
}

// forwardLane is the lane on which fresh saves are passed on to the peer. On a link of unknown speed,
// only the bulk lane's window keeps a flood of them from queueing ahead of receipts.
func (p *Peer) forwardLane() lane.Lane {
	if p.expect(0) > 0 && p.takesUrgent(usualChunk) {
		return lane.Urgent
	}
	return lane.Bulk
}
