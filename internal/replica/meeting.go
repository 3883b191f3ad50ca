package replica

import (
	"bytes"
	"slices"
	"time"

	"lockbox/internal/base/lane"
)

// A peer may have made a rule while this device was out of reach. So the files that are made meanwhile
// wait until the device has all that the peer has. The peer is told that more is to come, or it would
// take the report for the whole folder.

const (
	// learnTime bounds the wait for what a peer has reported, and does not send.
	learnTime = 5 * time.Second
	// briefTime bounds how long a peer waits for a batch that is about to be released.
	briefTime = 1500 * time.Millisecond
)

// meeting is a flow's part in that.
type meeting struct {
	// learnt says that this device has had all that the peer reported as they met.
	learnt bool
	// more says that this device has files that wait only for that, and theirs says so of the peer.
	more, toldMore, theirs bool
	began, pingedAt        time.Time
}

func (f *flow) beginMeeting() {
	f.meeting.began = f.r.cfg.Now()
	f.meeting.more = f.r.releasesSoon(f.meeting.began)
	if f.meeting.more {
		f.r.withheld.minder.Wake()
	}
}

// releasesSoon reports whether files are about to be let out, for a peer that has waited since some time.
func (r *Replica) releasesSoon(since time.Time) bool {
	w := &r.withheld
	return len(w.Dots()) > 0 && slices.ContainsFunc(w.Batches(), w.minder.Brief) &&
		!r.clock.Passed(since.Add(briefTime))
}

// knowsRules reports whether a new file can be judged now.
func (r *Replica) knowsRules() bool {
	return !r.withheld.returning && (r.withheld.informed || len(r.book.Peers) == 0 && !r.awaitsFolder())
}

// awaitsFolder reports whether a rescue has admitted this device, and nothing has shown it the folder's rules since.
func (r *Replica) awaitsFolder() bool {
	return !r.catchUp.Filled && r.catchUp.AwaitsFolder(r.holdings())
}

// awaitReturningRules has new files wait until done is called, since their rules may come back after them.
func (r *Replica) awaitReturningRules() (done func()) {
	w := &r.withheld
	w.returning = true
	return func() {
		w.returning = false
		if w.minder != nil {
			w.minder.Wake()
		}
	}
}

func (r *Replica) rulesDigest() []byte {
	if r.withheld.minder == nil {
		return nil
	}
	return r.withheld.minder.Rules()
}

// sameRules reports whether the peer's hello has shown that there is nothing to learn. That saves a round trip.
func (s *Session) sameRules() bool {
	return s.theirs != nil && len(s.theirs.Rules) > 0 && bytes.Equal(s.theirs.Rules, s.r.rulesDigest())
}

func (f *flow) hasLearnt() bool {
	r := f.r
	switch {
	case f.pulled(), f.session.sameRules(), r.catchUp.levelWith(f.session):
		return true
	case !f.reported():
		return false
	case r.space.Full():
		return true
	}
	return r.puller.from == nil && !f.pulling.Outstanding() && r.clock.Passed(f.reportedAt.Add(learnTime))
}

// reviewMeetings is called when a flow may have caught up, or has ended.
func (r *Replica) reviewMeetings() {
	w, some := &r.withheld, r.depot.standsIn() && !r.depot.awaitsKeepers() || r.depot.onlyTakes() && r.catchUp.Filled
	if w.minder == nil {
		return
	}
	for f := range r.peers.flows() {
		f.meeting.learnt = f.meeting.learnt || f.hasLearnt()
		some = some || f.meeting.learnt
		f.answerPing()
	}
	awaited := func(s *Session) bool {
		return s.online() && (s.flow == nil || !s.flow.meeting.learnt) && !r.clock.Passed(s.heard.Add(silenceTime))
	}
	was := w.informed
	w.informed = !r.awaitsFolder() && (len(r.book.Peers) == 0 || some && (was || !slices.ContainsFunc(r.peers.sessions, awaited)))
	if w.informed && !was {
		w.minder.Wake()
	}
}

// endMore is called once the files that waited for a peer have been let out, or cannot be.
func (f *flow) endMore() {
	if f.meeting.more && !f.r.releasesSoon(f.meeting.began) {
		f.meeting.more = false
		f.wake(lane.Urgent)
	}
	f.answerPing()
}

// takeMore hears whether the peer has more to come. What it has let out counts as had when they met.
func (f *flow) takeMore(more bool) {
	if f.meeting.theirs && !more {
		f.pulling.Goal = slices.Clone(f.pulling.Lead)
	}
	f.meeting.theirs = more
}

// putsOffPong reports whether a peer that syncs would miss files that are about to be let out.
func (f *flow) putsOffPong() bool { return f.r.releasesSoon(f.meeting.pingedAt) }
