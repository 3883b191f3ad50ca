package hub_test

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/org"
	"lockbox/test/hubtest"
)

// loseAndRestore empties every hub, and does as the manual says.
func (g *guarded) loseAndRestore() {
	g.t.Helper()
	empty(g.o, g.o.Hubs...)
	must.Get(g.o.Admin.Operator.Refill(g.t.Context()))
	g.expectOpens(false)
	g.restoreShares()
}

func TestARestoredShareNeedsThePhraseOnce(t *testing.T) {
	for _, hubs := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprint(hubs, " hubs"), func(t *testing.T) {
			hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) {
				g := guard(t, o, o.Circle("ann", "desktop", "laptop")...)
				owner := g.request.Owner
				g.request.Owner = nil
				g.loseAndRestore()
				g.expectOpens(false)
				g.restoreShares()
				g.addKeepers(2)
				o.Pass(time.Minute)
				g.expectOpens(false)
				g.request.Owner = func() (ed25519.PrivateKey, error) { return org.NewKey(), nil }
				g.expectOpens(false)
				g.request.Owner = owner
				g.expectOpens(true)
				g.request.Owner = nil
				g.expectOpens(true)
			})
		})
	}
}

func TestNoPhraseIsNeededForAShareThatWasNeverLost(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		g.request.Owner = nil
		empty(o, o.Hubs[0])
		g.restoreShares()
		g.addKeepers(3)
		g.expectOpens(true)
	})
}

func TestAReleasedHomeNeedsThePhraseToo(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		owner := g.request.Owner
		g.released, g.request.Owner = true, nil
		g.renew(0)
		g.loseAndRestore()
		g.expectOpens(false)
		g.request.Owner = owner
		g.expectOpens(true)
	})
}

// A keeper with a wrong piece gives wrong parts.
func TestALyingKeeperSpoilsNoOtherPiece(t *testing.T) {
	for _, released := range []bool{false, true} {
		t.Run(fmt.Sprint("no commitments: ", released), func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				g := guard(t, o, o.Circle("ann", "laptop")...)
				g.released, g.request.Owner = released, nil
				g.renew(0)
				emptied, liar, era := o.Hubs[0], o.Hubs[1], func() int64 { return 0 }
				o.Check(vault.New(liar.Disk, era).Update(g.hubs.Home, func(e *vault.Entry, _ bool) bool {
					e.Piece.Value[0] ^= 1
					return true
				}))
				empty(o, emptied)
				o.Pass(10 * time.Second)
				if e := must.Get(vault.New(emptied.Disk, era).Get(g.hubs.Home)); (e != nil) != released {
					t.Errorf("the emptied hub has %+v", e)
				}
				g.restoreShares()
				liar.Stop()
				g.expectOpens(true)
			})
		})
	}
}
