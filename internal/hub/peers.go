package hub

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lockbox/internal/hub/wire"
	"lockbox/internal/org"
	"lockbox/internal/pace"
)

const (
	// refillGrace is how long a starting hub waits for others that refuse its
	// connections, in case they are starting too.
	refillGrace = 2 * time.Second
	// busyGrace is how long it waits for one that accepts them and then fails,
	// which may be overloaded, while no other has given it a full set of logs.
	busyGrace = 30 * time.Second
	// A peer's heartbeat queues behind the records that it has to verify.
	peerPatience = 2 * wire.Silence

	// calmRate is the most devices that come or go in a second outside a storm.
	calmRate = 50

	firstRedial = 50 * time.Millisecond
	lastRedial  = time.Second
)

// peers is a hub's links with the others. There are two connections between
// each pair: a hub pushes and pulls on the one that it dialled.
type peers struct {
	*server
	running sync.WaitGroup
	moved   chan struct{} // a link's state has changed
	calm    *rate.Limiter // runs dry in a storm
	// whole is set once this run has taken all that a whole hub holds, or all that
	// every other hub does. Until then the disk may be old or empty.
	whole atomic.Bool

	mu    sync.RWMutex
	links map[org.Hub]*peerLink // nil until the list is first followed
}

// A peerLink dials one other hub. The peers' lock guards its fields.
type peerLink struct {
	stop    context.CancelFunc
	nudge   chan struct{}
	conn    *wire.Conn // nil while it is down
	failed  bool       // its last connection or attempt did
	reached bool       // its last attempt found something listening
	vouched bool       // it has been pulled from while it was ready and whole
	pulled  bool       // all that it held has been taken, at least once
}

func newPeers(s *server) *peers {
	return &peers{server: s, moved: make(chan struct{}, 1), calm: rate.NewLimiter(calmRate, calmRate)}
}

// follow keeps a link to each other hub of a list.
func (p *peers) follow(ctx context.Context, list *org.HubList) {
	p.change(func() {
		if p.links == nil {
			p.links = map[org.Hub]*peerLink{}
		}
		for hub, l := range p.links {
			if l.conn != nil {
				l.conn.Send(&wire.Hubs{List: list.Marshal()})
			}
			if !slices.Contains(list.Hubs, hub) {
				l.stop()
				delete(p.links, hub)
			}
		}
		for _, hub := range list.Hubs {
			if p.links[hub] == nil && hub.Key != org.KeyOf(p.key) {
				ctx, stop := context.WithCancel(ctx)
				l := &peerLink{stop: stop, nudge: make(chan struct{}, 1)}
				p.links[hub] = l
				p.running.Go(func() { p.keep(ctx, hub, l) })
			}
		}
	})
}

// stop waits for the links, whose context has ended.
func (p *peers) stop() { p.running.Wait() }

func (p *peers) change(f func()) {
	p.mu.Lock()
	f()
	all, vouched := p.links != nil, false
	for _, l := range p.links {
		all, vouched = all && l.pulled, vouched || l.vouched
	}
	if all || vouched {
		p.whole.Store(true)
	}
	p.mu.Unlock()
	pace.Poke(p.moved)
}

// broadcast sends a frame to every other hub.
func (p *peers) broadcast(frame []byte) { p.toAll((*wire.Conn).SendFrame, frame) }

// gossip tells every other hub of a device. In a storm it gathers such news,
// since a packet to each hub for each device costs more than their handshakes.
func (p *peers) gossip(m *wire.Presence) {
	if frame := wire.Encode(0, m); p.calm.Allow() {
		p.broadcast(frame)
	} else {
		p.toAll((*wire.Conn).SendSoon, frame)
	}
}

func (p *peers) toAll(send func(*wire.Conn, []byte), frame []byte) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, l := range p.links {
		if l.conn != nil {
			send(l.conn, frame)
		}
	}
}

func (p *peers) connected() (n int) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, l := range p.links {
		if l.conn != nil {
			n++
		}
	}
	return n
}

// refilled waits until every other hub has been pulled from or has failed, and
// returns how many were pulled from. A hub serves pulls while it waits here,
// so hubs that start together do not wait for each other.
func (p *peers) refilled(ctx context.Context) (pulled int, err error) {
	short, long := time.After(refillGrace), time.After(busyGrace)
	for {
		select {
		case <-p.moved:
		case <-short:
			short = nil
		case <-long:
			long = nil
		case <-ctx.Done():
			return 0, ctx.Err()
		}
		var trying, down, busy, vouched bool
		pulled = 0
		p.mu.RLock()
		following := p.links != nil
		for _, l := range p.links {
			switch {
			case l.pulled:
				pulled, vouched = pulled+1, vouched || l.vouched
			case !l.failed:
				trying = true
			default:
				down, busy = true, busy || l.reached
			}
		}
		p.mu.RUnlock()
		if following && !trying && (!down || short == nil) && (!busy || vouched || long == nil) {
			return pulled, nil
		}
	}
}

// keep holds a connection to another hub until ctx ends.
func (p *peers) keep(ctx context.Context, hub org.Hub, l *peerLink) {
	for pause, warned := firstRedial, false; ; pause = min(2*pause, lastRedial) {
		reached := false
		c, _, err := wire.Open[wire.Done](ctx, p.network, p.key, hub, func() { reached = true }, &wire.Peer{Hubs: p.list.get().Marshal()}, p.list.learn)
		if err == nil {
			p.log.Info("connected to a hub", "hub", hub.Addr)
			err = p.replicate(ctx, c, l)
			pause, warned = firstRedial, false
		}
		p.change(func() { l.conn, l.failed, l.reached = nil, true, reached })
		if ctx.Err() != nil {
			return
		}
		if !warned {
			p.log.Warn("cannot reach a hub", "hub", hub.Addr, "err", err)
			warned = true
		}
		select {
		case <-time.After(pause):
		case <-l.nudge:
		case <-ctx.Done():
		}
	}
}

func (p *peers) replicate(ctx context.Context, c *wire.Conn, l *peerLink) error {
	c.Patience = peerPatience
	caller := wire.NewCaller(c, p.notice)
	defer caller.Stop()
	p.change(func() { l.conn, l.failed = c, false })
	c.Send(&wire.Hubs{List: p.list.get().Marshal()}) // It may have changed since the hello.
	for r := range p.store.all {
		r.describeTo(c)
	}
	for round := 1; ; round++ {
		ready, err := p.store.pull(ctx, caller)
		if err != nil {
			return err
		}
		// The first round can be long, and a push that came before the
		// records that it builds on was dropped. The second catches those.
		if round == 1 {
			continue
		}
		if round == 2 || !p.ready.Load() || !p.whole.Load() {
			p.change(func() { l.pulled, l.vouched = true, ready })
		}
		select {
		case <-time.After(compareEvery):
		case <-caller.Done():
			return caller.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// notice takes what a hub sends back on the connection that this one dialled.
func (p *peers) notice(m wire.Message) error {
	switch m := m.(type) {
	case *wire.Hubs:
		p.list.learn(m.List)
	case *wire.Ring:
		if r := p.store.find(m.Circle); r != nil {
			r.ringHere(m)
		}
	default:
		return wire.ErrUnexpected
	}
	return nil
}
