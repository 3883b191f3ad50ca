package mesh

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/link"
)

const (
	// connectTimeout is longer than eagerPace: rounds overlap, so that a slow
	// link can finish one while a healed link gets a fresh one.
	connectTimeout = 5 * time.Second
	stagger        = 25 * time.Millisecond  // between the addresses of a round
	directLead     = 250 * time.Millisecond // before the relay is tried too
	quicLead       = 150 * time.Millisecond // before TCP is tried, for a peer last reached over QUIC
	// nearLead replaces directLead for a peer that is near. Silence there is more
	// likely a lost packet, or a lost peer, than a NAT.
	nearLead = 2500 * time.Millisecond
	// handshakeLead is how long other attempts hold back for one whose address
	// has answered. Slow handshakes mean a busy machine or link, and starting
	// more of them would feed that until none finished.
	handshakeLead = 4 * time.Second
)

// ErrNoAddress means that there was nowhere to dial a member.
var ErrNoAddress = errors.New("no address is known")

var errNoPong = errors.New("it answers no ping")

// ErrOtherDevice means that another key answered at a member's address.
var ErrOtherDevice = errors.New("another device answers there")

// A dialler makes the attempts to connect to one peer, and keeps them out of each
// other's way. It is safe for concurrent use.
type dialler struct {
	*shell
	id circle.DeviceID
	// offer takes a connection that was dialled at addr or, if that is empty, through the relay.
	offer      func(conn *link.Conn, addr string)
	offerSpare func(conn *link.Conn, hub string)
	// working reports whether the peer has a session that is not suspect.
	working func() bool

	// shaking is set while a direct attempt is in its handshake, and is closed when that ends.
	shaking  atomic.Pointer[chan struct{}]
	guess    atomic.Pointer[guess] // until a pong comes
	spare    atomic.Pointer[spare]
	relaying atomic.Bool // an attempt through the hub is under way
}

// dialRound tries every way to the peer, the likeliest first, without waiting for one
// to fail before it starts the next.
func (d *dialler) dialRound(r round) error {
	ctx, addrs := r.ctx, r.addrs
	errs := make([]error, len(addrs))
	var direct sync.WaitGroup
	failed, allFailed := context.WithTimeout(ctx, r.lead)
	defer allFailed()
	var relay sync.WaitGroup
	var relayErr error
	if r.hub != nil {
		relay.Go(func() {
			<-failed.Done()
			relayErr = d.dialRelay(ctx, r.hub)
		})
	}
	for i, addr := range addrs {
		direct.Go(func() {
			select {
			case <-time.After(r.tcpAfter + time.Duration(i)*stagger):
				if r.racing {
					errs[i] = d.race(ctx, addr)
					return
				}
				if r.tcpAfter > 0 {
					d.awaitHandshake(ctx)
				}
				if r.pingsOnly || ctx.Err() != nil {
					errs[i] = errNoPong
					return
				}
				errs[i] = d.dial(ctx, addr, func(ctx context.Context) (net.Conn, error) { return d.dialTCP(ctx, addr, r.patient) })
			case <-ctx.Done():
			}
		})
	}
	direct.Wait()
	allFailed()
	relay.Wait()
	d.awaitQUIC(ctx)
	if len(addrs) == 0 {
		return errors.Join(ErrNoAddress, relayErr)
	}
	return errors.Join(append(errs, relayErr)...)
}

// race dials TCP with the smallest packets, and waits for no other attempt. A QUIC
// handshake runs beside it if a ping is answered.
func (d *dialler) race(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	began := time.Now()
	raw, err := d.cfg.Network.Dial(link.WithLeastPackets(ctx), addr)
	if err != nil {
		return err
	}
	d.answered(time.Since(began))
	return d.finish(ctx, raw, addr)
}

func (d *dialler) answered(trip time.Duration) {
	if d.cfg.DialAnswered != nil {
		d.cfg.DialAnswered(d.id, trip)
	}
}

