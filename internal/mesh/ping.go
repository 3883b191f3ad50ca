package mesh

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"lockbox/internal/link"
	"lockbox/internal/pace"
)

// TCP or QUIC
//
// Every round pings each address over UDP as it dials it over TCP. A member in
// the same building is best reached over TCP, which costs a third of the CPU and
// has no time to lose to slow start. For any other, a pong starts a QUIC
// handshake, and TCP is used only if there is none or that fails. Pings from both
// ends also open the way through their NATs. A busy machine answers a ping late, so
// each session's dialler later checks, once, that it chose well.

const (
	// closeBy is the longest round trip for which TCP is preferred.
	closeBy = 3 * time.Millisecond
	// pingPace bounds the time to notice that a partition has ended.
	pingPace = 250 * time.Millisecond
	// tcpLead is how long TCP is given to reach a member that is close by.
	tcpLead = 100 * time.Millisecond
	// pongLead is how long TCP waits for a member that was last reached over QUIC. A
	// late pong means a busy machine, which a second handshake would only slow.
	pongLead = 2 * time.Second
	// reviewAfter lets whatever made a pong late pass, before a TCP session is doubted.
	reviewAfter = 30 * time.Second
	// publicLife is how long our address outside the NAT is believed.
	publicLife = 20 * time.Second
)

// listenUDP opens the TCP listener's port for UDP too. Loopback has no use for it.
func (m *Mesh) listenUDP() {
	network, ok := m.cfg.Network.(link.PacketNetwork)
	if !ok || m.bound.Addr().IsLoopback() {
		return
	}
	socket, err := network.ListenPacket(m.bound.String())
	if err != nil {
		m.cfg.Logger.Warn("cannot listen on UDP, so distant members will be slower to reach", "err", err)
		return
	}
	m.udp = link.NewEndpoint(socket, m.cfg.Key, m.up, m.down)
}

func (m *Mesh) acceptQUIC(conn *link.Conn, id [32]byte) {
	m.handshakes <- struct{}{} // Close frees the slots
	m.work.Go(func() { m.awaitGreeting(id, &session{conn: conn}, m.slot()) })
}

// pingable returns addr as a place to ping, if it is one.
func (m *Mesh) pingable(addr string) (netip.AddrPort, bool) {
	place, err := netip.ParseAddrPort(addr)
	return place, err == nil && m.udp != nil && !place.Addr().IsLoopback() && place.Addr().Zone() == ""
}

func (m *Mesh) ping(p *peer, now time.Time) {
	p.pinged = now
	for _, addr := range p.candidates() {
		if place, ok := m.pingable(addr); ok {
			m.udp.Ping(place)
		}
	}
	if m.udp != nil && m.hub != nil && p.session.working() && m.eager(p, now) && now.Sub(m.reflected) >= publicLife {
		// The session is relayed, perhaps because our NAT has changed our port.
		if hub, ok := m.pingable(m.hub.Remote()); ok {
			m.udp.Ping(hub)
		}
	}
}

// eager reports whether p may well be back at any moment.
func (m *Mesh) eager(p *peer, now time.Time) bool {
	return now.Sub(p.missing) < eagerFor && !m.goneFromHub(p, now)
}

// pingDue pings p between rounds, and returns when it next will, if it will.
func (m *Mesh) pingDue(p *peer, now time.Time) (next time.Time) {
	if m.udp == nil || p.began.Before(p.missing) || !m.eager(p, now) ||
		!slices.ContainsFunc(p.candidates(), func(addr string) bool { _, ok := m.pingable(addr); return ok }) {
		return time.Time{}
	}
	// One beat serves all peers, so that they cost one wake-up.
	if beat := now.Truncate(pingPace); p.pinged.Before(beat) {
		m.ping(p, now)
	}
	return now.Add(now.Truncate(pingPace).Add(pingPace).Sub(now))
}

