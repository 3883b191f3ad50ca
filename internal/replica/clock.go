package replica

import (
	"context"
	"time"

	"lockbox/internal/base/lock"
)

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

// clock wakes whoever waits for a deadline or for a change.
type clock struct {
	mu  *lock.Mutex
	cfg *Config
	// next is the earliest moment at which some deadline passes.
	next    time.Time
	ticking bool
	// lookAt is when a waiter wants to look again, though nothing changed.
	lookAt  time.Time
	signals [topicCount]chan struct{}
}

// Changed returns a channel that is closed at the next change. Take it before
// looking at the state.
func (r *Replica) Changed(t Topic) <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.clock.changed(t)
}

// Progress returns a number that moves whenever a transfer or a commit does.
func (r *Replica) Progress() uint64 { return r.moved.Load() }

func (c *clock) changed(t Topic) <-chan struct{} {
	if c.signals[t] == nil {
		c.signals[t] = make(chan struct{})
	}
	return c.signals[t]
}

func (c *clock) signal(t Topic) {
	for ; t < topicCount; t++ {
		if c.signals[t] != nil {
			close(c.signals[t])
			c.signals[t] = nil
		}
	}
}

func (c *clock) signalAt(t time.Time) {
	c.lookAt = earliest(c.lookAt, t)
	c.wakeAt(t)
}

// await blocks until done, which runs under the lock, returns true or an error.
func (c *clock) await(ctx context.Context, done func() (bool, error)) error {
	for {
		c.mu.Lock()
		ok, err := done()
		if ok || err != nil {
			c.mu.Unlock()
			return err
		}
		changed := c.changed(Progress)
		c.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// wakeAt has tick called no later than t.
func (c *clock) wakeAt(t time.Time) {
	if c.next.IsZero() || t.Before(c.next) {
		if c.next = t; !c.ticking {
			c.cfg.Wake(Timers)
		}
	}
}

// passed reports whether a deadline has passed, and if not, arranges a tick
// for when it does.
func (c *clock) passed(deadline time.Time) bool {
	if c.cfg.Now().Before(deadline) {
		c.wakeAt(deadline)
		return false
	}
	return true
}

// tick runs review under the lock, and returns the earliest deadline that it met.
func (c *clock) tick(review func()) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.next, c.ticking = time.Time{}, true
	if !c.lookAt.IsZero() && c.passed(c.lookAt) {
		c.lookAt = time.Time{}
		c.signal(Progress)
	}
	review()
	c.ticking = false
	return c.next
}

// earliest returns the earlier of two times, of which a zero one is never.
func earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// An alarm is when a job is next due. The zero alarm is not set.
type alarm struct{ at time.Time }

// within has job woken, so that it runs again no later than delay from now.
func (a *alarm) within(r *Replica, job Job, delay time.Duration) {
	if at := r.cfg.Now().Add(delay); a.at.IsZero() || at.Before(a.at) {
		a.at = at
		r.cfg.Wake(job)
	}
}

// rung reports whether the alarm is due, and if so clears it.
func (a *alarm) rung(now time.Time) bool {
	if a.at.IsZero() || now.Before(a.at) {
		return false
	}
	a.at = time.Time{}
	return true
}
