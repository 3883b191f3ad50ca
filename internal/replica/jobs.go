package replica

import (
	"time"

	"lockbox/internal/base/lane"
)

// Job is a kind of background work.
type Job uint8

// The jobs. Each may run alongside the others, but not alongside itself.
const (
	CommitUrgent Job = iota
	CommitBulk
	Timers
	// Rewrap rewrites and audits segments.
	Rewrap
	// Snapshot writes out the indexes.
	Snapshot
	// Reconcile writes the versions and checkpoints that no user asks for.
	Reconcile
	// Upkeep thins history and frees space.
	Upkeep
	// Cache sorts out what is pinned, and drops copies or vouches for them.
	Cache
	JobCount
)

// retryTime is the wait before trying a full disk again.
const retryTime = 5 * time.Second

// Do does a job, and returns when to do it again unasked, or the zero time.
func (r *Replica) Do(job Job) (again time.Time) {
	if r.health.stopped.Load() {
		return time.Time{}
	}
	switch job {
	case CommitUrgent:
		r.committer.commit(lane.Urgent)
	case CommitBulk:
		r.committer.commit(lane.Bulk)
	case Timers:
		return r.clock.Tick(r.reviewDeadlines)
	case Rewrap:
		return r.rewrapper.work()
	case Snapshot:
		return r.snapshots.work()
	case Reconcile:
		return r.reconciler.work()
	case Upkeep:
		return r.upkeeper.work()
	case Cache:
		return r.cache.work()
	}
	return time.Time{}
}

// Pause returns how long to rest before doing a job again at once. It takes no lock.
func (r *Replica) Pause(job Job) time.Duration {
	if job != CommitBulk || !r.committer.streaming.Load() {
		return 0
	}
	return r.stride.Pause(r.cfg.Now())
}

// reviewDeadlines has each part act on those of its deadlines that have passed.
func (r *Replica) reviewDeadlines() {
	r.archive.advance()
	r.clearSessions()
	r.peers.dropOutsiders(r.clock.Passed)
	if at, any := r.burst.Due(); any && r.clock.Passed(at) {
		r.releaseBurst()
	}
	r.sender.review()
	if s := r.depot.taking(); s != nil {
		s.reviewDeadlines()
	}
	r.wants.tick()
	r.puller.review()
	r.catchUp.review()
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
	return r.clock.Changed(t)
}
