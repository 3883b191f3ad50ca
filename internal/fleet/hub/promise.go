package hub

// A keeper that vouches for a log must first ask another, which costs a round trip between sites. So
// hubs promise each other, for a moment at a time, to acknowledge no record before the other keeper
// has it. One that holds such a promise has all that asking could be relied on to bring.

import (
	"context"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

const (
	// promiseTime is the longest that a lost keeper holds up an acknowledgement.
	promiseTime = 1200 * time.Millisecond
	// relyTime counts from the asking, and allows for clocks that run at different rates.
	relyTime     = promiseTime * 9 / 10
	promiseEvery = 400 * time.Millisecond
	// A site of up to smallSite hubs is cheap enough to ask always, which saves a round trip just after a keeper is lost.
	smallSite = 3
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
	for asked := time.Now(); pace.Sleep(ctx, p.untilTick(asked, promiseEvery)); {
		ro := p.roster.Load()
		p.mu.Lock()
		caughtUp := l.caughtUp && l.pulled == ro
		p.mu.Unlock()
		if asked = time.Now(); caughtUp && ro.needsPromise(l) {
			if _, err := wire.Call[wire.Done](ctx, peer, &wire.Promise{Roster: ro.digest}); err == nil {
				l.relied.Store(&reliance{asked, ro, behind})
			}
		}
	}
}

// untilTick returns the time until the first multiple of a period after some moment. Links that speak together share one waking of the process.
func (p *peers) untilTick(after time.Time, period time.Duration) time.Duration {
	return time.Until(after.Add(period - after.Sub(p.began)%period))
}

// promisers returns the links whose promises cover every circle that this hub keeps, and those that can take their place.
// One other keeper's is enough. With three sites or more no two keepers share one, so neither this hub's site nor one more is needed.
func (ro *roster) promisers() (usual, reserve []*peerLink) {
	if !ro.list.HasSites() {
		return nil, nil
	}
	sites, self := keepers.Sites(ro.list.Hubs), slices.Index(ro.links, nil)
	if len(sites) < keepers.Count || self < 0 {
		return slices.Collect(ro.others), nil
	}
	for _, site := range slices.DeleteFunc(sites, func(site string) bool { return site == ro.list.Hubs[self].Where() }) {
		links := ro.linksTo(slices.DeleteFunc(slices.Clone(ro.list.Hubs), func(h org.Hub) bool { return h.Where() != site }))
		if len(links) > max(len(reserve), smallSite) {
			links, reserve = reserve, links
		}
		usual = append(usual, links...)
	}
	return usual, reserve
}

// needsPromise reports whether another hub's promise is worth asking for now.
func (ro *roster) needsPromise(l *peerLink) bool {
	lapsed := func(l *peerLink) bool { return !l.relied.Load().holds(ro) }
	return slices.Contains(ro.usual, l) || slices.Contains(ro.reserve, l) && slices.ContainsFunc(ro.usual, lapsed)
}

// holds reads both clocks, since the monotonic one may stand still while a machine is paused. The promise may be nil.
func (r *reliance) holds(ro *roster) bool {
	return r != nil && r.roster == ro && max(time.Since(r.asked), time.Since(r.asked.Round(0))) < relyTime
}

// promises reports whether the other hub has acknowledged no record of a circle that this one lacks.
func (l *peerLink) promises(ro *roster, id circle.ID) bool {
	r := l.relied.Load()
	return r != nil && !r.behind(id) && r.holds(ro)
}

// A pledge is the promise that this hub has given another. It is safe for concurrent use.
type pledge struct {
	mu           sync.Mutex
	until        time.Time
	owed         time.Time     // until, as it was at the last Fence
	sent, echoed uint64        // the numbers of the last Fence each way
	echo         chan struct{} // closed when echoed grows
}

// owedAfter returns when the promises end that this hub gave under the last roster, whose keepers
// may get no more news. If there was none, they are those from just before it started.
func owedAfter(last *roster, list *org.HubList) time.Time {
	if list.HasSites() || last != nil && (last.list.HasSites() || time.Now().Before(last.owed)) {
		return time.Now().Add(promiseTime)
	}
	return time.Time{}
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

// fence follows some records that have been sent on a connection, or would have been if it were not nil.
func (g *pledge) fence(news *wire.Conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !time.Now().Before(g.until) {
		return
	}
	if g.sent, g.owed = g.sent+1, g.until; news != nil {
		news.Send(&wire.Fence{Number: g.sent})
	}
}

// keepPromises returns once the other keepers have the records that this hub has taken so far,
// or can rely on no promise from before those.
func (p *peers) keepPromises(ctx context.Context) error {
	var fences sync.WaitGroup
	ro := p.roster.Load()
	for l := range ro.others {
		g := l.pledge
		g.mu.Lock()
		if fence, owed := g.sent, g.owed; g.echoed < fence && time.Now().Before(owed) {
			fences.Go(func() { g.await(ctx, fence, owed) })
		}
		g.mu.Unlock()
	}
	if wait := time.Until(ro.owed); wait > 0 {
		pace.Sleep(ctx, wait)
	}
	fences.Wait()
	return ctx.Err()
}

func (g *pledge) await(ctx context.Context, fence uint64, until time.Time) {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	for ctx.Err() == nil {
		g.mu.Lock()
		echoed, echo := g.echoed, g.echo
		g.mu.Unlock()
		if echoed >= fence {
			return
		}
		select {
		case <-echo:
		case <-ctx.Done():
		}
	}
}

func (g *pledge) hearEcho(m *wire.Fence) {
	g.mu.Lock()
	defer g.mu.Unlock()
	close(g.echo)
	g.echoed, g.echo = max(g.echoed, m.Number), make(chan struct{})
}
