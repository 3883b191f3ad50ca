package admin

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
)

const (
	redialPause = 250 * time.Millisecond
	// lastRedial is short, since after a blackout the hubs need the ledger before
	// the devices ask.
	lastRedial = 500 * time.Millisecond
	// refillWait is how long a new connection's calls wait for the ledger to
	// reach the hub. A larger refill goes on beside them.
	refillWait = 2 * time.Second
)

// ErrNoHub means that no hub answered.
var ErrNoHub = errors.New("no hub answers")

var errPaused = errors.New("the connection ended while this process was not running")

// A hubLink keeps one connection to one hub.
type hubLink struct {
	hub   org.Hub
	stop  context.CancelFunc
	nudge chan struct{}

	mu       sync.Mutex
	caller   *wire.Caller
	err      error         // why caller is nil
	changed  chan struct{} // closed when an attempt ends
	stocking bool          // it is connected, but takes no calls until it has had the ledger
	slow     bool          // the last attempt took long to fail
}

func (l *hubLink) set(caller *wire.Caller, err error, slow bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	close(l.changed)
	l.stocking = false
	l.caller, l.err, l.slow, l.changed = caller, err, slow, make(chan struct{})
}

// get waits for the first attempt, or for a new one if the last failed quickly:
// a hub that is back must not pass for absent. It returns a connection that is
// up even if ctx has ended, so that a record which is signed is also sent.
func (l *hubLink) get(ctx context.Context) (*wire.Caller, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if changed := l.changed; l.caller == nil && !l.slow {
		if l.err != nil {
			pace.Poke(l.nudge)
		}
		l.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		l.mu.Lock()
	}
	if l.caller == nil && l.err == nil {
		return nil, fmt.Errorf("hub %s: %w", l.hub.Addr, ctx.Err())
	}
	return l.caller, l.err
}

func (l *hubLink) up() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.caller != nil || l.stocking
}

func (l *hubLink) heardWithin(span time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.caller != nil && l.caller.Silence() < span
}

// A hubPool keeps a connection to each listed hub, and keeps the hubs stocked from the ledger.
type hubPool struct {
	self        *credentials
	lists       *hubLists
	network     link.Network
	noticeTurns chan struct{}
	met         sync.Once
	unlisted    *unlisted
	deferred    atomic.Int64 // counts the records that a hub could not take yet
	recalls     sharing[struct{}, memory]

	ctx    context.Context // ends on close
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mu      sync.Mutex
	links   map[org.Hub]*hubLink
	linked  *org.HubList // the list that links follows
	ordered []*hubLink   // in its order
}

func newHubPool(self *credentials, lists *hubLists, network link.Network) *hubPool {
	p := &hubPool{self: self, lists: lists, network: network, noticeTurns: make(chan struct{}, noticesAtOnce), links: map[org.Hub]*hubLink{}}
	p.unlisted = newUnlisted(self)
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

func (p *hubPool) close() {
	p.mu.Lock() // No link starts after this.
	p.cancel()
	p.mu.Unlock()
	p.tasks.Wait()
}

// connect returns a link to each listed hub, starting those that are not running.
func (p *hubPool) connect() []*hubLink {
	_, links := p.roster()
	return links
}

// roster is connect, with the list whose order the links have.
func (p *hubPool) roster() (list *org.HubList, links []*hubLink) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if list = p.lists.Hubs(); p.ctx.Err() != nil {
		return list, nil
	}
	if p.linked == list {
		return list, p.ordered
	}
	for hub, l := range p.links {
		if !slices.ContainsFunc(list.Hubs, hub.Is) {
			l.stop()
			delete(p.links, hub)
		}
	}
	for _, hub := range list.Hubs {
		if hub.Site = ""; p.links[hub] == nil { // A link outlasts a change of site.
			ctx, stop := context.WithCancel(p.ctx)
			l := &hubLink{hub: hub, stop: stop, nudge: make(chan struct{}, 1), changed: make(chan struct{})}
			p.links[hub] = l
			p.tasks.Go(func() { p.keep(ctx, l) })
		}
		links = append(links, p.links[hub])
	}
	p.linked, p.ordered = list, links
	return list, links
}

// outgrown reports whether a hub has been listed that none of some links is to.
func (p *hubPool) outgrown(links []*hubLink) bool {
	return slices.ContainsFunc(p.connect(), func(l *hubLink) bool { return !slices.Contains(links, l) })
}

// followAlone has the links follow the list if none is up. Otherwise keepStocked does, and
// doing so at once could cut off a hub that is just being told of its removal.
func (p *hubPool) followAlone() {
	if len(p.connected()) == 0 {
		p.connect()
	}
}

func (p *hubPool) keep(ctx context.Context, l *hubLink) {
	for pause := redialPause; ctx.Err() == nil; pause = min(2*pause, lastRedial) {
		began := time.Now()
		hello := &wire.Admin{Hubs: p.lists.Hubs().Marshal(), Cert: p.self.cert.Marshal()}
		conn, _, err := wire.Open[wire.Done](ctx, p.network, p.self.key, l.hub, nil, hello, p.lists.learn)
		slow := time.Since(began) > lateWait
		if err == nil {
			p.met.Do(p.self.home.noteMeeting)
			err, pause = p.hold(ctx, l, conn), redialPause
			if slow = errors.Is(err, os.ErrDeadlineExceeded); errors.Is(err, errPaused) {
				continue
			}
		}
		l.set(nil, err, slow)
		p.followAlone() // Even a failed handshake may bring a list.
		select {
		case <-time.After(pause):
		case <-l.nudge:
		case <-ctx.Done():
		}
	}
	l.set(nil, fmt.Errorf("hub %s: %w", l.hub.Addr, ctx.Err()), true) // No attempt will follow.
}

// hold offers a connection for calls until it ends.
func (p *hubPool) hold(ctx context.Context, l *hubLink, conn *wire.Conn) error {
	caller := wire.NewCaller(conn, func(m wire.Message) error {
		if receipts, ok := m.(*wire.Receipts); ok {
			p.self.ledger.keepReceipts(receipts)
			return nil
		}
		hubs, err := wire.As[wire.Hubs](m, nil)
		if err == nil {
			p.lists.learn(hubs.List)
		}
		return err
	})
	defer context.AfterFunc(ctx, caller.Close)()
	refilled := make(chan struct{})
	l.mu.Lock()
	l.stocking = true
	l.mu.Unlock()
	p.tasks.Go(func() { p.keepStocked(ctx, l, caller, sync.OnceFunc(func() { close(refilled) })) })
	select {
	case <-refilled:
	case <-time.After(refillWait):
	}
	l.set(caller, nil, false)
	if <-caller.Done(); caller.Paused() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.caller, l.stocking = nil, false // Calls wait for the next attempt, as for the first.
		return errPaused
	}
	return fmt.Errorf("hub %s: %w", l.hub.Addr, caller.Err())
}