// dialRelay tries the hub, which costs it two handshakes and a socket, unless
// an earlier round is still trying it.
func (d *dialler) dialRelay(ctx context.Context, hub Hub) error {
	d.awaitHandshake(ctx)
	if d.working() || ctx.Err() != nil || !d.relaying.CompareAndSwap(false, true) {
		return nil
	}
	defer d.relaying.Store(false)
	err := d.dial(ctx, "", func(ctx context.Context) (net.Conn, error) { return hub.DialRelay(ctx, d.id) })
	if err != nil && !d.working() && !hub.Absent(d.id) {
		d.useSpare(anyHub)
	}
	return err
}

// awaitHandshake lets a direct handshake finish, for handshakeLead at most.
func (d *dialler) awaitHandshake(ctx context.Context) {
	if shaking := d.shaking.Load(); shaking != nil {
		select {
		case <-*shaking:
		case <-time.After(handshakeLead):
		case <-ctx.Done():
		}
	}
}

// beginHandshake waits for its turn, and has other attempts wait until end is called.
func (d *dialler) beginHandshake(ctx context.Context) (end func()) {
	d.awaitHandshake(ctx)
	return d.markHandshake()
}

// awaitQUIC keeps a round open for a handshake that a pong has started.
func (d *dialler) awaitQUIC(ctx context.Context) {
	if d.port.udp != nil {
		d.awaitHandshake(ctx)
	}
}

func (d *dialler) markHandshake() (end func()) {
	shaking := make(chan struct{})
	d.shaking.Store(&shaking)
	return func() {
		d.shaking.CompareAndSwap(&shaking, nil)
		close(shaking)
	}
}

// busy reports whether a direct attempt is in its handshake. d may be nil.
func (d *dialler) busy() bool { return d != nil && d.shaking.Load() != nil }

// yield holds the other attempts back for a handshake that the peer has begun.
func (d *dialler) yield(ctx context.Context) {
	end := d.markHandshake()
	d.work.Go(func() { defer end(); pace.Sleep(ctx, callerLead) })
}

// A guess is a QUIC handshake that has not waited for a pong.
type guess struct {
	addr   netip.AddrPort
	began  time.Time
	ctx    context.Context // ends with the attempt
	cancel context.CancelFunc
}

func (d *dialler) guessQUIC(ctx context.Context, addr netip.AddrPort) {
	g := &guess{addr: addr, began: time.Now()}
	g.ctx, g.cancel = context.WithCancel(ctx)
	d.guess.Store(g)
	d.work.Go(func() { defer g.cancel(); d.dialQUIC(g.ctx, addr) })
}

// follow dials where a pong came from, in the background.
func (d *dialler) follow(ctx context.Context, pong link.Pong) {
	d.answered(pong.RTT)
	if g := d.guess.Swap(nil); g != nil && g.ctx.Err() == nil && g.addr == pong.From {
		if time.Since(g.began)-pong.RTT < 2*time.Millisecond { // The guess left with the ping, so it has got through too.
			context.AfterFunc(g.ctx, d.markHandshake())
			return
		}
		g.cancel()
	}
	if pong.RTT >= closeBy {
		end := d.markHandshake()
		d.work.Go(func() { defer end(); d.dialQUIC(ctx, pong.From) })
	} else {
		d.work.Go(func() { d.dialCloseBy(ctx, pong.From) })
	}
}

// dial makes one attempt, at addr or, if that is empty, through the relay.
func (d *dialler) dial(ctx context.Context, addr string, connect func(context.Context) (net.Conn, error)) error {
	connectCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	raw, err := connect(connectCtx)
	cancel()
	if err != nil {
		return err
	}
	if addr != "" {
		defer d.beginHandshake(ctx)()
	}
	return d.finish(ctx, raw, addr)
}

