package replica

import (
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/uplink"
)

const (
	// A burst is burstLength urgent changes that nobody has waited for, each
	// within burstGap of the last.
	burstLength = 32
	burstGap    = 3 * time.Millisecond
	// burstDelay is how long its changes may wait for their commit and push.
	burstDelay = 10 * time.Millisecond
)

// burst spares a program that makes changes one after another, as cp -r does
// through the mount, from sharing its time and its files with an fsync and a send
// for each. Only the wake-ups are put off, so order is kept, and they happen at
// once if anyone waits.
type burst struct {
	length int
	last   time.Time
	due    time.Time // of the wake-ups put off; zero if there are none
	muted  bool      // while one of its changes is being made
	// unqueued has its changes without content, which the scheduler has yet to hear of. It
	// would send them whenever the peer answered, a few at a time.
	unqueued []causal.Dot
}

func (b *burst) continues(now time.Time) bool { return now.Sub(b.last).Abs() <= burstGap }

func (b *burst) waiting() bool { return !b.due.IsZero() }

// begin is called before an urgent change, and end after it, in one hold of the lock.
func (b *burst) begin(now time.Time) {
	b.last = now
	b.length++
	if b.muted = b.length > burstLength; b.muted && !b.waiting() {
		b.due = now.Add(burstDelay)
	}
}

func (b *burst) end() { b.muted = false }

// joinBurst counts an urgent change that is about to be made.
func (r *Replica) joinBurst() {
	now := r.cfg.Now()
	if !r.burst.continues(now) {
		r.stopBurst()
	}
	if r.burst.begin(now); r.burst.waiting() {
		r.clock.wakeAt(r.burst.due)
	}
}

// DeletesInBurst reports whether a deletion planned now would join a burst, and
// has the reserve to fall back on. Call it from a plan.
func (r *Replica) DeletesInBurst() bool {
	return r.burst.length > burstLength && r.burst.continues(r.cfg.Now()) && !r.space.isFull()
}

func (r *Replica) stopBurst() {
	r.burst.length = 0
	r.releaseBurst()
}

// releaseBurst makes the wake-ups that were put off.
func (r *Replica) releaseBurst() {
	if r.burst.waiting() {
		for _, d := range r.burst.unqueued {
			r.sender.queue.Add(uplink.Save{Dot: d}, content.ChunkID{})
		}
		r.burst.due, r.burst.unqueued = time.Time{}, nil
		r.cfg.Wake(CommitUrgent)
		r.sender.review()
	}
}
