package mesh

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"lockbox/internal/rules/circle"
)

// A rota decides when each peer is pinged and dialled. The Mesh's lock guards it.
type rota struct {
	*shell
	roster *roster
	hub    Hub // nil for a circle without one
	// launch starts a round's attempts, and has ended called if they all fail.
	launch func(*peer, round)
	asked  time.Time // when a session last ended a time alone
	wanted time.Time // when someone last waited for one
	// lastHub is where the device last came to a hub. While it has neither that nor a member,
	// it pings there too: its members may all be off when the network comes back.
	lastHub              string
	hubPinged, hubPonged time.Time
	// answered is when a member last answered a ping, and slowUntil is how long the pings
	// between rounds rest because an answer came late.
	answered, slowUntil time.Time
}

// A round is one try at every way to a peer.
type round struct {
	ctx    context.Context
	number int
	addrs  []string
	hub    Hub           // nil if the relay is not to be tried
	lead   time.Duration // before it is
	// patient has TCP wait long for a pong.
	patient bool
	// racing has TCP and QUIC tried at once, since the path may have stopped carrying either.
	racing bool
	// guess, if set, is dialled over QUIC at once, which saves the round trip of a ping.
	guess netip.AddrPort
	// tcpAfter is how long QUIC has to itself. With pingsOnly, that is the whole round.
	tcpAfter  time.Duration
	pingsOnly bool
}

func (r *rota) begin(p *peer, now time.Time) {
	if p.missing.IsZero() {
		p.missing = now
	}
	p.round++
	p.pending, p.began, p.due = true, now, now.Add(p.pace(now))
	p.ponged = nil
	r.ping(p, now)
	next := round{ctx: p.startDials(r.ctx), number: p.round, addrs: p.candidates(), hub: r.hub, lead: directLead}
	if p.session.working() {
		next.hub = nil // only a direct path would be better
	} else if p.near && r.hub != nil && (r.hub.Attached() == "" || r.hub.Absent(p.id)) {
		next.hub = nil // its introduction starts another round, in which the direct way has its lead
	}
	if p.overRelay || p.session != nil && p.session.stranded {
		next.lead = 0
	} else if p.near {
		// News of a removal takes whichever transport is first.
		next.lead, next.patient = nearLead, p.overQUIC && !r.roster.uninformed(p, now)
	}
	next.racing = p.session.stuck()
	if place, ok := r.port.pingable(p.best); ok && p.overQUIC && p.expected && p.session == nil {
		next.guess = place
	}
	// A dial that hangs through a gap connects at its end, just when QUIC does.
	if next.patient && !next.racing && now.Sub(p.missing) >= absentAfter && now.Sub(p.triedTCP) < tcpPace && r.eager(p, now) {
		next.tcpAfter, next.pingsOnly = eagerPace, true
	} else if p.triedTCP = now; next.guess.IsValid() || next.patient && !next.racing {
		next.tcpAfter = quicLead
	}
	p.expected = false
	r.launch(p, next)
}

// ended schedules what follows a round that brought no better session.
func (r *rota) ended(p *peer, last round) {
	if last.number != p.round {
		return
	}
	due := p.due
	p.backOff(time.Now())
	if p.pending = false; due.Before(p.due) {
		p.due = due
	}
	r.settle()
	r.wake()
}

func (r *rota) hurry(p *peer) {
	p.due, p.delay, p.missing = time.Time{}, firstDelay, time.Now()
	r.wake()
}

func (r *rota) hurryAll() {
	for _, p := range r.roster.peers {
		if p.needsDial() {
			r.hurry(p)
		}
	}
}

// missesAny reports whether some peer is to be dialled, now or later.
func (r *rota) missesAny() bool {
	for _, p := range r.roster.peers {
		if p.needsDial() {
			return true
		}
	}
	return false
}

// dialDue starts the rounds that are due, and returns when the next one is.
func (r *rota) dialDue(now time.Time) (next time.Time) {
	for _, p := range r.roster.peers {
		if !p.needsDial() || r.ctx.Err() != nil {
			continue
		}
		if !r.nextRound(p, now).After(now) {
			r.begin(p, now)
		}
		next = earlier(next, earlier(r.pingDue(p, now), r.nextRound(p, now)))
	}
	return next
}

// nextRound is p's due time, changed by what is known of p just now.
func (r *rota) nextRound(p *peer, now time.Time) time.Time {
	switch {
	case !p.due.IsZero() && !p.due.After(now) && r.calling(p, now):
		return now.Add(pingPace)
	case p.due.IsZero():
	case p.pending && !p.overQUIC && !p.dialler.busy() && r.roster.uninformed(p, now):
		return earlier(p.due, p.began.Add(knockPace))
	case r.goneFromHub(p, now):
		return later(p.due, p.began.Add(idlePace))
	}
	return p.due
}