// finish runs the handshake on raw, and offers the result.
func (d *dialler) finish(ctx context.Context, raw net.Conn, addr string) error {
	if ctx.Err() != nil {
		link.Reset(raw) // crypto/tls would make its keys before it looked
		return ctx.Err()
	}
	prove := func(ctx context.Context, raw net.Conn) (*tls.Conn, error) {
		return handshake(ctx, raw, d.cfg.Key, d.id, link.ProtoSync)
	}
	var t *tls.Conn
	var err error
	if addr == "" {
		t, err = prove(ctx, raw)
	} else {
		t, err = link.Prove(ctx, d.cfg.Network, addr, raw, prove)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", raw.RemoteAddr(), err)
	}
	d.offer(link.NewConn(t, d.port.up, d.port.down), addr)
	return nil
}

func handshake(ctx context.Context, raw net.Conn, key ed25519.PrivateKey, want circle.DeviceID, proto string) (*tls.Conn, error) {
	t, id, err := link.Client(ctx, raw, key, proto)
	if err == nil && id != want {
		link.Reset(t)
		return nil, ErrOtherDevice
	}
	return t, err
}

// Probe returns nil if the device id answers at addr. It uses a key of its own
// and sends no greeting, so the device's sessions are not disturbed.
func Probe(ctx context.Context, network link.Network, addr string, id circle.DeviceID) error {
	raw, err := network.Dial(ctx, addr)
	if err != nil {
		return err
	}
	t, err := link.Prove(ctx, network, addr, raw, func(ctx context.Context, raw net.Conn) (*tls.Conn, error) {
		return handshake(ctx, raw, org.NewKey(), id, link.ProtoSync)
	})
	if err == nil {
		link.Reset(t)
	}
	return err
}

// dialCloseBy gives the round's own TCP dial a moment, then tries another, in
// case a partition has just ended, and only then QUIC.
func (d *dialler) dialCloseBy(ctx context.Context, addr netip.AddrPort) {
	pace.Sleep(ctx, tcpLead)
	if d.awaitHandshake(ctx); ctx.Err() != nil {
		return
	}
	if !d.dialBriefly(ctx, addr.String()) {
		defer d.beginHandshake(ctx)()
		d.dialQUIC(ctx, addr)
	}
}

func (d *dialler) dialPlainly(ctx context.Context, addr string) error {
	return d.dial(ctx, addr, func(ctx context.Context) (net.Conn, error) { return d.cfg.Network.Dial(ctx, addr) })
}

// dialBriefly tries TCP for tcpLead, and reports whether anything answered.
func (d *dialler) dialBriefly(ctx context.Context, addr string) (answered bool) {
	_ = d.dial(ctx, addr, func(ctx context.Context) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, tcpLead)
		defer cancel()
		raw, err := d.cfg.Network.Dial(ctx, addr)
		answered = err == nil
		return raw, err
	}) // a round reports why TCP fails
	return answered
}

func (d *dialler) dialQUIC(ctx context.Context, addr netip.AddrPort) {
	if ctx.Err() != nil {
		return
	}
	conn, id, err := d.port.udp.Dial(ctx, addr)
	if err == nil && id != d.id {
		conn.Reset()
		err = ErrOtherDevice
	}
	if err == nil {
		d.offer(conn, addr.String())
	} else if ctx.Err() == nil {
		d.cfg.Logger.Debug("cannot connect over QUIC", "peer", d.id, "err", fmt.Errorf("%s: %w", addr, err))
	}
}

// dialTCP connects, and if the member proves to be far away, leaves time for a pong.
func (d *dialler) dialTCP(ctx context.Context, addr string, patient bool) (net.Conn, error) {
	began := time.Now()
	raw, err := d.cfg.Network.Dial(ctx, addr)
	if err == nil {
		d.answered(time.Since(began))
	}
	if place, ok := d.port.pingable(addr); ok && err == nil && time.Since(began) >= closeBy {
		d.port.udp.Ping(place)
		d.port.udp.Ping(place) // one may be lost
		wait := min(time.Since(began)*3/2+10*time.Millisecond, 2*pingPace)
		if patient {
			wait = pongLead
		}
		pace.Sleep(ctx, wait)
	}
	return raw, err
}
