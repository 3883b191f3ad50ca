package pace_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/test/bubble"
)

func TestAGateCostsAnIdleProcessNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, g := range []*pace.Gate{nil, {}} {
			if wait := g.Try(pace.ToSpares); wait != 0 {
				t.Errorf("it has to wait %v", wait)
			}
		}
	})
}

func TestAGateOpensForTheHubFirst(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		calm := time.Now().Add(10 * time.Second)
		g := pace.Gate{Lag: func() time.Duration { return time.Until(calm) }}
		passed := make(chan pace.Rank, 4)
		var waiting sync.WaitGroup
		for rank := range pace.ToSpares + 1 {
			waiting.Go(func() { g.Pass(t.Context(), rank); passed <- rank })
		}
		waiting.Wait()
		if order := []pace.Rank{<-passed, <-passed, <-passed, <-passed}; !slices.IsSorted(order) || time.Since(calm).Abs() > 4*time.Second {
			t.Errorf("the ranks pass as %v, %v after the calm", order, time.Since(calm))
		}
	})
}

func TestAProcessThatIsAlwaysBusyStillConnects(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g, began := pace.Gate{Lag: func() time.Duration { return 300 * time.Millisecond }}, time.Now()
		g.Pass(t.Context(), pace.ToSpares)
		if waited := time.Since(began); waited < time.Second || waited > 15*time.Second {
			t.Errorf("it has waited %v", waited)
		}
	})
}
