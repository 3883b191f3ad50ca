package mesh

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	// A member that went missing lately is dialled every eagerPace, which bounds
	// the time to reconnect after a heal. One that stays away is most likely
	// switched off, and will dial us when it returns.
	eagerPace = 3 * time.Second
	eagerFor  = 10 * time.Minute
	idlePace  = 30 * time.Second
	// absentAfter replaces eagerFor when our hub has lost the member too.
	absentAfter = 10 * time.Second
	// A silent member that has yet to hear of a removal is dialled every
	// knockPace, for eagerFor. Its hub could tell it too, but may be working
	// through thousands of devices that came back with it.
	knockPace = 250 * time.Millisecond
	// arrivalLead is how long a member that has just come to a hub has for
	// dialling us. If both dialled at once, there would be two handshakes.
	arrivalLead = time.Second
	// firstDelay starts the back-off after a failure that came quickly.
	firstDelay = 100 * time.Millisecond
)

// A schedule says when a peer is dialled next.
type schedule struct {
	due     time.Time
	delay   time.Duration // the next back-off
	missing time.Time     // since when we have been dialling in vain
	began   time.Time     // when the latest round did
	sighted time.Time     // when the LAN last brought a round forward
	alive   time.Time     // when a session last heard from the peer
	pinged  time.Time
	ponged  []string // the addresses that have answered a ping in this round
	round   int      // the latest round's number
	pending bool     // the latest round has not ended
	dials   context.Context
	stop    context.CancelFunc
	err     error

	// shaking is set while a direct attempt is in its handshake, and is closed
	// when that ends.
	shaking  chan struct{}
	relaying bool // an attempt through the hub is under way
}

func (s *schedule) pace(now time.Time) time.Duration {
	pace := eagerPace
	if now.Sub(s.missing) >= eagerFor {
		pace = idlePace
	}
	return pace - rand.N(pace/10) // so that a fleet does not dial in step
}

func (s *schedule) backOff(now time.Time) {
	s.due = now.Add(min(s.delay, s.pace(now)))
	s.delay = min(max(2*s.delay, firstDelay), idlePace)
}

// justDialled reports whether a new round would only repeat one under way.
func (s *schedule) justDialled(now time.Time) bool {
	return s.pending && now.Sub(s.began) < directLead
}

func (s *schedule) stopDials() {
	if s.stop != nil {
		s.stop()
	}
	s.dials, s.stop, s.pending = nil, nil, false
}

// needsDial reports whether a new connection could be better than what p has.
func (p *peer) needsDial() bool { return p.wanted && !p.session.direct() }

func (m *Mesh) hurry(p *peer) {
	p.due, p.delay, p.missing = time.Time{}, firstDelay, time.Now()
	m.wakeLoop()
}

func (m *Mesh) hurryAll() {
	for _, p := range m.peers {
		if p.needsDial() {
			m.hurry(p)
		}
	}
}

// dialDue starts the rounds that are due, and returns when the next one is.
func (m *Mesh) dialDue(now time.Time) (next time.Time) {
	for _, p := range m.peers {
		if !p.needsDial() || m.ctx.Err() != nil {
			continue
		}
		if !m.nextRound(p, now).After(now) {
			m.startRound(p, now)
		}
		next = earlier(next, earlier(m.pingDue(p, now), m.nextRound(p, now)))
	}
	return next
}

// nextRound is p's due time, changed by what is known of p just now.
func (m *Mesh) nextRound(p *peer, now time.Time) time.Time {
	switch {
	case p.due.IsZero():
	case p.pending && p.shaking == nil && m.uninformed(p, now):
		return earlier(p.due, p.began.Add(knockPace))
	case m.goneFromHub(p, now):
		return later(p.due, p.began.Add(idlePace))
	}
	return p.due
}

// goneFromHub reports whether our hub has lost p too, and p has nothing urgent to hear.
func (m *Mesh) goneFromHub(p *peer, now time.Time) bool {
	return m.hub != nil && now.Sub(p.missing) >= absentAfter && !m.uninformed(p, now) && m.hub.Absent(p.id)
}

// uninformed reports whether p has been silent since before a recent removal.
func (m *Mesh) uninformed(p *peer, now time.Time) bool {
	return now.Sub(m.removal) < eagerFor && p.alive.Before(m.removal) && !p.session.working()
}

// settle reports that no dial is outstanding, if that is so.
func (m *Mesh) settle() {
	for _, p := range m.peers {
		if p.wanted && !p.session.working() && (p.pending || p.due.IsZero()) {
			return
		}
	}
	m.cfg.DialsSettled()
}
