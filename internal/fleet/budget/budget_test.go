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
			return time.Duration(spent[Collect].Load() + spent[Bulk].Load() + spent[Relay].Load())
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
		ask(Collect, 1000, round/8)
		ask(Bulk, 100, round)
		turnRounds(40)
		if gap := time.Duration(spent[Collect].Load() - spent[Bulk].Load()); gap.Abs() > round {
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
			go b.Spend(Deposit, round)
			time.Sleep(wait)
			b.beginRound()
			synctest.Wait()
			if b.State().Short != (wait == longWait) {
				t.Errorf("after a wait of %v, that it is short is %t", wait, b.State().Short)
			}
		}
		time.Sleep(shortFor)
		if b.State().Short {
			t.Error("it stays short")
		}
	})
}

func TestOnlyALastingQueueOfSmallWorkSwamps(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for kind := range kinds {
			small := kind == Collect || kind == Deposit || kind == Begun
			b := Budget{spent: round} // The test turns the rounds.
			for range 100 {
				go b.Spend(kind, round)
			}
			synctest.Wait()
			for began := time.Now(); time.Since(began) < 2*shortFor; time.Sleep(swampedWait) {
				b.beginRound()
				lasting := time.Since(began) >= swampedWait+swampedAfter
				if synctest.Wait(); b.State().Swamped != (small && lasting) {
					t.Errorf("after %v of kind %d, that it is swamped is %t", time.Since(began), kind, b.State().Swamped)
				}
			}
			b.turnRounds()
			if s := b.State(); s != (State{Short: true, Calm: !small, Recovering: small}) {
				t.Errorf("with no queue of kind %d left, it is %+v", kind, s)
			}
			time.Sleep(shortFor)
			if s := b.State(); s != (State{Calm: !small, Recovering: small}) {
				t.Errorf("a little later, it is %+v", s)
			}
			time.Sleep(recoveryTime)
			if s := b.State(); s != (State{Calm: true}) {
				t.Errorf("it stays %+v", s)
			}
		}
	})
}

func TestKeepersTakeSavesMoreQuicklyThanMembersBringThem(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := Budget{spent: round} // The test turns the rounds.
		var turns [kinds]atomic.Int64
		for kind, n := range map[Kind]int{Deposit: 1000, Begun: 200, Collect: 1} {
			for range n {
				go func() { b.Spend(kind, turn); turns[kind].Add(1) }()
			}
		}
		synctest.Wait()
		for range 20 {
			b.beginRound()
			if synctest.Wait(); turns[Collect].Load() == 0 {
				t.Error("a reader waits behind the saves")
			}
		}
		if deposits, offers := turns[Deposit].Load(), turns[Begun].Load(); deposits == 0 || offers <= 2*deposits {
			t.Errorf("members have had %d turns, and keepers %d", deposits, offers)
		}
		b.turnRounds()
	})
}

func TestAPauseSwampsNoBudget(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := Budget{spent: round} // The test turns the rounds.
		go b.Spend(Deposit, round)
		time.Sleep(time.Minute)
		before := b.State()
		b.turnRounds()
		if after := b.State(); before.Swamped || after.Swamped || after.Recovering {
			t.Errorf("it is %+v, and then %+v", before, after)
		}
	})
}
