package mesh

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/link"
)

// Which connection is a pair's session
//
// A dialler that finishes its handshake sends a greeting only if it has nothing
// as good, and its frames follow at once. So a greeting means "I have given up
// any earlier session", and the acceptor replaces its own and greets back. Two
// cases remain, both from greetings that cross:
//
//   - Our own greeting is still unanswered. The lower key's connection wins.
//   - It has been answered, and the crossing one comes late. Each run numbers
//     its greetings, so the late one has the lower number and is refused.
//
// The loser of a crossing has never delivered a frame, so no work is lost.

const (
	maxStrangers = 16
	// maxStriped leaves room for a session with every member, among the streams that a hub allows.
	maxStriped = 3
	// answerTime is how long an unanswered greeting still counts as on its way.
	answerTime = 3 * time.Second
	// noteTime is how long an impatient session waits for the answer to a note.
	noteTime = 500 * time.Millisecond
	// soundAfter is the age at which a session's end is not a sign of a fault
	// that would recur, and so needs no back-off.
	soundAfter = time.Second
)

var (
	errSuperseded = errors.New("a newer connection is in use")
	errSilent     = errors.New("it stopped answering")
	errSlept      = errors.New("this device was asleep")
	errMoved      = errors.New("this device's address changed")
	errCrowded    = errors.New("too many connections from non-members")
)

type session struct {
	conn          *link.Conn
	relayed       bool
	dialled       string // the address, if we dialled it directly
	relay         string // the hub, if we dialled it through one
	stranded      bool   // this device has left that hub
	spare         bool   // it was one, and has not been compared with the device's hub since
	began         time.Time
	run, greeting uint64 // as in our greeting
	last          *note  // the peer's latest, or nil before its greeting
	suspect       bool
	stalled       bool // it is suspect because its data does not get through
	// impatient is set for direct TCP to another machine. After a short partition
	// it would wait out its back-off, where pings find the way at once.
	impatient  bool
	unanswered time.Time // when a note was last found to be so
	// outdone is set once the other transport has proved to suit the member better.
	outdone bool
	// A TCP session is reviewed with a few pings, and doubted until an answer.
	reviewed, doubted bool
	survey            survey
	// counted is what the connection had delivered at countedAt.
	counted   uint64
	countedAt time.Time
}

func (s *session) confirmed() bool { return s != nil && s.last != nil }
func (s *session) working() bool   { return s != nil && !s.suspect }
func (s *session) stuck() bool     { return s != nil && s.stalled && !s.relayed }
func (s *session) direct() bool    { return s.working() && !s.relayed }

// check keeps the heartbeat going, and returns how long the peer has been silent.
func (s *session) check(now time.Time) time.Duration {
	silence := s.conn.Beat(now)
	if s.impatient && s.last != nil && s.conn.Unanswered(now) >= noteTime {
		s.unanswered = now // what the peer sends next does not show that our own back-off is over
	}
	// A handshake has just proved the path, so an early stall means a busy machine. More would not help it.
	s.stalled = s.conn.Stalled() && now.Sub(s.began) >= answerTime
	s.suspect = s.stalled || s.stranded || silence >= suspectAfter || s.last == nil && now.Sub(s.began) >= answerTime || now.Sub(s.unanswered) < 2*tick
	return silence
}

func (m *Mesh) diallerOf(p *peer) *dialler {
	if p.dialler == nil {
		p.dialler = &dialler{
			shell: m.shell, id: p.id,
			offer:      func(conn *link.Conn, addr string) { m.offer(p, conn, addr, "") },
			offerSpare: func(conn *link.Conn, hub string) { m.offer(p, conn, "", hub) },
			working: func() bool {
				m.mu.Lock()
				defer m.mu.Unlock()
				return p.session.working()
			},
		}
	}
	return p.dialler
}

// launch runs a round of dials in the background.
func (m *Mesh) launch(p *peer, r round) {
	d := m.diallerOf(p)
	if r.guess.IsValid() {
		d.guessQUIC(r.ctx, r.guess)
	}
	m.work.Go(func() {
		err := d.dialRound(r)
		m.mu.Lock()
		defer m.mu.Unlock()
		if r.ctx.Err() != nil {
			return // connected, or no longer wanted
		}
		if errors.Is(err, link.ErrProtocol) && !errors.Is(p.err, link.ErrProtocol) {
			m.cfg.Logger.Warn("cannot sync with a member", "peer", p.id, "err", err)
		}
		p.err = err
		m.rota.ended(p, r)
	})
}

// offer makes a connection that we dialled the session, if it is still needed. A spare has its hub in via.
func (m *Mesh) offer(p *peer, conn *link.Conn, addr, via string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p.session != nil {
		p.session.check(time.Now())
	}
	better := p.wanted && p.session != nil &&
		(p.session.outdone && conn.QUIC() != p.session.conn.QUIC() || slices.Contains(p.session.survey.nearer, addr))
	if m.ctx.Err() != nil || !p.needsDial() && !better || addr == "" && p.session.working() {
		conn.Reset()
		return
	}
	s := &session{conn: conn, relayed: addr == "", dialled: addr, reviewed: better}
	if s.relayed {
		s.relay, s.spare = cmp.Or(via, m.hub.Attached()), via != ""
	}
	m.adopt(p, s)
	m.work.Go(func() { m.serve(p.id, s, func() {}) })
}

