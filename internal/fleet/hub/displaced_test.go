package hub_test

import (
	"fmt"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/test/hubtest"
)

// startCopy returns a copy of the home that has renewed its keys.
func (g *guarded) startCopy() *guarded {
	c := *g
	c.renew(0)
	return &c
}

func TestAHomeAndItsCopyBothMoveToNewHubs(t *testing.T) {
	for _, size := range []struct{ before, after int }{{1, 1}, {1, 3}, {3, 1}, {3, 3}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			hubtest.Run(t, size.before, func(t *testing.T, o *hubtest.Org) {
				home := guard(t, o, o.Circle("ann", "desk", "laptop")...)
				copied := home.startCopy()
				for i := range size.after {
					addr := fmt.Sprintf("new%d:7400", i)
					o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, []string{addr}))
					o.AddHub(addr)
					o.Pass(5 * time.Second)
				}
				for _, old := range o.Hubs[:size.before] {
					o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{old.Addr}, nil))
					o.Pass(5 * time.Second)
					old.Stop()
				}
				home.expectOpens(true)
				copied.expectOpens(true)
				if n := must.Get(o.Admin.Locking.RestoreShares(t.Context())); n != 0 {
					t.Errorf("%d homes still lacked pieces", n)
				}
				o.Evict("ann", "laptop")
				home.restoreShares()
				home.expectOpens(false)
				copied.expectOpens(false)
			})
		})
	}
}

func TestAHomeIsRestoredBesideItsCopyAfterALoss(t *testing.T) {
	for _, hubs := range []int{1, 3} {
		t.Run(fmt.Sprint(hubs), func(t *testing.T) {
			hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) {
				home := guard(t, o, o.Circle("ann", "laptop")...)
				copied := home.startCopy()
				empty(o, o.Hubs...)
				for _, g := range []*guarded{copied, home} {
					g.expectOpens(false)
					g.restoreShares()
					g.expectOpens(true)
				}
				copied.expectOpens(true)
			})
		})
	}
}

func TestAnEmptiedKeeperGetsEarlierPiecesThoughTheMemberIsQuicker(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		backup := guard(t, o, o.Circle("ann", "laptop")...)
		home := backup.startCopy()
		for _, h := range o.Hubs {
			for _, other := range o.Hubs {
				o.Distance(h.Host, other.Host, 400*time.Millisecond)
			}
			h.Stop()
			h.Empty()
			h.Start()
			o.Pass(10 * time.Millisecond)
			home.generation--
			_ = home.deposit(0) // The same share again. The hub may still be starting.
			if o.Pass(30 * time.Second); !healthy(o, h) {
				t.Fatalf("%s is not healthy", h.Host)
			}
		}
		home.expectOpens(true)
		backup.expectOpens(true)
	})
}

func TestAReleaseForABackupDoesNotOpenTheStolenDisk(t *testing.T) {
	for _, hubs := range []int{1, 3} {
		for _, thiefFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(hubs, thiefFirst), func(t *testing.T) {
				hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) {
					backup := guard(t, o, o.Circle("ann", "desk", "laptop")...)
					stolen := backup.startCopy()
					o.Evict("ann", "laptop")
					if thiefFirst {
						stolen.expectOpens(false)
					}
					backup.expectOpens(false)
					stolen.expectOpens(false)
					_, err := o.Admin.Locking.Release(t.Context(), "ann", "laptop")
					wantRefused(t, err, "--keys 1 for its first keys, or --keys 2 for")
					_, err = o.Admin.Locking.Release(t.Context(), "ann", "laptop", 3)
					wantRefused(t, err, "no copy of that home has asked")
					stolen.expectOpens(false)

					must.Get(o.Admin.Locking.Release(t.Context(), "ann", "laptop", backup.generation))
					if thiefFirst { // That uses the release up, for nothing.
						stolen.expectOpens(false)
						backup.expectOpens(false)
						must.Get(o.Admin.Locking.Release(t.Context(), "ann", "laptop", backup.generation))
					}
					backup.expectOpens(true)
					stolen.expectOpens(false)
				})
			})
		}
	}
}
