package replica

import (
	"iter"
	"slices"
	"time"

	"lockbox/internal/circle"
)

// askTime bounds how long a device that comes back in touch asks around
// for a newer log before its sessions carry file data.
const askTime = 500 * time.Millisecond

// peers is who the device is talking to.
type peers struct {
	sessions []*Session
	// slots gives each other member a bit in a mask. A free slot is zero.
	slots []circle.DeviceID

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

const maxSlots = 64

// assignSlots fits the slots to log's members, and returns those whose device
// has gone.
func (p *peers) assignSlots(log *circle.Log, self circle.DeviceID) (freed mask) {
	for i, id := range p.slots {
		if id != (circle.DeviceID{}) && !log.Live(id) {
			p.slots[i] = circle.DeviceID{}
			freed |= 1 << i
		}
	}
	for _, m := range log.Members() {
		if m.ID == self || p.slot(m.ID) != 0 {
			continue
		}
		if i := slices.Index(p.slots, circle.DeviceID{}); i >= 0 {
			p.slots[i] = m.ID
		} else if len(p.slots) < maxSlots {
			p.slots = append(p.slots, m.ID)
		}
	}
	return freed
}

// slot returns a member's bit, and zero for anyone else.
func (p *peers) slot(id circle.DeviceID) mask {
	if i := slices.Index(p.slots, id); i >= 0 && id != (circle.DeviceID{}) {
		return 1 << i
	}
	return 0
}

// members returns the slots in use.
func (p *peers) members() (all mask) {
	for _, id := range p.slots {
		all |= p.slot(id)
	}
	return all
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

// online returns the members that have a session.
func (p *peers) online() (m mask) {
	for _, s := range p.sessions {
		m |= s.slot
	}
	return m
}

func (p *peers) flowing() (m mask) {
	for f := range p.flows() {
		m |= f.slot
	}
	return m
}

func (r *Replica) holderIDs(holders mask, self bool) (ids []circle.DeviceID) {
	if self {
		ids = append(ids, r.self)
	}
	for i, id := range r.peers.slots {
		if holders&(1<<i) != 0 && id != (circle.DeviceID{}) {
			ids = append(ids, id)
		}
	}
	return ids
}

// HubAnswered says that a hub's log has been merged, or that the hub is lost.
func (r *Replica) HubAnswered(answered bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.peers.hub = answered; answered && r.catchUp.hubAt.IsZero() {
		r.noteFirstHub()
	}
	r.clearSessions()
	r.checkCaughtUp()
}

// DialsSettled says that every dial of a round, to members and hubs, has
// connected or failed.
func (r *Replica) DialsSettled() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.peers.settledAt = r.cfg.Now()
	r.clearSessions()
	r.checkCaughtUp()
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
	r.clearSessions()
}

// mayTalk reads both clocks: the monotonic one stands still during a suspend,
// and the wall clock can be set back.
func (r *Replica) mayTalk() bool {
	now, until := r.cfg.Now(), r.peers.talkUntil
	return until.IsZero() || now.Before(until) && now.Round(0).Before(until)
}

// endIfSilenced resets a session that has lost its leave to talk, so that what
// it has queued stays here.
func (s *Session) endIfSilenced() {
	if s.cleared && !s.closed && !s.r.mayTalk() {
		s.reset()
	}
}

// clearSessions lets new sessions carry file data, once the device has reason
// to think its log current. Otherwise a thief who merely answered first would
// get a stale device's files.
func (r *Replica) clearSessions() {
	p := &r.peers
	if !slices.ContainsFunc(p.sessions, func(s *Session) bool { return !s.cleared }) || !r.mayTalk() || !r.asked() {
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

func (r *Replica) asked() bool {
	p := &r.peers
	// An eviction resets busy links, which is no loss of contact.
	if p.hub || p.flowing() != 0 || r.cfg.Now().Sub(p.inContact).Abs() < askTime {
		return true
	}
	// A member has told all that it knows once we hold the heads it stated.
	var told mask
	for _, s := range p.sessions {
		if s.holdTheirs() {
			told |= s.slot
		}
	}
	everyone := told == p.members() && r.log.Len() > 0 && r.log.Enrolment() == nil
	reachable := told == p.online() && !p.settledAt.Before(p.askUntil.Add(-askTime))
	return everyone || reachable || r.passed(p.askUntil)
}

func (r *Replica) resetSessions() {
	for len(r.peers.sessions) > 0 {
		r.peers.sessions[0].reset()
	}
}

func (r *Replica) tickSessions() {
	r.clearSessions()
	for _, s := range slices.Clone(r.peers.sessions) {
		if !s.dropAt.IsZero() && r.passed(s.dropAt) {
			s.reset()
		} else if s.flow != nil {
			s.flow.nudge()
		}
	}
}
