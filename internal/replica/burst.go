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
	r      *Replica
	length int
	last   time.Time
	due    time.Time // of the wake-ups put off; zero if there are none
	muted  bool      // while one of its changes is being made
	// unqueued has its changes without content, which the scheduler has yet to hear of. It
	// would send them whenever the peer answered, a few at a time.
	unqueued []causal.Dot
}

// begin is called before an urgent change, and end after it, in one hold of the lock.
func (b *burst) begin() {
	now := b.r.cfg.Now()
	if now.Sub(b.last).Abs() > burstGap {
		b.stop()
	}
	b.last = now
	b.length++
	if b.muted = b.length > burstLength; b.muted && b.due.IsZero() {
		b.due = now.Add(burstDelay)
		b.r.clock.wakeAt(b.due)
	}
}

func (b *burst) end() { b.muted = false }

// DeletesInBurst reports whether a deletion planned now would join a burst, and
// has the reserve to fall back on. Call it from a plan.
func (r *Replica) DeletesInBurst() bool {
	return r.burst.length > burstLength && r.cfg.Now().Sub(r.burst.last).Abs() <= burstGap && !r.space.isFull()
}

func (b *burst) stop() {
	b.length = 0
	b.release()
}

func (b *burst) tick() {
	if !b.due.IsZero() && b.r.clock.passed(b.due) {
		b.release()
	}
}

func (b *burst) release() {
	if b.due.IsZero() {
		return
	}
	b.due = time.Time{}
	for _, d := range b.unqueued {
		b.r.sender.queue.Add(uplink.Save{Dot: d}, content.ChunkID{})
	}
	b.unqueued = nil
	b.r.cfg.Wake(CommitUrgent)
	b.r.sender.review()
}
