package replica

import (
	"time"

	"lockbox/internal/lane"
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
}

// beginChange is followed by endChange, in the same hold of the lock.
func (r *Replica) beginChange(l lane.Lane) {
	if l != lane.Urgent {
		return
	}
	b, now := &r.burst, r.cfg.Now()
	if now.Sub(b.last).Abs() > burstGap {
		r.endBurst()
	}
	b.last = now
	b.length++
	if b.muted = b.length > burstLength; b.muted && b.due.IsZero() {
		b.due = now.Add(burstDelay)
		r.wakeAt(b.due)
	}
}

// DeletesInBurst reports whether a deletion planned now would join a burst, and
// has the reserve to fall back on. Call it from a plan.
func (r *Replica) DeletesInBurst() bool {
	return r.burst.length > burstLength && r.cfg.Now().Sub(r.burst.last).Abs() <= burstGap && !r.isFull()
}

func (r *Replica) endChange() { r.burst.muted = false }

func (r *Replica) endBurst() {
	r.burst.length = 0
	r.releaseBurst()
}

func (r *Replica) tickBurst() {
	if due := r.burst.due; !due.IsZero() && r.passed(due) {
		r.releaseBurst()
	}
}

func (r *Replica) releaseBurst() {
	if r.burst.due.IsZero() {
		return
	}
	r.burst.due = time.Time{}
	r.cfg.Wake(CommitUrgent)
	for f := range r.peers.flows() {
		f.nudge()
	}
}
