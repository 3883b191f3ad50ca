package mesh

import (
	"net/netip"
	"slices"
	"time"

	"lockbox/internal/shell/link"
)

// Looking for a better path
//
// A direct session is not left where it happened to start. The member's other
// addresses are pinged, and one that is much nearer takes over: a LAN beside a VPN. If a
// policer holds back a transfer over UDP, TCP gets a trial, and stays if it carries more.
// The old session works until the new one greets, so an attempt that fails costs nothing.

const (
	// After either end's addresses change, the others are pinged at each tick for
	// surveyFor, since a new network takes a while to carry packets. Otherwise they are
	// pinged every surveyPace, which finds a change of routes.
	surveyFor, surveyPace = 20 * time.Second, 30 * time.Second
	// A trial of TCP that fails is not repeated for firstRetrial, and then twice as long each time.
	firstRetrial, lastRetrial = time.Minute, time.Hour
)

// A survey is a session's look at the member's other addresses.
type survey struct {
	eagerUntil, next time.Time
	rtt              time.Duration // the quickest pong from the session's own address
	nearer           []string      // those that have been dialled since the last pings
}

// A trial compares TCP with QUIC by the bytes of a transfer that each delivers in a tick.
type trial struct {
	toBeat    float64 // QUIC's bytes a second; 0 unless TCP is on trial
	notBefore time.Time
	pause     time.Duration
}

// lookAgain is called when either end's addresses have changed.
func (p *peer) lookAgain(port *port, now time.Time) {
	if p.session.confirmed() {
		p.session.survey.eagerUntil = now.Add(surveyFor)
		p.pingOthers(port, now)
	}
}

func (p *peer) pingOthers(port *port, now time.Time) {
	s, addrs := p.session, p.candidates()
	if !s.direct() || len(addrs) < 2 || now.Before(s.survey.next) && now.After(s.survey.eagerUntil) {
		return
	}
	s.survey.next, s.survey.nearer = now.Add(surveyPace), nil
	if rtt := s.rtt(); rtt == 0 || rtt >= closeBy {
		for _, addr := range addrs {
			port.ping(addr)
		}
	}
}

// rtt returns the shortest round trip of the session's path, or 0 if that is not known.
func (s *session) rtt() time.Duration {
	if rtt := s.conn.RTT(); rtt > 0 {
		return rtt
	}
	return s.survey.rtt
}

// weigh takes a pong from an address of a member that has a direct session.
func (m *Mesh) weigh(p *peer, pong link.Pong) {
	s, addr := p.session, pong.From.String()
	if v := &s.survey; addr == p.best {
		if v.rtt == 0 || pong.RTT < v.rtt {
			v.rtt = pong.RTT
		}
	} else if 2*pong.RTT+closeBy < s.rtt() && !slices.Contains(v.nearer, addr) {
		v.nearer = append(v.nearer, addr)
		m.diallerOf(p).follow(m.ctx, pong)
	}
}

// tryTCP starts a trial, or ends one. It is called at each tick.
func (m *Mesh) tryTCP(p *peer, now time.Time) {
	s, t := p.session, &p.trial
	since, delivered := later(s.began, s.countedAt), s.conn.Delivered()
	if now.Sub(since) < tick/2 {
		return
	}
	rate := float64(delivered-s.counted) / now.Sub(since).Seconds()
	s.counted, s.countedAt = delivered, now
	place, err := netip.ParseAddrPort(p.best)
	toBeat := t.toBeat
	t.toBeat = 0
	switch d := m.diallerOf(p); {
	case err != nil || !s.direct():
	case s.conn.QUIC() && rate > 0 && s.conn.Policed() && !now.Before(t.notBefore):
		t.pause = min(max(2*t.pause, firstRetrial), lastRetrial)
		t.toBeat, t.notBefore, s.outdone = max(rate, float64(s.conn.Rate())), now.Add(t.pause), true
		m.work.Go(func() { _ = d.dialPlainly(m.ctx, place.String()) }) // QUIC goes on if it fails
	case toBeat == 0:
	case s.conn.QUIC():
		s.outdone = false // TCP has not got through
	case rate > toBeat*5/4:
		t.pause = 0
		m.report(p, "staying on TCP, since the network throttles UDP")
	default:
		s.outdone = true
		m.work.Go(func() { d.dialQUIC(m.ctx, place) })
	}
}
