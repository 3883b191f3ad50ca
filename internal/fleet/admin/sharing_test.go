package admin

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/test/bubble"
)

func TestASharedRoundBeginsAfterEachOfItsCallersHasAsked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		type answer struct {
			questions []int
			began     time.Time
		}
		var s sharing[int, answer]
		var rounds atomic.Int64
		var callers sync.WaitGroup
		for i := range 1000 {
			time.Sleep(time.Millisecond)
			callers.Go(func() {
				asked := time.Now()
				got, err := s.ask(t.Context(), "", i, func(_ context.Context, questions []int) answer {
					rounds.Add(1)
					defer time.Sleep(300 * time.Millisecond)
					return answer{questions, time.Now()}
				})
				if err != nil || !slices.Contains(got.questions, i) || got.began.Before(asked) {
					t.Errorf("caller %d, at %v, gets %v and %v", i, asked, got, err)
				}
			})
		}
		callers.Wait()
		if n := rounds.Load(); n > int64(time.Second/gatherWait)+2 {
			t.Errorf("there were %d rounds", n)
		}
	})
}

func TestASharedRoundEndsWithItsLastCaller(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var s sharing[int, error]
		var callers sync.WaitGroup
		for i := range 3 {
			callers.Go(func() {
				began, patience := time.Now(), time.Duration(i+1)*time.Second
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				_, _ = s.ask(ctx, "", i, func(ctx context.Context, _ []int) error { <-ctx.Done(); return ctx.Err() })
				if time.Since(began) != patience {
					t.Errorf("caller %d is answered after %v", i, time.Since(began))
				}
			})
			time.Sleep(time.Millisecond)
		}
		callers.Wait() // The bubble fails if the round is left.
	})
}
