package replica

import (
	"slices"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/contact"
)

// This file is the replica's part in asking before talking: it tells package contact what the
// shell has said, and clears sessions for file data.

// HubAnswered says that a hub's log has been merged, or that the hub is lost.
func (r *Replica) HubAnswered(answered bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.contact.Hub = answered; answered {
		r.catchUp.noteHub()
		r.depot.awaitDial(r.cfg.Now())
	}
	r.clearSessions()
	r.catchUp.review()
}

// HubVouched says that the log has all that a hub has just vouched for.
func (r *Replica) HubVouched() {
	r.mu.Do(func() { r.contact.VouchedAt = r.cfg.Now() })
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

// DialsSettled says that every dial of a round, to members and hubs, has
// connected or failed.
func (r *Replica) DialsSettled() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.catchUp.justStoodStill() {
		return
	}
	r.contact.SettledAt = r.cfg.Now()
	r.clearSessions()
	r.catchUp.review()
}

// TalkFor lets sessions carry file data for d, or with 0 for no longer. Leave
// runs out by itself, so that a device which wakes sends nothing before its
// shell has noticed. Until the first call there is no such limit.
func (r *Replica) TalkFor(d time.Duration) { r.talk(d, 0) }

// TalkOnlyToDepot is TalkFor(0) and TalkTo(AnyDepot, d) in one step, so that the depot's session outlives it.
func (r *Replica) TalkOnlyToDepot(d time.Duration) { r.talk(0, d) }

func (r *Replica) talk(d, toDepot time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.contact.TalkFor(d, r.cfg.Now())
	for _, s := range slices.Clone(r.peers.sessions) {
		s.endIfSilenced()
	}
	if d == 0 {
		r.contact.Forget(len(r.peers.sessions))
		r.contact.TalkTo(AnyDepot, toDepot, r.cfg.Now())
	}
	r.depot.reviewLeave()
	r.clearSessions()
}

// AnyDepot stands for the depot in a call of TalkTo. That leave also ends with TalkFor(0).
var AnyDepot circle.DeviceID

// TalkTo lets the sessions with one member carry file data for d, whatever TalkFor has said.
func (r *Replica) TalkTo(member circle.DeviceID, d time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.contact.TalkTo(member, d, r.cfg.Now())
	r.depot.reviewLeave()
	for _, s := range slices.Clone(r.peers.sessions) {
		s.endIfSilenced()
	}
	r.clearSessions()
}

// endIfSilenced resets a session that has lost its leave to talk, so that what
// it has queued stays here.
func (s *Session) endIfSilenced() {
	if c, now := &s.r.contact, s.r.cfg.Now(); s.cleared && !s.closed && !c.MayTalk(now) && !c.Exempt(s.peer, now) {
		s.reset()
	}
}

// asksMembers reports whether a session waits for other members' logs, with time still to run.
func (r *Replica) asksMembers(now time.Time) bool {
	return r.contact.Asking(now) && slices.ContainsFunc(r.peers.sessions, (*Session).awaitsClearance)
}

// awaitsClearance is false of an outsider's session, which carries only logs, so that no hold cuts it.
func (s *Session) awaitsClearance() bool { return s.member && !s.cleared }

// HasPersonalHub says whether a circle that is in no organisation has adopted a hub.
func (r *Replica) HasPersonalHub(has bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.contact.Adopted, r.peers.present = has, nil
}

// hasHubs reports whether a hub may know what no member in reach does.
func (r *Replica) hasHubs() bool { return r.contact.Adopted || r.log.Enrolment() != nil }

// clearSessions lets new sessions carry file data, if they may.
func (r *Replica) clearSessions() {
	r.catchUp.look()
	p, now := &r.peers, r.cfg.Now()
	told := 0
	for _, s := range p.sessions {
		if s.member && s.holdTheirs() {
			told++
			r.contact.Told(s.peer)
		}
	}
	if !slices.ContainsFunc(p.sessions, (*Session).awaitsClearance) {
		return
	}
	reach := contact.Reach{Members: len(r.book.Peers), Online: len(p.connectedIDs()), Told: told, Absent: r.absentIDs(), Flowing: p.anyFlow(), Unmanaged: r.log.Len() > 0 && !r.hasHubs()}
	all, at := r.contact.Clear(reach, now)
	if !at.IsZero() {
		r.clock.WakeAt(at)
	}
	for _, s := range p.sessions {
		if s.awaitsClearance() && (all || r.contact.Exempt(s.peer, now)) {
			s.cleared = true
			s.sayHello()
			s.startFlow()
			r.clock.WakeAt(now) // It may be level with this peer.
		}
	}
}
