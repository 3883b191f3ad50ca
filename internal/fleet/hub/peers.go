package hub

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

const (
	peerPatience = 2 * wire.Silence
	// calmRate is the most small news that is sent in a second outside a storm.
	calmRate = 50

	firstRedial = 50 * time.Millisecond
	lastRedial  = time.Second
)

// peers is a hub's links with the others. There are two connections between
// each pair. A hub asks on the one that it dialled, and is sent news on it too.
// So once it has fetched its share over a connection, it misses nothing for as
// long as that lasts.
type peers struct {
	*server
	ctx     context.Context // of the links
	running sync.WaitGroup
	began   time.Time
	calm    *rate.Limiter // runs dry in a storm
	pulls   chan struct{} // holds a token for each fetch that is in no hurry
	doubts  chan struct{} // a device is waiting for Checked
	roster  atomic.Pointer[roster]

	rations rations

	noticeTurn chan struct{} // full while a link pulls notices

	// whole is set once this run has taken all that the others hold of its share.
	// Until then the disk may be old or empty.
	whole atomic.Bool
	// steady is the last roster under which that was so.
	steady atomic.Pointer[roster]

	mu      sync.Mutex
	changed chan struct{} // closed when the roster or a link's state changes
}

// A peerLink is the two connections with one other hub.
type peerLink struct {
	hub    org.Hub // without its site, which is in the roster's list
	stop   context.CancelFunc
	nudge  chan struct{}               // redials
	relist chan struct{}               // asks for this hub's share again
	out    atomic.Pointer[wire.Caller] // the one that this hub dialled; nil while it is down
	in     atomic.Pointer[wire.Conn]
	// silentSince counts while out is nil.
	silentSince atomic.Pointer[time.Time]
	calmAt      atomic.Pointer[time.Time] // when it last said Calm
	relied      atomic.Pointer[reliance]
	pledge      *pledge
	inquiries   inquiries
	depotAsked  atomic.Pointer[roster] // under which its depot said what it holds
	depotHeard  atomic.Pointer[roster] // likewise, though its depot may be off

	// The peers' lock guards these.
	failed    bool    // its last connection or attempt did
	reached   bool    // its last attempt found something listening
	pulled    *roster // under which all that it held of our share was last taken
	vouched   bool    // it was whole then
	caughtUp  bool    // that was over the present connection
	logs      int64   // how far back its logs went, after a pull under logsUnder
	logsUnder *roster
}

func (l *peerLink) answers() bool { return l.out.Load() != nil }
func (l *peerLink) listens() bool { return l.in.Load() != nil }

func (l *peerLink) overdue() bool { return l.answers() && !l.heard() }

func newPeers(s *server) *peers {
	return &peers{
		server: s, calm: rate.NewLimiter(calmRate, calmRate), noticeTurn: make(chan struct{}, 1),
		pulls: make(chan struct{}, pullsAtOnce), doubts: make(chan struct{}, 1), changed: make(chan struct{}),
	}
}

// start keeps the links until ctx ends.
func (p *peers) start(ctx context.Context) {
	p.ctx, p.began = ctx, time.Now()
	p.follow()
}

// follow returns the roster of the newest list, and keeps a link to each of its hubs.
func (p *peers) follow() *roster {
	p.mu.Lock()
	defer p.mu.Unlock()
	old, list := p.roster.Load(), p.list.get()
	ro := &roster{list: list, digest: wire.RosterOf(list), links: make([]*peerLink, len(list.Hubs)), owed: owedAfter(old, list)}
	if old != nil && old.digest == ro.digest {
		return old
	}
	left := map[org.Hub]*peerLink{}
	if old != nil {
		for l := range old.others {
			left[l.hub] = l
		}
	}
	var fresh []func()
	for i, hub := range list.Hubs {
		hub.Site = "" // A link outlasts a change of site.
		if ro.links[i] = left[hub]; ro.links[i] == nil && hub.Key != org.KeyOf(p.key) {
			ctx, stop := context.WithCancel(p.ctx)
			l := &peerLink{hub: hub, stop: stop, nudge: make(chan struct{}, 1), relist: make(chan struct{}, 1), pledge: &pledge{echo: make(chan struct{})}}
			l.silentSince.Store(new(time.Now()))
			ro.links[i], fresh = l, append(fresh, func() { p.keep(ctx, l) })
		}
		delete(left, hub)
	}
	ro.usual, ro.reserve = ro.promisers()
	if old != nil {
		ro.number = old.number + 1
		old.next.Store(ro)
	}
	p.roster.Store(ro)
	for _, l := range left {
		l.stop()
	}
	for l := range ro.others {
		pace.Poke(l.relist)
	}
	for _, keep := range fresh {
		p.running.Go(keep)
	}
	p.review()
	return ro
}

