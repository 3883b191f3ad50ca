package pace

import (
	"context"
	"time"
)

// A Try is one way to get something. It returns when its context ends.
type Try[T any] func(context.Context) (T, error)

// First starts each of one or more tries once the one before has failed or had its lead. It returns the first
// result, or the last try's error, once all have returned. Any other result goes to discard.
func First[T any](ctx context.Context, lead time.Duration, discard func(T), tries ...Try[T]) (none T, _ error) {
	if err := ctx.Err(); err != nil {
		return none, err
	} else if len(tries) == 1 {
		return tries[0](ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leading, endLead := context.WithTimeout(ctx, lead)
	defer endLead()
	var early T
	failed := make(chan error)
	go func() {
		var err error
		early, err = tries[0](ctx)
		if err == nil {
			cancel()
		}
		endLead()
		failed <- err
	}()
	<-leading.Done()
	late, err := First(ctx, lead, discard, tries[1:]...)
	if err == nil {
		cancel()
	}
	if <-failed != nil {
		return late, err
	} else if err == nil {
		discard(late)
	}
	return early, nil
}
