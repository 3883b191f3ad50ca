package replica

import (
	"slices"
	"time"

	"lockbox/internal/rules/circle"
)

// This file is the replica's part in asking before talking. The shell gives it leave to
// talk, and it clears each session for file data.

const (
	// askTime bounds how long a device that comes back in touch asks around
	// for a newer log before its sessions carry file data.
	askTime = 500 * time.Millisecond
	// vouchTime is how long a hub's word spares it that, if the hub is not connected.
	vouchTime = 2 * time.Second
)

// HubAnswered says that a hub's log has been merged, or that the hub is lost.
func (r *Replica) HubAnswered(answered bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.peers.hub = answered; answered {
		r.catchUp.noteHub()
	}
	r.peers.clear()
	r.catchUp.review()
}

// HubVouched says that the log has all that a hub has just vouched for.
func (r *Replica) HubVouched() {
	r.mu.Do(func() { r.peers.vouchedAt = r.cfg.Now() })
}

// HubLists takes the members that a hub says are online.
func (r *Replica) HubLists(online []circle.DeviceID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.peers.present = append([]circle.DeviceID{}, online...)
	r.catchUp.review()
}

// WhenWanted has f called whenever a program uses the folder while there is no flow,
// and when the last session ends with a save not synced. f runs under the lock, so it
// must neither block nor call back.
func (r *Replica) WhenWanted(f func()) {
	r.mu.Do(func() { r.peers.wanted = f })
}

// stranded reports whether there are members but no flow, and a shell to tell.
func (p *peers) stranded() bool { return p.wanted != nil && len(p.r.book.Peers) > 0 && !p.anyFlow() }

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
		if r.peers.inContact, r.peers.vouchedAt = (time.Time{}), (time.Time{}); len(r.peers.sessions) == 0 {
			r.peers.askUntil = time.Time{}
		}
	}
	r.peers.clear()
}

// TalkTo lets the sessions with one member carry file data for d, whatever TalkFor has said.
func (r *Replica) TalkTo(member circle.DeviceID, d time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := &r.peers
	if p.talkTo == nil {
		p.talkTo = map[circle.DeviceID]time.Time{}
	}
	if p.talkTo[member] = r.cfg.Now().Add(d); d == 0 {
		delete(p.talkTo, member)
	}
	for _, s := range slices.Clone(p.sessions) {
		s.endIfSilenced()
	}
	p.clear()
}

// before reads both clocks: the monotonic one stands still during a suspend,
// and the wall clock can be set back.
func (p *peers) before(t time.Time) bool {
	now := p.r.cfg.Now()
	return now.Before(t) && now.Round(0).Before(t)
}

func (p *peers) mayTalk() bool { return p.talkUntil.IsZero() || p.before(p.talkUntil) }

func (s *Session) exempt() bool { return s.r.peers.before(s.r.peers.talkTo[s.peer]) }

// endIfSilenced resets a session that has lost its leave to talk, so that what
// it has queued stays here.
func (s *Session) endIfSilenced() {
	if s.cleared && !s.closed && !s.r.peers.mayTalk() && !s.exempt() {
		s.reset()
	}
}

// clear lets new sessions carry file data, once the device has reason
// to think its log current. Otherwise a thief who merely answered first would
// get a stale device's files.
func (p *peers) clear() {
	if !slices.ContainsFunc(p.sessions, func(s *Session) bool { return !s.cleared }) {
		return
	}
	all := p.mayTalk() && p.asked()
	for _, s := range p.sessions {
		if !s.cleared && (all || s.exempt()) {
			s.cleared = true
			s.sayHello()
			s.startFlow()
			p.r.clock.WakeAt(p.r.cfg.Now()) // It may be level with this peer.
		}
	}
}

func (p *peers) asked() bool {
	r := p.r
	// An eviction resets busy links, which is no loss of contact.
	if p.hub || p.before(p.vouchedAt.Add(vouchTime)) || p.anyFlow() || r.cfg.Now().Sub(p.inContact).Abs() < askTime {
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
	return everyone || reachable || r.clock.Passed(p.askUntil)
}