// admit decides on a connection whose dialler has sent the greeting n.
func (m *Mesh) admit(id circle.DeviceID, s *session, n *note) error {
	if err := m.ctx.Err(); err != nil {
		return err
	}
	m.followLog(m.cfg.Log())
	p := m.roster.peer(id)
	if old := p.session; old != nil {
		old.check(time.Now())
		late := old.confirmed() && old.last.Run == n.Run && old.last.Number > n.Number
		crossed := !old.confirmed() && !old.suspect && bytes.Compare(m.roster.self[:], id[:]) < 0
		if late || crossed || p.outOfTurn(n, time.Now()) {
			return errSuperseded
		}
	} else if spare := m.roster.spareStranger(); !p.wanted && spare != nil {
		m.drop(spare, errCrowded) // so that idle strangers cannot lock out a member who joined while we were away
	}
	m.adopt(p, s)
	return nil
}

func (m *Mesh) adopt(p *peer, s *session) {
	if m.roster.alone() && len(p.ponged) == 0 { // A handshake that was sent again can beat the first pong.
		m.reached()
	}
	m.rota.askAround(p)
	if p.session != nil {
		p.session.conn.Reset()
	}
	p.session, s.began, s.run, s.greeting = s, time.Now(), m.gossip.run, m.gossip.greet()
	if !s.relayed {
		_, elsewhere := m.port.pingable(s.conn.RemoteAddr().String())
		s.impatient = elsewhere && !s.conn.QUIC()
		p.stopDials()
		p.due, p.missing, p.yielded, p.expected = time.Time{}, time.Time{}, time.Time{}, false
	} else if hub := m.hub; hub != nil {
		if p.wanted && !p.sparing {
			d, dials := m.diallerOf(p), p.startDials(m.ctx)
			p.sparing = true
			m.work.Go(func() { d.keepSpare(dials, hub) })
		}
		s.conn.Spread(func(ctx context.Context) (*tls.Conn, error) {
			raw, err := hub.DialRelay(ctx, p.id)
			if err != nil {
				return nil, err
			}
			return handshake(ctx, raw, m.cfg.Key, p.id, link.ProtoStripe)
		}, m.striped)
	}
	s.conn.OnStall(func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if s.check(time.Now()); p.session == s && s.stalled {
			if s.relayed {
				p.dialler.useSpare(anyHub)
			}
			m.rota.hurry(p)
		}
	})
	m.gossip.tell(p)
	s.conn.Attach(m.cfg.Connect(p.id, s.conn))
	m.rota.settle()
	m.wake()
}

// serve runs a connection to its end. It calls greeted at the peer's first note.
func (m *Mesh) serve(id circle.DeviceID, s *session, greeted func()) {
	err := s.conn.Serve(func(b []byte) error {
		if m.hearAside(id, b) {
			return nil
		}
		n, err := parseNote(b)
		if err != nil {
			return err
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		first := s.last == nil
		if s.began.IsZero() {
			if err := m.admit(id, s, n); err != nil {
				return err
			}
		}
		p := m.roster.peers[id]
		if p == nil || p.session != s {
			return errSuperseded
		}
		if s.last = n; first {
			greeted()
			m.noteRun(p, n)
			s.suspect, p.near, p.overQUIC, p.overRelay = s.stranded, !s.relayed, s.conn.QUIC(), s.relayed
			m.report(p, "connected", "addr", s.conn.RemoteAddr(), "relayed", s.relayed, "quic", s.conn.QUIC())
		}
		if m.gossip.learn(p) {
			m.gossip.tellAll()
		}
		m.save()
		return nil
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	if p := m.roster.peers[id]; p != nil && p.session == s {
		m.drop(p, err)
	}
}

// drop ends p's session, if it has one, and schedules the next dial.
func (m *Mesh) drop(p *peer, why error) {
	s, now := p.session, time.Now()
	if s == nil {
		return
	}
	s.conn.Reset()
	if s.confirmed() {
		m.report(p, "disconnected", "why", why)
	}
	p.session, p.err, p.missing = nil, why, now
	if s.confirmed() && m.roster.removed(m.roster.self) {
		p.missing = now.Add(-eagerFor) // it has heard us out, and will hang up again
	} else if now.Sub(s.began) >= soundAfter {
		p.delay, p.expected = 0, p.expected || errors.Is(why, link.ErrReset)
	}
	p.backOff(now)
	m.roster.forget(p)
	m.wake()
}

func (m *Mesh) report(p *peer, event string, args ...any) {
	if p.wanted && m.ctx.Err() == nil {
		m.cfg.Logger.Info(event, append([]any{"peer", p.id}, args...)...)
	}
}