// calling reports whether p's own handshake is arriving, so that ours would be a second
// one. Anyone can forge that, so it holds for callerLead at most until the next session.
func (r *rota) calling(p *peer, now time.Time) bool {
	place, ok := r.port.pingable(p.best)
	if !ok || p.session != nil || now.Sub(r.port.udp.CalledAt(place)) >= callerLead {
		return false
	}
	if p.yielded.IsZero() {
		p.yielded = now
	}
	return now.Sub(p.yielded) < callerLead
}

// goneFromHub reports whether our hub has lost p too, and p has nothing urgent to hear.
func (r *rota) goneFromHub(p *peer, now time.Time) bool {
	return r.hub != nil && now.Sub(p.missing) >= absentAfter && !r.roster.uninformed(p, now) && r.hub.Absent(p.id)
}

// settle reports that no dial is outstanding, if that is so.
func (r *rota) settle() {
	for _, p := range r.roster.peers {
		if p.wanted && !p.session.working() && (p.pending || p.due.IsZero()) {
			return
		}
	}
	r.cfg.DialsSettled()
}

func (r *rota) ping(p *peer, now time.Time) {
	p.pinged = now
	for _, addr := range p.candidates() {
		r.port.ping(addr)
	}
	if r.port.udp != nil && r.hub != nil && p.session.working() && r.eager(p, now) {
		// The session is relayed, perhaps because our NAT has changed our port.
		r.port.askPublic(r.hub.Remote(), now)
	}
}

// eager reports whether p may well be back at any moment.
func (r *rota) eager(p *peer, now time.Time) bool {
	return now.Sub(p.missing) < eagerFor && !r.goneFromHub(p, now)
}

// watches reports whether p is pinged however long it has been away. It may come back from a backup
// that does not know of this device, and then waits only a moment to be dialled.
func (r *rota) watches(p *peer) bool { return p.session == nil && !r.roster.removed(r.roster.self) }

// pingDue pings p between rounds, and returns when it next will, if it will.
func (r *rota) pingDue(p *peer, now time.Time) (next time.Time) {
	if r.port.udp == nil || p.began.Before(p.missing) || !r.eager(p, now) && !r.watches(p) ||
		!slices.ContainsFunc(p.candidates(), func(addr string) bool { _, ok := r.port.pingable(addr); return ok }) {
		return time.Time{}
	}
	if now.Before(r.slowUntil) {
		return r.slowUntil
	}
	// One beat serves all peers, so that they cost one wake-up.
	pace := pingPace
	if !r.eager(p, now) {
		pace = watchPace
	}
	beat := r.beat(now, pace, r.roster.self)
	if p.pinged.Before(beat) {
		r.ping(p, now)
	}
	if pace == watchPace {
		return beat.Add(pace)
	}
	if r.lastHub != "" && r.hubPinged.Before(beat) && now.Sub(r.hubPonged) >= eagerPace && r.roster.alone() && r.hub.Attached() == "" {
		r.hubPinged = now
		r.port.ping(r.lastHub)
	}
	if now.Sub(r.wanted) >= hurryFor || now.Sub(p.missing) >= gapTime || !r.roster.alone() || now.Sub(r.answered) < handshakeLead {
		return beat.Add(pingPace)
	}
	// Any member will do, so each has a beat of its own.
	if beat = r.beat(now, hurriedPace, p.id); p.hurried.Before(beat) {
		p.hurried = now
		r.port.ping(p.best)
	}
	return beat.Add(hurriedPace)
}

// notePong keeps pings from filling a slow link. They look for a network that has come back,
// so an answer ends the hurry. A late one shows a queue, which the handshakes need emptied.
func (r *rota) notePong(rtt time.Duration, now time.Time) {
	if r.answered = now; rtt >= 2*pingPace {
		r.slowUntil = now.Add(eagerPace + rtt)
	}
}

// beat returns the latest of a member's beats at some pace. The members take turns,
// or after a heal both ends of a pair would get a pong, and dial, at once.
func (r *rota) beat(now time.Time, pace time.Duration, of circle.DeviceID) time.Time {
	rank, members := max(0, circle.Compare(of, r.roster.self)), 1
	for _, p := range r.roster.peers {
		if p.wanted {
			members++
			rank += max(0, circle.Compare(of, p.id))
		}
	}
	const turns = 8 // so that devices in one process wake together
	phase := pace * time.Duration(turns*rank/members) / turns
	return now.Add(-(time.Duration(now.UnixNano()) + phase) % pace)
}

// askAround dials every other member if first is about to end a time alone:
// first may be a thief, whose eviction they know of. The back-offs are left as
// they are, or two peers that keep hanging up would set each other off.
func (r *rota) askAround(first *peer) {
	now := time.Now()
	if r.roster.removed(first.id) || r.roster.removed(r.roster.self) || now.Sub(r.asked) < eagerPace || !r.roster.alone() {
		return
	}
	r.asked = now
	for _, p := range r.roster.peers {
		if !p.justDialled(now) {
			p.due = time.Time{}
		}
	}
}
