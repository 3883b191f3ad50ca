package budget

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/test/bubble"
)

func TestEachRoundLetsInLittleAndKindsShareIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := Budget{spent: round} // The test turns the rounds.
		var spent [kinds]atomic.Int64
		ask := func(kind Kind, n int, cost time.Duration) {
			for range n {
				go func() { b.Spend(kind, cost); spent[kind].Add(int64(cost)) }()
			}
			synctest.Wait()
		}
		total := func() time.Duration {
			return time.Duration(spent[Urgent].Load() + spent[Bulk].Load() + spent[Relay].Load())
		}
		turnRounds := func(n int) {
			for range n {
				before := total()
				b.beginRound()
				synctest.Wait()
				if let := total() - before; let < round || let >= 2*round {
					t.Fatalf("a round lets in %v", let)
				}
			}
		}
		ask(Urgent, 1000, round/8)
		ask(Bulk, 100, round)
		turnRounds(40)
		if gap := time.Duration(spent[Urgent].Load() - spent[Bulk].Load()); gap.Abs() > round {
			t.Errorf("many small steps have had %v more than a few large ones", gap)
		}

		before := total()
		ask(Relay, 100, round/2)
		turnRounds(12)
		if got, all := time.Duration(spent[Relay].Load()), total()-before; (got - all/3).Abs() > 2*round {
			t.Errorf("a kind that has been idle gets %v of %v", got, all)
		}
		b.turnRounds()
	})
}

func TestNobodyWaitsForEver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var b Budget
		var work sync.WaitGroup
		for i := range 200 {
			work.Go(func() {
				var tab Tab
				for step := range 50 {
					tab.Step(&b, Kind(i)%kinds, i*step*step)
				}
			})
		}
		work.Wait() // A bubble in which all are blocked fails.
		if synctest.Wait(); b.spent >= round {
			t.Error("an idle budget holds work back")
		}
	})
}

func TestABudgetIsShortOnlyAfterALongWait(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := Budget{spent: round} // The test turns the rounds.
		for _, wait := range []time.Duration{longWait / 2, longWait} {
			go b.Spend(Urgent, round)
			time.Sleep(wait)
			b.beginRound()
			synctest.Wait()
			if b.Short() != (wait == longWait) {
				t.Errorf("after a wait of %v, that it is short is %t", wait, b.Short())
			}
		}
		time.Sleep(shortFor)
		if b.Short() {
			t.Error("it stays short")
		}
	})
}