// takePong dials where a pong came from, once in a round.
func (m *Mesh) takePong(pong link.Pong) {
	m.mu.Lock()
	defer m.mu.Unlock()
	addr := pong.From.String()
	if m.hub != nil && addr == m.hub.Remote() {
		if m.reflected = time.Now(); pong.Seen != m.public {
			m.public = pong.Seen
			m.gossip()
		}
	}
	for _, p := range m.peers {
		if s := p.session; s.direct() && s.doubted && s.dialled == addr {
			if s.doubted = false; pong.RTT >= closeBy {
				s.outdone = true
				m.work.Go(func() { m.dialQUIC(m.ctx, p, pong.From) })
			}
		} else if p.needsDial() && p.dials != nil && p.shaking == nil && slices.Contains(p.candidates(), addr) && !slices.Contains(p.ponged, addr) {
			ctx := p.dials
			p.ponged = append(p.ponged, addr)
			if pong.RTT >= closeBy {
				end := m.markHandshake(p)
				m.work.Go(func() { defer end(); m.dialQUIC(ctx, p, pong.From) })
			} else {
				m.work.Go(func() { m.dialCloseBy(ctx, p, pong.From) })
			}
		}
	}
}

// dialCloseBy gives the round's own TCP dial a moment, then tries another, in
// case a partition has just ended, and only then QUIC.
func (m *Mesh) dialCloseBy(ctx context.Context, p *peer, addr netip.AddrPort) {
	pace.Sleep(ctx, tcpLead)
	if m.awaitHandshake(ctx, p); ctx.Err() != nil {
		return
	}
	if !m.dialBriefly(ctx, p, addr.String()) {
		defer m.beginHandshake(ctx, p)()
		m.dialQUIC(ctx, p, addr)
	}
}

// dialBriefly tries TCP for tcpLead, and reports whether anything answered.
func (m *Mesh) dialBriefly(ctx context.Context, p *peer, addr string) (answered bool) {
	_ = m.dial(ctx, p, addr, func(ctx context.Context) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, tcpLead)
		defer cancel()
		raw, err := m.cfg.Network.Dial(ctx, addr)
		answered = err == nil
		return raw, err
	}) // a round reports why TCP fails
	return answered
}

// reconsider tries the other transport once: TCP if one slow pong made a member
// that is close by seem far, and QUIC if a far one's pong came too late.
func (m *Mesh) reconsider(p *peer) {
	s := p.session
	place, pingable := m.pingable(s.dialled)
	switch {
	case !pingable || s.outdone:
	case s.conn.QUIC() && s.conn.RTT() < closeBy/2:
		s.outdone = true
		m.work.Go(func() { m.dialBriefly(m.ctx, p, s.dialled) })
	case !s.conn.QUIC() && !s.reviewed && time.Since(s.began) >= reviewAfter:
		s.reviewed, s.doubted = true, true
		m.udp.Ping(place)
	}
}

func (m *Mesh) dialQUIC(ctx context.Context, p *peer, addr netip.AddrPort) {
	if ctx.Err() != nil {
		return
	}
	conn, id, err := m.udp.Dial(ctx, addr)
	if err == nil && id != p.id {
		conn.Reset()
		err = ErrOtherDevice
	}
	if err == nil {
		m.offer(p, conn, addr.String())
	} else if ctx.Err() == nil {
		m.cfg.Logger.Debug("cannot connect over QUIC", "peer", p.id, "err", fmt.Errorf("%s: %w", addr, err))
	}
}

// dialTCP connects, and if the member proves to be far away, leaves time for a pong.
func (m *Mesh) dialTCP(ctx context.Context, addr string, patient bool) (net.Conn, error) {
	began := time.Now()
	raw, err := m.cfg.Network.Dial(ctx, addr)
	if place, ok := m.pingable(addr); ok && err == nil && time.Since(began) >= closeBy {
		m.udp.Ping(place)
		m.udp.Ping(place) // one may be lost
		wait := min(time.Since(began)*3/2+10*time.Millisecond, 2*pingPace)
		if patient {
			wait = pongLead
		}
		pace.Sleep(ctx, wait)
	}
	return raw, err
}
