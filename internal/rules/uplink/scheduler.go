// Package uplink decides what a device sends next, and to whom. It does no I/O and
// reads no clock: its owner reports events, and asks for a Turn whenever a link can
// take a frame.
//
// A save is synced once one peer has it, and all peers share one uplink. So all that
// has one copy goes to one peer, the first, which is replaced when it is overdue. The
// first passes it on as it arrives, along a route through the other members:
//
//	author ──▶ first ──▶ second ──▶ third
//
// The uplink serves each Class before the next. Log records, reports and the chunks
// that a reader is blocked on are not scheduled: they lead the next urgent frame.
//
// Nothing here is needed for a right result. Whatever is dropped, or never passed
// on, a member pulls from whoever reports it.
package uplink

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
)

// Class is how pressing some work is. The lowest goes first.
type Class uint8

// The classes.
const (
	// Prompt is a fresh save that is small enough for the urgent lane.
	Prompt Class = iota
	// Awaited is a larger one, or what a program is about to read.
	Awaited
	// Backlog is all else that only this device has.
	Backlog
	// Needed is what a peer asks for because it has one copy, and the headers that a
	// peer lacks. One peer is served at a time.
	Needed
	// Further is every later copy.
	Further
	// Idle is the class of no work.
	Idle
)

// Work is what a frame is for.
type Work uint8

// The kinds of work.
const (
	Nothing Work = iota
	// Push is for first copies.
	Push
	// Copy is for this device's saves, to a peer that is not on their route. Tiny ones have none.
	Copy
	// Relay is for what another member has sent to be passed on.
	Relay
	// Forward is Relay for a fresh, small save.
	Forward
	// Answer is for what the peer has asked for, which the scheduler's owner keeps.
	Answer
)

// A Turn is leave to send one frame. Take gives its items.
type Turn struct {
	Work Work
	Lane lane.Lane
	// Budget is the size from which the frame takes no more.
	Budget int
	// Route has the members to which the receiver is to pass the frame's items on.
	Route []circle.DeviceID
}

// Scheduler is not safe for concurrent use. The zero Scheduler is ready. Call Review
// after each event.
type Scheduler struct {
	peers []*Peer // the quickest first, as of the last choice
	first *Peer
	// replaced counts the first peers that have been overdue since the queue was last
	// empty. When several are, the uplink itself is slow, and each is given longer.
	replaced int
	queue    queue
	begun    begun
	debts    [lane.Count][]debt
	// passing has the saves that have lately left along a route: the newer in [0].
	passing   [2]causal.Set
	passingAt time.Time
	// lentUntil is when fresh saves may next be passed on ahead of first copies.
	lentUntil time.Time
}

// Join adds a peer.
func (s *Scheduler) Join(p *Peer) { s.peers = append(s.peers, p) }

// Leave removes a peer. What only it was sent goes to another. If there is none all
// work is forgotten, and the owner adds it again when a peer joins.
func (s *Scheduler) Leave(p *Peer) {
	if s.peers = slices.DeleteFunc(s.peers, func(q *Peer) bool { return q == p }); len(s.peers) == 0 {
		*s = Scheduler{begun: s.begun}
	} else if p == s.first {
		s.recall()
	}
}

// Review replaces a first peer that is overdue, and wakes the lanes that may send. It
// returns when to call it again, or the zero time.
func (s *Scheduler) Review(now time.Time) (again time.Time) {
	if s.first != nil && s.queue.empty() && !s.owed() && !s.first.streaming(now) {
		s.first, s.replaced = nil, 0
	}
	s.head(now)
	if s.first != nil && len(s.peers) > 1 {
		if again = s.deadline(now); !again.IsZero() && !now.Before(again) {
			s.first.late = true
			again = s.replace(now)
		}
	}
	next := s.head(now)
	for _, p := range s.peers {
		for l := range lane.Count {
			work, _, at := s.offer(p, l, next, now)
			if again = earliest(again, at); work != Nothing {
				p.Link.Wake(l)
			}
		}
	}
	if s.first != nil && len(s.peers) > 1 && again.IsZero() {
		again = s.deadline(now)
	}
	return again
}

// Turn says what a lane's next frame is for.
func (s *Scheduler) Turn(p *Peer, l lane.Lane, now time.Time) Turn {
	next := s.head(now)
	work, trickle, _ := s.offer(p, l, next, now)
	t := Turn{Work: work, Lane: l, Budget: p.budget(l)}
	if p.lanes[l].offered = (time.Time{}); trickle {
		t.Budget = 1
	}
	switch work {
	case Push:
		t.Route = s.route()
	case Relay, Forward:
		t.Route = p.relays[work.came()].items[0].route
	case Answer:
		if p.servedUntil = (time.Time{}); p.Asked <= Needed && !trickle {
			p.served = p.Asked
			p.servedUntil = now.Add(stuckTime) // Sent soon says better.
		}
	case Nothing, Copy:
	}
	if l == lane.Bulk && work != Nothing {
		if p.last = work; work != Push {
			p.heldSince = time.Time{}
		}
	}
	return t
}

