package hub

// A keeper that vouches for a log must first ask another, which costs a round trip between sites. So
// hubs promise each other, for a moment at a time, to acknowledge no record before the other keeper
// has it. One that holds such a promise has all that asking could be relied on to bring.

import (
	"context"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/shell/hub/wire"
)

const (
	// promiseTime is the longest that a lost keeper holds up an acknowledgement.
	promiseTime = 1200 * time.Millisecond
	// relyTime counts from the asking, and allows for clocks that run at different rates.
	relyTime     = promiseTime * 9 / 10
	promiseEvery = 400 * time.Millisecond
)

var errNoPromise = wire.Refuse(wire.Refilling, "it cannot promise to pass on all that the other hub keeps")

// A reliance is a promise that this hub holds.
type reliance struct {
	asked  time.Time
	roster *roster
	behind func(circle.ID) bool // reports whether some of a circle's news has yet to be fetched
}

// seekPromises keeps asking another hub, on the connection that brings its news, until ctx ends.
func (p *peers) seekPromises(ctx context.Context, l *peerLink, peer *wire.Caller, behind func(circle.ID) bool) {
	defer l.relied.Store(nil)
	for asked := time.Now(); !peer.Before4() && pace.Sleep(ctx, promiseEvery-time.Since(asked)); {
		ro := p.roster.Load()
		p.mu.Lock()
		caughtUp := l.caughtUp && l.pulled == ro
		p.mu.Unlock()
		if asked = time.Now(); caughtUp && ro.list.HasSites() {
			if _, err := wire.Call[wire.Done](ctx, peer, &wire.Promise{Roster: ro.digest}); err == nil {
				l.relied.Store(&reliance{asked, ro, behind})
			}
		}
	}
}

// promises reports whether the other hub has acknowledged no record of a circle that this one lacks.
// It reads both clocks, since the monotonic one may stand still while a machine is paused.
func (l *peerLink) promises(ro *roster, id circle.ID) bool {
	r := l.relied.Load()
	return r != nil && r.roster == ro && !r.behind(id) && max(time.Since(r.asked), time.Since(r.asked.Round(0))) < relyTime
}

// A pledge is the promise that this hub has given another. It is safe for concurrent use.
type pledge struct {
	mu           sync.Mutex
	until        time.Time
	sent, echoed uint64        // the numbers of the last Fence each way
	echo         chan struct{} // closed when echoed grows
}

// newPledge allows for a promise that this hub gave just before it started.
func (p *peers) newPledge(ro *roster) *pledge {
	g := &pledge{echo: make(chan struct{})}
	if ro.list.HasSites() {
		g.until = p.began.Add(promiseTime)
	}
	return g
}

// promise answers another hub.
func (p *peers) promise(l *peerLink, m *wire.Promise) wire.Message {
	if !p.whole.Load() || p.roster.Load().digest != m.Roster {
		return errNoPromise
	}
	l.pledge.mu.Lock()
	defer l.pledge.mu.Unlock()
	l.pledge.until = time.Now().Add(promiseTime)
	return &wire.Done{}
}

// keepPromises returns once the other keepers of some circles have the news that has been sent so far,
// or can rely on no promise from before it.
func (p *peers) keepPromises(ctx context.Context, ids ...circle.ID) error {
	ro, told := p.roster.Load(), map[*peerLink]bool{}
	var fences sync.WaitGroup
	for _, id := range ids {
		for _, l := range ro.linksTo(keepers.Of(ro.list, id)) {
			if !told[l] {
				told[l] = true
				fences.Go(func() { l.pledge.keep(ctx, l.in.Load()) })
			}
		}
	}
	fences.Wait()
	return ctx.Err()
}

// keep sends a Fence behind the news on a connection, which may be nil, and waits for its echo.
func (g *pledge) keep(ctx context.Context, news *wire.Conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	ctx, cancel := context.WithDeadline(ctx, g.until)
	defer cancel()
	if g.sent++; news != nil && ctx.Err() == nil && !news.Before4() {
		news.Send(&wire.Fence{Number: g.sent})
	}
	for fence := g.sent; g.echoed < fence && ctx.Err() == nil; {
		echo := g.echo
		g.mu.Unlock()
		select {
		case <-echo:
		case <-ctx.Done():
		}
		g.mu.Lock()
	}
}

func (g *pledge) hearEcho(m *wire.Fence) {
	g.mu.Lock()
	defer g.mu.Unlock()
	close(g.echo)
	g.echoed, g.echo = max(g.echoed, m.Number), make(chan struct{})
}
