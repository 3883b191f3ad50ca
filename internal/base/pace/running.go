package pace

import (
	"context"
	"time"
)

// Step is how often a Stopwatch must be read while it matters. A gap of twice that counts as one step.
const Step = 250 * time.Millisecond

// A Stopwatch counts the time for which the process has been running. One that is stopped or starved
// reads no answers, so that time must not be taken for another's silence. The zero Stopwatch is ready.
type Stopwatch struct {
	readAt time.Time
	ran    time.Duration
}

// Read returns the time since the first call.
func (s *Stopwatch) Read() time.Duration {
	now := time.Now()
	if gap := now.Sub(s.readAt); gap <= 2*Step {
		s.ran += gap
	} else if !s.readAt.IsZero() {
		s.ran += Step
	}
	s.readAt = now
	return s.ran
}

// RunFor is Sleep by a Stopwatch.
func RunFor(ctx context.Context, d time.Duration) bool {
	var watch Stopwatch
	for left := d - watch.Read(); left > 0 && Sleep(ctx, min(left, Step)); {
		left = d - watch.Read()
	}
	return ctx.Err() == nil
}
