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
	// firstDial is how long a keeper that has not been dialled before may take, before another is tried beside it.
	firstDial = quicLead + 200*time.Millisecond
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
	// blocked says that a hub which answers by TCP has been silent on it, and that none has answered since.
	blocked bool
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

func (u *udpWays) noteBlocked(blocked bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.blocked = blocked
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

// DepotDue returns how long DialDepot takes at most, if the keeper is well and no packet is lost.
func (c *Client) DepotDue(keeper org.Hub) time.Duration {
	if took, known := c.dialTimes.Load(keeper.Key); known {
		return 2*took.(time.Duration) + hedgeSlack
	}
	return firstDial
}

// noteDialTime keeps how long a dial usually takes. One slow one raises that only a little.
func (c *Client) noteDialTime(keeper org.Hub, took time.Duration) {
	if usual, known := c.dialTimes.Load(keeper.Key); known {
		took = min(took, usual.(time.Duration)*3/2)
	}
	c.dialTimes.Store(keeper.Key, took)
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
	pipe, err := firstPipe(ctx, way.lead(),
		func(ctx context.Context) (*wire.Pipe, error) { return c.dialLanes(ctx, keeper) },
		func(ctx context.Context) (*wire.Pipe, error) {
			pipe, err := c.DialDepotByTCP(ctx, keeper)
			if err != nil && !timedOut(err) {
				cancel() // The hub is down, and UDP would show that only by its silence.
			}
			return pipe, err
		})
	if err != nil {
		return nil, err
	}
	took := time.Since(began)
	c.noteDialTime(keeper, took)
	if pipe.Lanes() == nil && !way.silent && took > 2*way.lead() {
		c.udp.note(keeper, udpWay{took: took, busy: true})
	}
	return pipe, nil
}

// DialDepotByTCP opens one lane.
func (c *Client) DialDepotByTCP(ctx context.Context, keeper org.Hub) (*wire.Pipe, error) {
	ctx, renew, cancel := pace.WithPatience(ctx, wire.Silence)
	defer cancel()
	return c.regular.DialPipe(ctx, keeper, func() { renew(link.HoldPatience) }, &wire.Depot{Circle: c.cfg.Circle})
}

// DialDepotByQUIC is dialLanes for a keeper that answers by TCP.
func (c *Client) DialDepotByQUIC(ctx context.Context, keeper org.Hub) (*wire.Pipe, error) {
	pipe, err := c.dialLanes(ctx, keeper)
	if timedOut(err) {
		c.udp.noteBlocked(true)
	}
	return pipe, err
}

func timedOut(err error) bool {
	timeout, ok := errors.AsType[net.Error](err)
	return ok && timeout.Timeout()
}

// dialLanes opens both lanes, by QUIC. It fails if TCP is known to be better.
func (c *Client) dialLanes(ctx context.Context, keeper org.Hub) (*wire.Pipe, error) {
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
		c.udp.noteBlocked(false)
	}
	return pipe, err
}

type pipeDial = pace.Try[*wire.Pipe]

func firstPipe(ctx context.Context, lead time.Duration, dials ...pipeDial) (*wire.Pipe, error) {
	return pace.First(ctx, lead, (*wire.Pipe).Reset, dials...)
}