func (p *peers) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
	p.review()
}

// watch returns a channel that closes at the next change.
func (p *peers) watch() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.changed
}

// toAll sends a message to every other hub.
func (p *peers) toAll(m wire.Message) {
	frame := wire.Encode(0, m)
	for l := range p.roster.Load().others {
		if c := l.in.Load(); c != nil {
			c.SendFrame(frame)
		}
	}
}

// gossip returns how to send news that is in no hurry. In a storm it is
// gathered, since a packet for each device costs nearly as much as a handshake.
func (p *peers) gossip() func(*wire.Conn, []byte) {
	if p.calm.Allow() {
		return (*wire.Conn).SendFrame
	}
	return (*wire.Conn).SendSoon
}

func (p *peers) connected() (n int) {
	for l := range p.roster.Load().others {
		if l.answers() {
			n++
		}
	}
	return n
}

// keep holds a connection to another hub until ctx ends.
func (p *peers) keep(ctx context.Context, l *peerLink) {
	for pause, warned := firstRedial, false; ; pause = min(2*pause, lastRedial) {
		reached := false
		c, _, err := wire.Open[wire.Done](ctx, p.network, p.key, l.hub, func() { reached = true }, &wire.Peer{Hubs: p.list.get().Marshal()}, p.list.learn)
		if err == nil {
			p.log.Info("connected to a hub", "hub", l.hub.Addr)
			err = p.replicate(ctx, c, l)
			pause, warned = firstRedial, false
		}
		p.change(func() { l.out.Store(nil); l.failed, l.reached, l.caughtUp = true, reached, false })
		if ctx.Err() != nil {
			return
		}
		if !warned {
			p.log.Warn("cannot reach a hub", "hub", l.hub.Addr, "err", err)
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
	urgent, later, notices := newWants(), newWants(), &bell{rung: make(chan struct{}, 1)}
	caller := wire.NewCaller(c, func(m wire.Message) error {
		if theirs, ok := m.(*wire.CompareNotices); ok {
			notices.ring(theirs.Sum)
			return nil
		}
		news, ok := m.(*wire.News)
		if !ok {
			return p.notice(l, c, m)
		}
		switch {
		case p.store.take(l, news):
		case len(news.Update.Records) > 0:
			urgent.add(news.Have)
		default:
			later.add(news.Have)
		}
		return nil
	})
	defer caller.Stop()
	if err := p.shares.swapMarks(ctx, l, caller); err != nil {
		return err
	}
	p.change(func() { l.out.Store(caller); l.failed = false })
	defer func() { l.silentSince.Store(new(time.Now().Add(-caller.Silence()))) }()
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { p.renew(ctx, l, caller); return nil })
	tasks.Go(func() error {
		p.seekPromises(ctx, l, caller, func(id circle.ID) bool { return urgent.has(id) || later.has(id) })
		return nil
	})
	tasks.Go(func() error { return p.pullNotices(ctx, caller, notices) })
	tasks.Go(func() error { return p.keepShare(ctx, l, caller) })
	tasks.Go(func() error {
		return urgent.serve(ctx, func(offered []wire.Have) error { return p.pull(ctx, l, caller, offered) })
	})
	tasks.Go(func() error {
		return later.serve(ctx, func(offered []wire.Have) error { return p.pullInTurn(ctx, l, caller, offered) })
	})
	tasks.Go(func() error {
		for {
			select {
			case <-time.After(markEvery):
				if err := p.shares.swapMarks(ctx, l, caller); err != nil {
					return err
				}
			case <-caller.Done():
				return caller.Err()
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	return tasks.Wait()
}

// notice takes what a hub sends on the connection that this one dialled.
func (p *peers) notice(l *peerLink, c *wire.Conn, m wire.Message) error {
	switch m := m.(type) {
	case *wire.Hubs:
		p.list.learn(m.List)
	case *wire.Calm:
		l.calmAt.Store(new(time.Now()))
	case *wire.Fence:
		c.Send(m)
	case *wire.Whole:
		if p.steady.Load() != p.roster.Load() {
			pace.Poke(l.relist)
		}
		p.change(func() {}) // Its answers now count for more.
	case *wire.Presence:
		if r := p.store.find(m.Have.Circle); r != nil {
			r.hearOf(c, m.Online)
		}
	case *wire.Ring:
		if r := p.store.find(m.Circle); r != nil {
			r.passRing(m, false)
		}
	default:
		return wire.ErrUnexpected
	}
	return nil
}
