package replica

import (
	"slices"

	"lockbox/internal/base/lock"
	"lockbox/internal/rules/circle"
)

// AcceptFolder has a device that a rescue has admitted take what it has for the folder. From then on it is like one
// that has been offline, and the rest comes when a member does. It returns once that is durable.
func (r *Replica) AcceptFolder() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.health.usable(); err != nil {
		return err
	}
	if due := r.catchUp.AcceptFolder(r.holdings()); due != 0 {
		r.noteFilled()
		r.historian.presumeListed()
		r.catchUp.do(due)
		r.catchUp.review()
	}
	return lock.Without(&r.mu, r.saveRecord)
}

// MayBeBefore04 returns the members that have not shown, in a session or by a note, that they run a release which knows of standbys.
func (r *Replica) MayBeBefore04() (ids []circle.DeviceID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.book.Peers {
		m := r.depot.members[p.ID]
		later := m != nil && m.TakesKeys
		if i := slices.IndexFunc(r.peers.sessions, func(s *Session) bool { return s.peer == p.ID && s.theirs != nil }); i >= 0 {
			later = !r.peers.sessions[i].theirs.Before04
		}
		if !later {
			ids = append(ids, p.ID)
		}
	}
	return ids
}
