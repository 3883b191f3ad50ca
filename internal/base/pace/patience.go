package pace

import (
	"context"
	"time"
)

// WithPatience is context.WithTimeout, but each call of renew sets a new time from then.
// Once that is over, the context's cause is context.DeadlineExceeded.
func WithPatience(ctx context.Context, d time.Duration) (_ context.Context, renew func(time.Duration), cancel func()) {
	ctx, end := context.WithCancelCause(ctx)
	timer := time.AfterFunc(d, func() { end(context.DeadlineExceeded) })
	return ctx, func(d time.Duration) { timer.Reset(d) }, func() { timer.Stop(); end(nil) }
}
