package tempo

import (
	"time"

	"lockbox/internal/rules/causal"
)

const (
	// A burst is BurstLength urgent changes that nobody has waited for, each
	// within burstGap of the last.
	BurstLength = 32
	burstGap    = 3 * time.Millisecond
	// BurstDelay is how long its changes may wait for their commit and push.
	BurstDelay = 10 * time.Millisecond
)

// A Burst spares a program that makes changes one after another, as cp -r does
// through the mount, from sharing its time and its files with an fsync and a send
// for each. Only the wake-ups are put off, so order is kept, and they happen at
// once if anyone waits.
type Burst struct {
	length int
	last   time.Time
	due    time.Time
	muted  bool
	held   []causal.Dot
}

// Continues reports whether a change made now is close enough to the last one.
func (b *Burst) Continues(now time.Time) bool { return now.Sub(b.last).Abs() <= burstGap }

// Mutes reports whether such a change would join a burst that is under way.
func (b *Burst) Mutes(now time.Time) bool { return b.length > BurstLength && b.Continues(now) }

// Begin is called before an urgent change.
func (b *Burst) Begin(now time.Time) {
	b.last = now
	b.length++
	if b.muted = b.length > BurstLength; b.muted && b.due.IsZero() {
		b.due = now.Add(BurstDelay)
	}
}

// End is called after it, in the same hold of the lock.
func (b *Burst) End() { b.muted = false }

// Muted reports whether the change that is being made is to wake nothing.
func (b *Burst) Muted() bool { return b.muted }

// Hold keeps a muted change without content from the scheduler, which would send such
// changes whenever the peer answered, a few at a time.
func (b *Burst) Hold(d causal.Dot) { b.held = append(b.held, d) }

// Due returns when the wake-ups that were put off are to be made, if there are any.
func (b *Burst) Due() (at time.Time, any bool) { return b.due, !b.due.IsZero() }

// Release reports whether wake-ups were put off, and returns the held changes. The burst goes on.
func (b *Burst) Release() (held []causal.Dot, owed bool) {
	held, owed = b.held, !b.due.IsZero()
	b.held, b.due = nil, time.Time{}
	return held, owed
}

// Stop has the count start again. The caller should then Release.
func (b *Burst) Stop() { b.length = 0 }
