package mesh

import (
	"slices"
	"time"

	"lockbox/internal/shell/link"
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
	// watchPace is for a member that stays away. It leaves time for a handshake within the wait of a
	// starting device: see package catchup.
	watchPace = 2500 * time.Millisecond
	// For hurryFor after someone has waited, a device that has been alone for less than
	// gapTime pings each member's last address every hurriedPace.
	hurriedPace, hurryFor, gapTime = 25 * time.Millisecond, 30 * time.Second, time.Minute
	// tcpLead is how long TCP is given to reach a member that is close by.
	tcpLead = 100 * time.Millisecond
	// pongLead is how long TCP waits for a member that was last reached over QUIC. A
	// late pong means a busy machine, which a second handshake would only slow.
	pongLead = 2 * time.Second
	// reviewAfter lets whatever made a pong late pass, before a TCP session is doubted.
	reviewAfter = 30 * time.Second
)

// takePong dials where a pong came from, once in a round.
func (m *Mesh) takePong(pong link.Pong) {
	m.mu.Lock()
	defer m.mu.Unlock()
	addr := pong.From.String()
	if m.hub != nil && addr == m.hub.Remote() {
		if m.port.seenAt(pong.Seen) {
			m.gossip.tellAll()
		}
	} else if addr == m.rota.lastHub && time.Since(m.rota.hubPonged) >= eagerPace {
		m.rota.hubPonged = time.Now()
		m.reached()
	}
	for _, p := range m.roster.peers {
		if p.needsDial() && slices.Contains(p.candidates(), addr) {
			m.rota.notePong(pong.RTT, time.Now())
		}
		if s := p.session; s.direct() && s.doubted && s.dialled == addr {
			if s.doubted = false; pong.RTT >= closeBy {
				s.outdone = true
				m.work.Go(func() { p.dialler.dialQUIC(m.ctx, pong.From) })
			}
		} else if p.needsDial() && p.dials != nil && !p.dialler.busy() && slices.Contains(p.candidates(), addr) && !slices.Contains(p.ponged, addr) {
			if p.ponged = append(p.ponged, addr); m.roster.alone() {
				m.reached()
			}
			if m.rota.calling(p, time.Now()) {
				p.dialler.answered(pong.RTT)
				p.dialler.yield(p.dials)
			} else {
				p.dialler.follow(p.dials, pong)
			}
		} else if p.online() && s.direct() && slices.Contains(p.candidates(), addr) {
			m.weigh(p, pong)
		}
	}
}

func (m *Mesh) reached() {
	if m.cfg.Reached != nil {
		m.cfg.Reached()
	}
}

// reconsider tries the other transport once: TCP if one slow pong made a member
// that is close by seem far, and QUIC if a far one's pong came too late.
func (m *Mesh) reconsider(p *peer) {
	s := p.session
	place, pingable := m.port.pingable(s.dialled)
	switch {
	case !pingable || s.outdone:
	case s.conn.QUIC() && s.conn.RTT() < closeBy/2:
		s.outdone = true
		m.work.Go(func() { p.dialler.dialBriefly(m.ctx, s.dialled) })
	case !s.conn.QUIC() && !s.reviewed && time.Since(s.began) >= reviewAfter:
		s.reviewed, s.doubted = true, true
		m.port.udp.Ping(place)
	case s.doubted && time.Since(s.began) < reviewAfter+4*tick:
		m.port.udp.Ping(place) // the last may have been lost
	}
}
