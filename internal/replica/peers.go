package replica

import (
	"iter"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/circle"
)

// askTime bounds how long a device that comes back in touch asks around
// for a newer log before its sessions carry file data.
const askTime = 500 * time.Millisecond

// peers is who the device is talking to.
type peers struct {
	ignored uint32 // see SetIgnored

	sessions []*Session
	r        *Replica
	lead     *lead // see currentLead
	// outdated has the members whose last frame was of an older protocol.
	outdated []circle.DeviceID

	hub       bool // a hub has given its log and is still connected
	askUntil  time.Time
	talkUntil time.Time // zero unless TalkFor has been called
	settledAt time.Time // when a round of dials last ended
	lastHeard time.Time
	// inContact is when a cleared member last sent a frame. It is wall-clock
	// time, which goes on while the machine sleeps.
	inContact time.Time
	pings     uint64
	refused   int64
}

func (p *peers) flows() iter.Seq[*flow] {
	return func(yield func(*flow) bool) {
		for _, s := range p.sessions {
			if s.flow != nil && !yield(s.flow) {
				return
			}
		}
	}
}

func (p *peers) anyFlow() bool {
	return slices.ContainsFunc(p.sessions, func(s *Session) bool { return s.flow != nil })
}

// onlineIDs returns the members that have a session, and online their number.
func (p *peers) onlineIDs() (ids []circle.DeviceID) {
	for _, s := range p.sessions {
		if s.member {
			ids = append(ids, s.peer)
		}
	}
	return ids
}

func (p *peers) online() int { return len(p.onlineIDs()) }

// ping asks every peer to say when its report is complete, and returns the number
// that they will answer with.
func (p *peers) ping() uint64 {
	p.pings++
	for f := range p.flows() {
		f.pingDue = true
		f.wake(lane.Urgent)
	}
	return p.pings
}

func (p *peers) noteOutdated(id circle.DeviceID, outdated bool) {
	p.outdated = slices.DeleteFunc(p.outdated, func(old circle.DeviceID) bool { return old == id || !p.r.log.Live(old) })
	if outdated && p.r.log.Live(id) {
		p.outdated = append(p.outdated, id)
	}
}

// HubAnswered says that a hub's log has been merged, or that the hub is lost.
func (r *Replica) HubAnswered(answered bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.peers.hub = answered; answered && r.catchUp.hubAt.IsZero() {
		r.catchUp.noteFirstHub()
	}
	r.peers.clear()
	r.catchUp.review()
}

// DialsSettled says that every dial of a round, to members and hubs, has
// connected or failed.
func (r *Replica) DialsSettled() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.peers.settledAt = r.cfg.Now()
	r.peers.clear()
	r.catchUp.review()
}

// TalkFor lets sessions carry file data for d, or with 0 for no longer. Leave
// runs out by itself, so that a device which wakes sends nothing before its
// shell has noticed. Until the first call there is no such limit.
func (r *Replica) TalkFor(d time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.peers.talkUntil = r.cfg.Now().Add(d)
	for _, s := range slices.Clone(r.peers.sessions) {
		s.endIfSilenced()
	}
	if d == 0 { // What it has lately heard, or asked, no longer counts.
		if r.peers.inContact = (time.Time{}); len(r.peers.sessions) == 0 {
			r.peers.askUntil = time.Time{}
		}
	}
	r.peers.clear()
}

// mayTalk reads both clocks: the monotonic one stands still during a suspend,
// and the wall clock can be set back.
func (p *peers) mayTalk() bool {
	now, until := p.r.cfg.Now(), p.talkUntil
	return until.IsZero() || now.Before(until) && now.Round(0).Before(until)
}

// endIfSilenced resets a session that has lost its leave to talk, so that what
// it has queued stays here.
func (s *Session) endIfSilenced() {
	if s.cleared && !s.closed && !s.r.peers.mayTalk() {
		s.reset()
	}
}

// clear lets new sessions carry file data, once the device has reason
// to think its log current. Otherwise a thief who merely answered first would
// get a stale device's files.
func (p *peers) clear() {
	if !slices.ContainsFunc(p.sessions, func(s *Session) bool { return !s.cleared }) || !p.mayTalk() || !p.asked() {
		return
	}
	for _, s := range p.sessions {
		if !s.cleared {
			s.cleared = true
			s.sayHello()
			s.startFlow()
		}
	}
}

func (p *peers) asked() bool {
	r := p.r
	// An eviction resets busy links, which is no loss of contact.
	if p.hub || p.anyFlow() || r.cfg.Now().Sub(p.inContact).Abs() < askTime {
		return true
	}
	// A member has told all that it knows once we hold the heads it stated.
	told := 0
	for _, s := range p.sessions {
		if s.member && s.holdTheirs() {
			told++
		}
	}
	everyone := told == len(r.book.Peers) && r.log.Len() > 0 && r.log.Enrolment() == nil
	reachable := told == p.online() && !p.settledAt.Before(p.askUntil.Add(-askTime))
	return everyone || reachable || r.clock.passed(p.askUntil)
}

func (p *peers) resetAll() {
	for len(p.sessions) > 0 {
		p.sessions[0].reset()
	}
}

func (p *peers) tick() {
	p.clear()
	for _, s := range slices.Clone(p.sessions) {
		if !s.dropAt.IsZero() && p.r.clock.passed(s.dropAt) {
			s.reset()
		} else if s.flow != nil {
			s.flow.outbox.nudge()
		}
	}
}

// SetIgnored tells the members how many files this device keeps outside the replica,
// so that whoever evicts it knows what goes with it.
func (r *Replica) SetIgnored(files uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.peers.ignored != files {
		r.peers.ignored = files
		r.peers.sayHello()
	}
}
