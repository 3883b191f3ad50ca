package replica

import (
	"slices"
	"time"

	"lockbox/internal/rules/circle"
)

// This file is about the members that a starting device has no session with yet.

// DialAnswered says that a member's address has answered a dial or a ping, after a round trip.
// One that was asked for before a sleep shows nothing of today's network, or of how far away the member is.
func (r *Replica) DialAnswered(member circle.DeviceID, trip time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.catchUp.noticeSleep()
	if r.catchUp.Slept(r.cfg.Now().Add(-trip)) {
		return
	}
	if r.book.Peer(member) != nil {
		r.catchUp.noteReached()
	}
	r.contact.Answered(member, r.cfg.Now())
	if r.catchUp.DialAnswered(member, trip, r.cfg.Now()) && r.book.Peer(member) != nil && !slices.Contains(r.peers.connectedIDs(), member) {
		r.catchUp.noteNews()
	}
}

// ExpectsMember reports whether a device that has just started may be about to meet another member.
func (r *Replica) ExpectsMember() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.catchUp.noticeSleep()
	return r.catchUp.expectsCall() || r.cfg.Now().Before(r.catchUp.dialsUntil())
}

// absentIDs returns the other members that have no session.
func (r *Replica) absentIDs() (absent []circle.DeviceID) {
	met := r.peers.connectedIDs()
	for _, p := range r.book.Peers {
		if !slices.Contains(met, p.ID) {
			absent = append(absent, p.ID)
		}
	}
	return absent
}
