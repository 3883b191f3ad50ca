package client

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
	"lockbox/internal/shell/link"
)

const (
	// quicLead is the least that QUIC has to itself, unless it failed last time. It covers a first packet that is lost.
	quicLead = 300 * time.Millisecond
	// Where UDP passes, a busy process adds its lag so many times, up to busyLead. It would only make TCP's handshake as late.
	lagsInLead, busyLead = 30, 2 * time.Second
	// dialDue is how long a keeper may take, before another is tried beside it.
	dialDue = quicLead + 200*time.Millisecond
	// closeBy is the round trip below which a hub is on the same LAN, where TCP is as quick and costs less.
	closeBy = 2 * time.Millisecond
	// A path may pass QUIC's handshake and then drop it. After two such ends within udpRelapse, UDP is left alone for udpRest.
	udpRelapse, udpRest = time.Minute, 10 * time.Minute
)

var errNoQUIC = errors.New("TCP is the better way to that hub")

// udpWays has how QUIC has lately fared.
type udpWays struct {
	mu sync.Mutex
	to map[org.Key]udpWay
	// silentAt is when a hub last fell silent on it.
	silentAt, restsTo time.Time
	// heard says that a hub has sent a datagram on this network, and blocked that one has answered only by TCP while none had.
	heard, blocked bool
}

// A udpWay is how the last handshake with one hub went.
type udpWay struct {
	took time.Duration
	// busy says that the hub has refused it, or was slow by TCP too, and silent that it has failed otherwise.
	silent, busy bool
}

func (u *udpWays) of(hub org.Hub) udpWay {
	u.mu.Lock()
	defer u.mu.Unlock()
	way := u.to[hub.Key]
	way.silent = way.silent || u.blocked
	return way
}

func (u *udpWays) note(hub org.Hub, way udpWay) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.to == nil {
		u.to = map[org.Key]udpWay{}
	}
	u.to[hub.Key] = way
}

// noteHeard is told true at each datagram from a hub, and false when the network may be another.
func (u *udpWays) noteHeard(heard bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.heard, u.blocked = heard, u.blocked && !heard
}

func (u *udpWays) hasHeard() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.heard
}

// noteOutrun says that TCP has answered first, though QUIC had a lead.
func (u *udpWays) noteOutrun(hub org.Hub, slowly bool) {
	way := u.of(hub)
	way.busy = way.busy || slowly
	u.note(hub, way)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.blocked = !u.heard
}

func (u *udpWays) noteSilence() {
	u.mu.Lock()
	defer u.mu.Unlock()
	if time.Since(u.silentAt) < udpRelapse {
		u.restsTo = time.Now().Add(udpRest)
	}
	u.silentAt = time.Now()
}

// lead is how long TCP waits. With none, QUIC still wins wherever it works, since it takes half the round trips.
func (w udpWay) lead() time.Duration {
	if w.silent {
		return 0
	}
	return min(quicLead+w.took, time.Second)
}

// FellSilent says that a keeper has stopped answering on a pipe. If that is the device's own hub, another is
// looked for at once.
func (c *Client) FellSilent(pipe *wire.Pipe) {
	c.mu.Lock()
	a := c.current
	c.mu.Unlock()
	if a != nil && a.hub.Is(pipe.Hub) && !a.conn.Version1() {
		a.silence.Reset(0)
	}
	if pipe.Bulk != nil {
		c.udp.noteSilence()
	}
}

// NoteBrokenUDP says that a keeper which has stopped answering by QUIC does so by TCP. UDP then rests at once:
// either the path drops it, or the hub is too busy for it, and another handshake would help neither.
func (c *Client) NoteBrokenUDP() {
	c.udp.mu.Lock()
	defer c.udp.mu.Unlock()
	c.udp.restsTo = time.Now().Add(udpRest)
}

// UDPRest returns for how much longer UDP is left alone.
func (c *Client) UDPRest() time.Duration {
	c.udp.mu.Lock()
	defer c.udp.mu.Unlock()
	return max(0, time.Until(c.udp.restsTo))
}

// MissedQUIC reports whether QUIC may have lost to TCP by chance: the hub was not busy, and nor has QUIC run out of time.
func (c *Client) MissedQUIC(keeper org.Hub) bool {
	way := c.udp.of(keeper)
	return !way.silent && !way.busy
}

