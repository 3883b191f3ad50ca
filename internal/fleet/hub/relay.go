package hub

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/fleet/budget"
	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
)

const (
	answerTimeout = 5 * time.Second
	// drainTimeout is how long one direction of a stream outlives the other.
	drainTimeout = 5 * time.Second
	// inviteStream is how long a newcomer's stream lasts.
	inviteStream = time.Minute
	// streamsPerDevice allows a session with every other member, and three sets of stripes.
	streamsPerDevice = 4 * circle.MaxMembers
)

// relay joins pairs of connections. Each stream has connections of its own, so
// nothing on a device's session ever waits behind relayed bytes.
type relay struct {
	*server
	queue   relayQueue
	stripes atomic.Int64

	mu      sync.Mutex
	ringing map[wire.Token]*stream
	invites map[wire.Token]invite
}

type invite struct {
	sponsor *session
	until   time.Time
}

// A stream runs between two members. A newcomer's has its sponsor at both ends.
type stream struct {
	from, to circle.DeviceID
	stripe   bool // its pair has two others
	answered chan *wire.Conn
	ended    chan struct{}
	cut      context.CancelFunc
}

func newRelay(s *server) *relay {
	return &relay{
		server: s, queue: newRelayQueue(s.limits.RelayMbit),
		ringing: map[wire.Token]*stream{}, invites: map[wire.Token]invite{},
	}
}

func (r *relay) openInvite(sponsor *session, m *wire.Invite) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(sponsor.tickets) == wire.MaxInvites {
		r.dropTicket(sponsor, sponsor.tickets[0])
		sponsor.tickets = sponsor.tickets[1:]
	}
	sponsor.tickets = append(sponsor.tickets, m.Ticket)
	r.invites[m.Ticket] = invite{sponsor, time.Now().Add(time.Duration(m.Seconds) * time.Second)}
}

func (r *relay) closeInvites(sponsor *session) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, ticket := range sponsor.tickets {
		r.dropTicket(sponsor, ticket)
	}
}

func (r *relay) dropTicket(sponsor *session, ticket wire.Token) {
	if r.invites[ticket].sponsor == sponsor {
		delete(r.invites, ticket)
	}
}

func (r *relay) dial(ctx context.Context, c *wire.Conn, from circle.DeviceID, m *wire.Dial) *wire.Refusal {
	room := r.store.find(m.Circle)
	if room == nil || !room.dossier().Log.Live(from) || from == m.Peer {
		return errNotMember
	}
	return r.connect(ctx, c, room, from, m.Peer)
}

func (r *relay) knock(ctx context.Context, c *wire.Conn, ticket wire.Token) *wire.Refusal {
	r.mu.Lock()
	invite := r.invites[ticket]
	r.mu.Unlock()
	if time.Now().After(invite.until) {
		return wire.Refuse(wire.Unreachable, "no device is waiting there with that invite")
	}
	ctx, cancel := context.WithTimeout(ctx, inviteStream)
	defer cancel()
	return r.connect(ctx, c, invite.sponsor.room, invite.sponsor.device, invite.sponsor.device)
}

// connect rings a device and, if it answers, relays until either end stops.
func (r *relay) connect(ctx context.Context, c *wire.Conn, room *room, from, to circle.DeviceID) *wire.Refusal {
	r.streams.Add(1)
	defer r.streams.Add(-1)
	if r.shortOfFiles() {
		return wire.Refuse(wire.Full, "the hub has too few open files left to relay")
	}
	ctx, cut := context.WithCancel(ctx)
	defer cut()
	st := &stream{from: from, to: to, answered: make(chan *wire.Conn, 1), ended: make(chan struct{}), cut: cut}
	defer close(st.ended)
	ring := &wire.Ring{Circle: room.id, Device: to, Hub: r.addr}
	_, _ = rand.Read(ring.Token[:]) // It never fails.
	r.mu.Lock()
	r.ringing[ring.Token] = st
	r.mu.Unlock()
	defer r.pickUp(ring.Token, to)
	if refusal := room.ring(st, ring, r.stripes.Load() >= int64(r.limits.Stripes)); refusal != nil {
		return refusal
	}
	defer room.hangUp(st)
	if st.stripe {
		r.stripes.Add(1)
		defer r.stripes.Add(-1)
	}
	select {
	case other := <-st.answered:
		r.splice(ctx, room, c, other)
		return nil
	case <-time.After(answerTimeout):
	case <-ctx.Done():
	}
	return wire.ErrAbsent
}

