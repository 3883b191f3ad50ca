package depot

import (
	"context"
	"testing"
	"testing/synctest"

	"lockbox/internal/rules/org"
	"lockbox/test/bubble"
)

func TestHubsThatNeverRepayLeaveRoomForOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		l := &lender{free: 256}
		for hub := range byte(80) {
			for range 32 {
				go func() {
					if repay, err := l.borrow(ctx, org.Key{hub}, 8); err == nil {
						<-ctx.Done()
						repay()
					}
				}()
			}
			synctest.Wait()
			if hub == 0 && l.lent != 128 || l.free < 8 {
				t.Fatalf("%d hubs hold %d of 256", hub+1, l.lent)
			}
		}
		repay, err := l.borrow(ctx, org.Key{80}, 4)
		if err != nil {
			t.Fatal(err)
		}
		repay()
		cancel()
		synctest.Wait()
		if l.free != 256 || l.lent != 0 || len(l.borrowers) > 0 {
			t.Errorf("in the end %d are free, and %d are lent to %d hubs", l.free, l.lent, len(l.borrowers))
		}
	})
}

func TestALoanGoesToTheHubThatHoldsLeast(t *testing.T) {
	l := &lender{free: 32}
	busy, first := l.ask(org.Key{1}, 8)
	l.ask(org.Key{1}, 8)
	_, third := l.ask(org.Key{1}, 8)
	_, huge := l.ask(org.Key{2}, 1000)
	l.ask(org.Key{3}, 8)
	_, last := l.ask(org.Key{4}, 8)
	l.end(org.Key{1}, busy, first)
	for wish, want := range map[*loan]bool{third: false, huge: false, last: true} {
		granted := false
		select {
		case <-wish.granted:
			granted = true
		default:
		}
		if granted != want || wish.size > 16 {
			t.Errorf("a loan of %d is granted: %v", wish.size, granted)
		}
	}
}
