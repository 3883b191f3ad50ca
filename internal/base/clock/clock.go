// Package clock keeps deadlines for code that has no goroutine or timer of its own. It is told
// the time, and asks a shell to call back, so it runs as well on a fake one.
package clock

import (
	"context"
	"time"

	"lockbox/internal/base/lock"
)

// A Clock wakes whoever waits for a deadline or for a change. Changes have topics, which are
// numbered from zero, and each topic covers those before it. Await and Tick take the lock, and
// the other methods are called with it.
type Clock[Topic ~uint8] struct {
	mu   *lock.Mutex
	now  func() time.Time
	wake func()
	// next is the earliest moment at which some deadline passes.
	next    time.Time
	ticking bool
	// lookAt is when a waiter wants to look again, though nothing changed.
	lookAt  time.Time
	signals []chan struct{}
}

// New returns a Clock with so many topics. wake asks for a call of Tick.
func New[Topic ~uint8](mu *lock.Mutex, topics Topic, now func() time.Time, wake func()) *Clock[Topic] {
	return &Clock[Topic]{mu: mu, now: now, wake: wake, signals: make([]chan struct{}, topics)}
}

// Changed returns a channel that is closed at the next change.
func (c *Clock[Topic]) Changed(t Topic) <-chan struct{} {
	if c.signals[t] == nil {
		c.signals[t] = make(chan struct{})
	}
	return c.signals[t]
}

// Signal says that something has changed.
func (c *Clock[Topic]) Signal(t Topic) {
	for ; t <= c.everything(); t++ {
		if c.signals[t] != nil {
			close(c.signals[t])
			c.signals[t] = nil
		}
	}
}

func (c *Clock[Topic]) everything() Topic { return Topic(len(c.signals) - 1) }

// SignalAt has the callers of Await look again at t.
func (c *Clock[Topic]) SignalAt(t time.Time) {
	c.lookAt = Earliest(c.lookAt, t)
	c.WakeAt(t)
}

// SignalAtNext has them look again when the next deadline passes.
func (c *Clock[Topic]) SignalAtNext() { c.lookAt = Earliest(c.lookAt, c.next) }

// Await blocks until done, which runs under the lock, returns true or an error.
func (c *Clock[Topic]) Await(ctx context.Context, done func() (bool, error)) error {
	for {
		c.mu.Lock()
		ok, err := done()
		if ok || err != nil {
			c.mu.Unlock()
			return err
		}
		changed := c.Changed(c.everything())
		c.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// WakeAt has Tick called no later than t.
func (c *Clock[Topic]) WakeAt(t time.Time) {
	if c.next.IsZero() || t.Before(c.next) {
		if c.next = t; !c.ticking {
			c.wake()
		}
	}
}

// Passed reports whether a deadline has passed, and if not, arranges a Tick for when it does.
func (c *Clock[Topic]) Passed(deadline time.Time) bool {
	if c.now().Before(deadline) {
		c.WakeAt(deadline)
		return false
	}
	return true
}

// Tick runs review under the lock, and returns the earliest deadline that it met.
func (c *Clock[Topic]) Tick(review func()) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.next, c.ticking = time.Time{}, true
	if !c.lookAt.IsZero() && c.Passed(c.lookAt) {
		c.lookAt = time.Time{}
		c.Signal(c.everything())
	}
	review()
	c.ticking = false
	return c.next
}

// Earliest returns the earlier of two times, of which a zero one is never.
func Earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// Latest returns the later of two times.
func Latest(a, b time.Time) time.Time {
	if a.Before(b) {
		return b
	}
	return a
}