// AwaitOverdue returns once a keeper that has just been dialled is slow to answer, or the device's search for a hub has
// found it so. It reports whether that was before ctx ended.
func (c *Client) AwaitOverdue(ctx context.Context) bool {
	pace.Drain(c.hedged)
	select {
	case <-c.hedged:
	case <-time.After(dialDue):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// DialAnyDepot is DialDepot for the first of some keepers to answer. Each has a lead over the next.
func (c *Client) DialAnyDepot(ctx context.Context, keepers []org.Hub) (*wire.Pipe, error) {
	if len(keepers) == 0 {
		return nil, ErrNoHub
	}
	var dials []pipeDial
	for _, keeper := range keepers {
		dials = append(dials, func(ctx context.Context) (*wire.Pipe, error) { return c.DialDepot(ctx, keeper) })
	}
	return firstPipe(ctx, 2*quicLead, dials...)
}

// DialDepot connects to the depot of one of the Keepers, by QUIC or else by TCP. ctx bounds only the dialling.
// For a hub that is too old to have a depot, the error is a *parcel.Refusal.
func (c *Client) DialDepot(ctx context.Context, keeper org.Hub) (*wire.Pipe, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	way, began := c.udp.of(keeper), time.Now()
	byQUIC, ended := context.WithCancel(ctx)
	defer ended()
	pipe, err := firstPipe(ctx, way.lead(),
		func(ctx context.Context) (*wire.Pipe, error) {
			pipe, err := c.DialDepotByQUIC(ctx, keeper)
			if err != nil {
				ended()
			}
			return pipe, err
		},
		func(ctx context.Context) (*wire.Pipe, error) {
			if !way.silent && c.udp.hasHeard() {
				defer context.AfterFunc(ctx, ended)()
				pace.Sleep(byQUIC, min(lagsInLead*c.cfg.Gate.LastLag(), busyLead))
			}
			pipe, err := c.DialDepotByTCP(ctx, keeper)
			if timeout, ok := errors.AsType[net.Error](err); err != nil && (!ok || !timeout.Timeout()) {
				cancel() // The hub is down, and UDP would show that only by its silence.
			}
			return pipe, err
		})
	if err == nil && pipe.Lanes() == nil && !way.silent {
		c.udp.noteOutrun(keeper, time.Since(began) > 2*way.lead())
	}
	return pipe, err
}

// DialDepotByTCP opens one lane.
func (c *Client) DialDepotByTCP(ctx context.Context, keeper org.Hub) (*wire.Pipe, error) {
	ctx, renew, cancel := pace.WithPatience(ctx, wire.Silence)
	defer cancel()
	return c.regular.DialPipe(ctx, keeper, func() { renew(link.HoldPatience) }, &wire.Depot{Circle: c.cfg.Circle})
}

// DialDepotByQUIC opens both lanes. It fails if TCP is known to be better.
func (c *Client) DialDepotByQUIC(ctx context.Context, keeper org.Hub) (*wire.Pipe, error) {
	if c.cfg.UDP == nil || c.UDPRest() > 0 {
		return nil, errNoQUIC
	}
	places, err := resolve(ctx, keeper.Addr)
	if err != nil || len(places) == 0 || slices.ContainsFunc(places, func(p netip.AddrPort) bool { return p.Addr().IsLoopback() }) {
		return nil, errors.Join(errNoQUIC, err)
	}
	var dials []pipeDial
	for _, place := range places {
		dials = append(dials, func(ctx context.Context) (*wire.Pipe, error) {
			pipe, rtt, err := wire.DialLanes(ctx, c.cfg.UDP, place, keeper, &wire.Depot{Circle: c.cfg.Circle})
			if err == nil && rtt < closeBy {
				pipe.Reset()
				return nil, errNoQUIC
			}
			return pipe, err
		})
	}
	began := time.Now()
	pipe, err := firstPipe(ctx, c.udp.of(keeper).lead()/2, dials...)
	if errors.Is(err, context.Canceled) {
		return nil, err
	}
	refused := errors.Is(err, link.ErrRefused)
	c.udp.note(keeper, udpWay{took: time.Since(began), silent: err != nil && !refused, busy: refused})
	if err == nil || refused {
		c.udp.noteHeard(true)
	}
	return pipe, err
}

type pipeDial = pace.Try[*wire.Pipe]

func firstPipe(ctx context.Context, lead time.Duration, dials ...pipeDial) (*wire.Pipe, error) {
	return pace.First(ctx, lead, (*wire.Pipe).Reset, dials...)
}
