package stage

import (
	"context"
	"time"

	"lockbox/test/lab/plan"
)

const (
	retry = time.Second
	// attemptWait bounds one attempt, since a partition answers nothing.
	attemptWait = 20 * time.Second
)

// Attempt tries a membership step when it is due, and then every second until
// it works, unless it is a thief's. It tells note when each attempt began and
// why it was refused, and reports whether the step is over.
func Attempt(ctx context.Context, clock *plan.Clock, step plan.Step, try func(context.Context) error, note func(at time.Duration, refusal string)) bool {
	for at := step.At; clock.Until(ctx, at); at += retry {
		at = clock.Now()
		attempt, cancel := context.WithTimeout(ctx, attemptWait)
		err := try(attempt)
		cancel()
		if err == nil {
			note(at, "")
			return true
		}
		note(at, err.Error())
		if step.Thief {
			return true
		}
	}
	return false
}