// Sent says how large a bulk frame has come out, and reports whether that calls for a Review. On a
// slow link one answer can hold all that the peer had asked for, so the peer keeps its place until
// it has had time to ask again. Under a limit, frames for others slow that answer, and add to the time.
func (s *Scheduler) Sent(p *Peer, bytes int, now time.Time) bool {
	for _, q := range s.peers {
		if q != p && now.Before(q.servedUntil) {
			q.servedUntil = q.servedUntil.Add(p.underLimit(bytes))
		}
	}
	if p.last != Answer || p.servedUntil.IsZero() {
		return false
	}
	p.servedUntil = now.Add(2 * p.transfer(int64(bytes)))
	return true
}

// Take returns the next item of a turn, while there is one.
func (s *Scheduler) Take(p *Peer, t Turn, now time.Time) (Item, bool) {
	switch t.Work {
	case Push:
		if j := s.head(now); p == s.first && j != nil && j.lane(p) == t.Lane {
			return s.push(j, t, now), true
		}
	case Copy:
		if q := &p.lanes[t.Lane].copies; len(*q) > 0 {
			return p.copyOf(pop(q), t.Lane, now), true
		}
	case Relay, Forward:
		return s.takeRelayed(p, t, now)
	case Nothing, Answer:
	}
	return Item{}, false
}

// offer returns the work that a lane may do now, given the next first copy. Work
// that is held back gets a trickle of single items, so that the peer does not take
// this device for dead, and at is when the next is due.
func (s *Scheduler) offer(p *Peer, l lane.Lane, next *Job, now time.Time) (work Work, trickle bool, at time.Time) {
	pushes := p == s.first && next != nil && next.lane(p) == l
	var forwardAt time.Time
	if len(p.relays[lane.Urgent].items) > 0 && l == p.forwardLane() {
		forwardAt = s.relayAt(p, lane.Urgent, now)
	}
	forwards := !forwardAt.IsZero() && !now.Before(forwardAt)
	switch {
	case l == lane.Bulk && forwards && (!pushes || next.large || !next.Fresh):
		work = Forward
	case l == lane.Bulk:
		work, trickle, at = s.offerBulk(p, pushes, next, now)
	case len(p.lanes[l].copies) > 0:
		work = Copy
	case pushes:
		work = Push
	case forwards:
		work = Forward
	}
	if !forwards {
		at = earliest(at, forwardAt)
	}
	if offered := &p.lanes[l].offered; work == Nothing {
		*offered = time.Time{}
	} else if offered.IsZero() {
		*offered = now
	}
	return work, trickle, at
}

func (s *Scheduler) offerBulk(p *Peer, pushes bool, next *Job, now time.Time) (work Work, trickle bool, at time.Time) {
	other, class := p.otherWork(s.mayRelay(p, lane.Bulk, now))
	if other == Nothing {
		p.heldSince = time.Time{}
	} else {
		if !s.outranked(p, class, next, now) && (!pushes || class < next.class(p) || p.last == Push) {
			return other, false, at
		}
		p.heldSince = cmp.Or(p.heldSince, now)
		if at = p.heldSince.Add(p.trickle()); !now.Before(at) {
			return other, true, time.Time{}
		}
		for _, q := range s.peers {
			if q != p && now.Before(q.servedUntil) {
				at = earliest(at, q.servedUntil)
			}
		}
	}
	if pushes && !s.outranked(p, next.class(p), nil, now) {
		return Push, false, at
	} else if pushes {
		at = earliest(at, now.Add(stuckTime)) // The reader may freeze.
	}
	return Nothing, false, at
}

// outranked reports whether more pressing work needs the uplink.
func (s *Scheduler) outranked(p *Peer, class Class, next *Job, now time.Time) bool {
	if f := s.first; next != nil && next.class(f) < class && f.holdsBack(p, next.lane(f), now) {
		return true
	}
	ahead := true
	for _, q := range s.peers {
		if q == p {
			ahead = false
			continue
		}
		asked := q.Asked
		if class == Needed && now.Before(q.servedUntil) {
			asked = min(asked, q.served)
		}
		if (asked < class || ahead && class == Needed && asked == Needed) && q.holdsBack(p, lane.Bulk, now) {
			return true
		}
	}
	return false
}

func earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// pop takes the first element of a queue, and frees the queue once it is empty.
func pop[T any](queue *[]T) T {
	var zero T
	first := (*queue)[0]
	(*queue)[0] = zero
	if *queue = (*queue)[1:]; len(*queue) == 0 {
		*queue = nil
	}
	return first
}
