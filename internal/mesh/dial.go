package mesh

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"lockbox/internal/circle"
	"lockbox/internal/link"
	"lockbox/internal/org"
)

const (
	// connectTimeout is longer than eagerPace: rounds overlap, so that a slow
	// link can finish one while a healed link gets a fresh one.
	connectTimeout = 5 * time.Second
	stagger        = 25 * time.Millisecond  // between the addresses of a round
	directLead     = 250 * time.Millisecond // before the relay is tried too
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

// ErrOtherDevice means that another key answered at a member's address.
var ErrOtherDevice = errors.New("another device answers there")

func (m *Mesh) startRound(p *peer, now time.Time) {
	if p.dials == nil {
		p.dials, p.stop = context.WithCancel(m.ctx)
	}
	if p.missing.IsZero() {
		p.missing = now
	}
	p.round++
	p.pending, p.began, p.due = true, now, now.Add(p.pace(now))
	p.ponged = nil
	m.ping(p, now)
	ctx, round, addrs, hub := p.dials, p.round, p.candidates(), m.hub
	if p.session.working() {
		hub = nil // only a direct path would be better
	}
	// News of a removal takes whichever transport is first.
	lead, patient := directLead, p.near && p.overQUIC && !m.uninformed(p, now)
	if p.near {
		lead = nearLead
	}
	m.work.Go(func() {
		err := m.dialRound(ctx, p, addrs, hub, lead, patient)
		m.mu.Lock()
		defer m.mu.Unlock()
		if ctx.Err() != nil {
			return // connected, or no longer wanted
		}
		if errors.Is(err, link.ErrProtocol) && !errors.Is(p.err, link.ErrProtocol) {
			m.cfg.Logger.Warn("cannot sync with a member", "peer", p.id, "err", err)
		}
		if p.err = err; round == p.round {
			due := p.due
			p.backOff(time.Now())
			if p.pending = false; due.Before(p.due) {
				p.due = due
			}
			m.settle()
			m.wakeLoop()
		}
	})
}

// dialRound tries every way to p, the likeliest first, without waiting for one
// to fail before it starts the next. The hub's turn comes after lead.
func (m *Mesh) dialRound(ctx context.Context, p *peer, addrs []string, hub Hub, lead time.Duration, patient bool) error {
	errs := make([]error, len(addrs))
	var direct sync.WaitGroup
	failed, allFailed := context.WithTimeout(ctx, lead)
	defer allFailed()
	var relay sync.WaitGroup
	var relayErr error
	if hub != nil {
		relay.Go(func() {
			<-failed.Done()
			relayErr = m.dialRelay(ctx, p, hub)
		})
	}
	for i, addr := range addrs {
		direct.Go(func() {
			select {
			case <-time.After(time.Duration(i) * stagger):
				errs[i] = m.dial(ctx, p, addr, func(ctx context.Context) (net.Conn, error) { return m.dialTCP(ctx, addr, patient) })
			case <-ctx.Done():
			}
		})
	}
	direct.Wait()
	allFailed()
	relay.Wait()
	m.awaitQUIC(ctx, p)
	if len(addrs) == 0 {
		return errors.Join(ErrNoAddress, relayErr)
	}
	return errors.Join(append(errs, relayErr)...)
}

// dialRelay tries the hub, which costs it two handshakes and a socket, unless
// an earlier round is still trying it.
func (m *Mesh) dialRelay(ctx context.Context, p *peer, hub Hub) error {
	m.awaitHandshake(ctx, p)
	m.mu.Lock()
	needless := p.relaying || p.session.working() || ctx.Err() != nil
	p.relaying = p.relaying || !needless
	m.mu.Unlock()
	if needless {
		return nil
	}
	defer func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		p.relaying = false
	}()
	return m.dial(ctx, p, "", func(ctx context.Context) (net.Conn, error) { return hub.DialRelay(ctx, p.id) })
}

// awaitHandshake lets a direct handshake with p finish, for handshakeLead at most.
func (m *Mesh) awaitHandshake(ctx context.Context, p *peer) {
	m.mu.Lock()
	shaking := p.shaking
	m.mu.Unlock()
	if shaking != nil {
		select {
		case <-shaking:
		case <-time.After(handshakeLead):
		case <-ctx.Done():
		}
	}
}

// beginHandshake waits for its turn, and has other attempts wait until end is called.
func (m *Mesh) beginHandshake(ctx context.Context, p *peer) (end func()) {
	m.awaitHandshake(ctx, p)
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.markHandshake(p)
}

// awaitQUIC keeps a round open for a handshake that a pong has started.
func (m *Mesh) awaitQUIC(ctx context.Context, p *peer) {
	if m.udp != nil {
		m.awaitHandshake(ctx, p)
	}
}

func (m *Mesh) markHandshake(p *peer) (end func()) {
	shaking := make(chan struct{})
	p.shaking = shaking
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if close(shaking); p.shaking == shaking {
			p.shaking = nil
		}
	}
}

// dial makes one attempt, at addr or, if that is empty, through the relay.
func (m *Mesh) dial(ctx context.Context, p *peer, addr string, connect func(context.Context) (net.Conn, error)) error {
	connectCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	raw, err := connect(connectCtx)
	cancel()
	if err != nil {
		return err
	}
	if addr != "" {
		defer m.beginHandshake(ctx, p)()
	}
	if ctx.Err() != nil {
		link.Reset(raw) // crypto/tls would make its keys before it looked
		return ctx.Err()
	}
	t, err := handshake(ctx, raw, m.cfg.Key, p.id)
	if err != nil {
		return fmt.Errorf("%s: %w", raw.RemoteAddr(), err)
	}
	m.offer(p, link.NewConn(t, m.up, m.down), addr)
	return nil
}

func handshake(ctx context.Context, raw net.Conn, key ed25519.PrivateKey, want circle.DeviceID) (*tls.Conn, error) {
	t, id, err := link.Client(ctx, raw, key, link.ProtoSync)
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
	defer link.Reset(raw)
	_, err = handshake(ctx, raw, org.NewKey(), id)
	return err
}
