package replica

import (
	"time"

	"lockbox/internal/lane"
)

// Job is a kind of background work.
type Job uint8

// The jobs. Each may run alongside the others, but not alongside itself.
const (
	CommitUrgent Job = iota
	CommitBulk
	Timers
	Rewrap
	Upkeep
	JobCount
)

func commitJob(l lane.Lane) Job { return CommitUrgent + Job(l) }

// Do does a job, and returns when to do it again unasked, or the zero time.
func (r *Replica) Do(job Job) (again time.Time) {
	if r.Err() != nil {
		return time.Time{}
	}
	switch job {
	case CommitUrgent:
		r.commit(lane.Urgent)
	case CommitBulk:
		r.commit(lane.Bulk)
	case Timers:
		return r.tick()
	case Rewrap:
		return r.rewrap()
	case Upkeep:
		return r.keepUp()
	}
	return time.Time{}
}

// timer is the earliest moment at which some deadline passes.
type timer struct {
	next    time.Time
	ticking bool
	// signalAt is when a waiter wants to look again, though nothing changed.
	signalAt time.Time
}

// wakeAt has tick called no later than t.
func (r *Replica) wakeAt(t time.Time) {
	if r.timer.next.IsZero() || t.Before(r.timer.next) {
		r.timer.next = t
		if !r.timer.ticking {
			r.cfg.Wake(Timers)
		}
	}
}

// passed reports whether a deadline has passed, and if not, arranges a tick
// for when it does.
func (r *Replica) passed(deadline time.Time) bool {
	if r.cfg.Now().Before(deadline) {
		r.wakeAt(deadline)
		return false
	}
	return true
}

func (r *Replica) signalAt(t time.Time) {
	if r.timer.signalAt.IsZero() || t.Before(r.timer.signalAt) {
		r.timer.signalAt = t
		r.wakeAt(t)
	}
}

func (r *Replica) tick() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.timer.next, r.timer.ticking = time.Time{}, true
	if at := r.timer.signalAt; !at.IsZero() && r.passed(at) {
		r.timer.signalAt = time.Time{}
		r.signal(Progress)
	}
	r.tickSessions()
	r.tickBurst()
	r.tickOrder()
	r.tickFetcher()
	if r.catchUp.behind() {
		r.checkCaughtUp()
		r.signal(Progress)
	}
	r.updateStanding()
	r.timer.ticking = false
	return r.timer.next
}
