package replica

import (
	"context"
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
	r.timer.ticking = false
	return r.timer.next
}

// Topic is a kind of change that callers can wait for.
type Topic uint8

const (
	// Membership covers the log, the peers, the device's state, the end of
	// rewrapping, and stopping.
	Membership Topic = iota
	// Progress covers everything.
	Progress
	topicCount
)

// Changed returns a channel that is closed at the next change. Take it before
// looking at the state.
func (r *Replica) Changed(t Topic) <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.changed(t)
}

func (r *Replica) changed(t Topic) <-chan struct{} {
	if r.signals[t] == nil {
		r.signals[t] = make(chan struct{})
	}
	return r.signals[t]
}

func (r *Replica) signal(t Topic) {
	for ; t < topicCount; t++ {
		if r.signals[t] != nil {
			close(r.signals[t])
			r.signals[t] = nil
		}
	}
}

// await blocks until done, which runs under the lock, returns true or an error.
func (r *Replica) await(ctx context.Context, done func() (bool, error)) error {
	for {
		r.mu.Lock()
		ok, err := done()
		if ok || err != nil {
			r.mu.Unlock()
			return err
		}
		changed := r.changed(Progress)
		r.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// Progress returns a number that moves whenever a transfer or a commit does.
func (r *Replica) Progress() uint64 { return r.moved.Load() }