// pickUp returns the stream that is ringing for a device, once.
func (r *relay) pickUp(token wire.Token, device circle.DeviceID) *stream {
	r.mu.Lock()
	defer r.mu.Unlock()
	st := r.ringing[token]
	if st == nil || st.to != device {
		return nil
	}
	delete(r.ringing, token)
	return st
}

func (r *relay) answer(c *wire.Conn, device circle.DeviceID, token wire.Token) *wire.Refusal {
	st := r.pickUp(token, device)
	if st == nil {
		return wire.ErrAbsent
	}
	st.answered <- c
	<-st.ended
	return nil
}

func (r *relay) splice(ctx context.Context, room *room, a, b *wire.Conn) {
	r.metrics.streams.Add(1)
	defer r.metrics.streams.Add(-1)
	ctx, cut := context.WithCancel(ctx)
	defer cut()
	context.AfterFunc(ctx, func() { a.Close(); b.Close() })
	a.Write(0, &wire.Done{})
	b.Write(0, &wire.Done{})
	x, y := a.Stream(), b.Stream()
	link.KeepAlive(x)
	link.KeepAlive(y)
	ended := make(chan struct{}, 2)
	go func() { r.copy(ctx, room, x, y); ended <- struct{}{} }()
	go func() { r.copy(ctx, room, y, x); ended <- struct{}{} }()
	<-ended
	defer time.AfterFunc(drainTimeout, cut).Stop()
	<-ended
}

// copy relays one direction.
func (r *relay) copy(ctx context.Context, room *room, dst, src wire.Stream) {
	defer func() { _ = dst.CloseWrite() }() // The stream ends soon either way.
	buf := make([]byte, quantum)
	var tab budget.Tab
	for {
		n, err := src.Read(buf)
		if n > 0 {
			if r.queue.await(ctx, room.turn, n) != nil {
				return
			}
			tab.Step(&r.budget, budget.Relay, n)
			if _, err := dst.Write(buf[:n]); err != nil {
				return
			}
			r.metrics.relayed.Add(int64(n))
		}
		if err != nil {
			return
		}
	}
}

// ring registers a stream between two online members, and rings the second. A
// crowded hub keeps its room for sessions, of which a pair needs two at most.
func (r *room) ring(st *stream, m *wire.Ring, crowded bool) *wire.Refusal {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.present(st.from) || !r.present(st.to) {
		return wire.ErrAbsent
	}
	open, alike := 0, 0
	for _, other := range r.streams {
		if other.from == st.from {
			if open++; other.to == st.to {
				alike++
			}
		}
	}
	if st.stripe = alike >= 2 && st.from != st.to; st.stripe && crowded {
		return wire.Refuse(wire.Full, "the hub has no room for stripes")
	}
	if open >= streamsPerDevice {
		return wire.Refuse(wire.Full, "this device has too many relayed streams")
	}
	if r.turn == nil {
		r.turn = &relayTurn{taken: make(chan struct{}, 1)}
	}
	r.streams = append(r.streams, st)
	_, conn := r.locate(st.to)
	conn.Send(m)
	return nil
}

// inTouch reports whether a member is online, or watches this hub, as it still does when its own has died.
func (r *room) inTouch(device circle.DeviceID) bool {
	return r.present(device) || r.dossier().Log.Live(device) && slices.ContainsFunc(r.watching(), func(s *session) bool { return s.device == device })
}

// passRing passes on another hub's ring, to the device or, if onward, to its hub.
func (r *room) passRing(m *wire.Ring, onward bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s := r.session(m.Device); s != nil {
		s.conn.Send(m)
	} else if _, via := newest(r.hosts, m.Device); via != nil && onward {
		via.Send(m)
	}
}

func (r *room) hangUp(st *stream) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.streams = slices.DeleteFunc(r.streams, func(other *stream) bool { return other == st })
}
