package replica

import (
	"slices"
	"time"

	"lockbox/internal/rules/circle"
)

// A member answers a barrier only after a commit. One whose disk hangs keeps its connection, and never does.

// answerPatience is the least time that a connected member has to answer.
const answerPatience = 20 * time.Second

// silent returns the online members whose answers the barrier waits for.
func (b *barrier) silent(r *Replica) []circle.DeviceID {
	return r.peers.membersWith(func(s *Session) bool { return s.owesAnswer(b.ping) && !slices.Contains(b.passedOver, s.peer) })
}

// PassOverSilent is for a barrier that has stalled. It returns the members that have not answered, and reports
// whether the barrier now goes on as if they were out of reach. It does once they have had their time, if another has
// answered. Asked leaves them out, and all that they have reported is still waited for.
func (r *Replica) PassOverSilent(t *Receipt) (silent []circle.DeviceID, passed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := t.barrier
	if b.answered || b.ping == 0 {
		return nil, false
	}
	silent = b.silent(r)
	if len(silent) == 0 || len(silent) == len(r.peers.onlineIDs()) || r.cfg.Now().Sub(b.began) < answerPatience {
		return silent, false
	}
	b.passedOver = append(b.passedOver, silent...)
	for f := range r.peers.flows() {
		f.passedOver = f.passedOver || slices.Contains(silent, f.session.peer)
	}
	r.catchUp.review()
	return silent, true
}

// mute reports whether the peer has been passed over before it had reported all that it has, with the files that it
// was about to let out. A start then ends as if it were out of reach.
func (f *flow) mute() bool { return f.passedOver && (!f.reported() || f.meeting.theirs) }
