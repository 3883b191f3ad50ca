package plan

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"lockbox/internal/base/pace"
)

// Setup is what a Clock reads until it is told when the load starts.
const Setup = time.Duration(math.MinInt64 / 2)

// Clock tells the time of a run, which counts from the end of setup. It is
// safe for concurrent use.
type Clock struct {
	zero atomic.Pointer[time.Time]
	set  chan struct{}
}

// NewClock returns a clock that reads Setup.
func NewClock() *Clock { return &Clock{set: make(chan struct{})} }

// Start fixes time 0. Only the first call counts.
func (c *Clock) Start(zero time.Time) {
	if c.zero.CompareAndSwap(nil, &zero) {
		close(c.set)
	}
}

// Zero returns time 0, or the zero time during setup.
func (c *Clock) Zero() time.Time {
	if zero := c.zero.Load(); zero != nil {
		return *zero
	}
	return time.Time{}
}

// Now returns the time of the run.
func (c *Clock) Now() time.Duration {
	if zero := c.zero.Load(); zero != nil {
		return time.Since(*zero)
	}
	return Setup
}

// Until waits for time t, and reports whether it came before ctx ended.
func (c *Clock) Until(ctx context.Context, t time.Duration) bool {
	select {
	case <-c.set:
		return pace.Sleep(ctx, t-c.Now())
	case <-ctx.Done():
		return false
	}
}
