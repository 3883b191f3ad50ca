package hub_test

import (
	"testing"
	"time"

	"lockbox/test/hubtest"
)

func TestAKeeperThatMissedADepositMakesItsPiece(t *testing.T) {
	for name, miss := range map[string]func(*guarded, *hubtest.Hub){
		"emptied": func(g *guarded, h *hubtest.Hub) { empty(g.o, h) },
		"down for a renewal": func(g *guarded, h *hubtest.Hub) {
			h.Stop()
			_ = g.deposit(0)
			h.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				g := guard(t, o, o.Circle("ann", "desk", "laptop")...)
				for i, h := range o.Hubs {
					miss(g, h)
					o.Pass(30 * time.Second)
					next := o.Hubs[(i+1)%3]
					next.Stop()
					g.expectOpens(true)
					restart(o, next)
				}
			})
		})
	}
}

func TestNoPieceIsMadeAfterAnAcceptedEviction(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "desk", "laptop")...)
		o.Hubs[0].Stop()
		o.Evict("ann", "laptop")
		o.Check(o.Admin.Close())
		empty(o, o.Hubs[1:]...)
		o.Hubs[0].Start()
		o.Pass(30 * time.Second)
		g.expectOpens(false)
	})
}
