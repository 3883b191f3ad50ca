package hub_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/unlock"
	"lockbox/test/hubtest"
)

// giveSites puts each hub in the site that a letter names, and returns the sites' hubs.
func giveSites(t *testing.T, o *hubtest.Org, hubs []*hubtest.Hub, letters string) map[string][]*hubtest.Hub {
	sites := map[string][]*hubtest.Hub{}
	for i, h := range hubs {
		site := letters[i : i+1]
		if strings.Count(letters, site) > 1 { // A hub with no site is alone in one.
			o.Check(o.Admin.Operator.SetSite(t.Context(), h.Addr, site))
		}
		sites[site] = append(sites[site], h)
	}
	o.Pass(10 * time.Second)
	return sites
}

// crowd has all of a circle's keepers in one site, so two of them must move.
const crowd = "aaabc"

// knowNoSites makes a home find its keepers, and sign its tickets, as 0.2.1 does.
func (g *guarded) knowNoSites() {
	g.released, g.hubs.List = true, func() *org.HubList {
		list := *g.o.Admin.Hubs()
		list.Hubs = slices.Clone(list.Hubs)
		list.SetRevoked(nil)
		return &list
	}
	g.renew(0)
}

func (g *guarded) expectHolders(hubs []*hubtest.Hub, want ...int) {
	g.t.Helper()
	var got []int
	for i, h := range hubs {
		if e := must.Get(vault.New(h.Disk, func() int64 { return 0 }).Get(g.hubs.Home)); e != nil && e.Piece != nil {
			got = append(got, i)
		}
	}
	if !slices.Equal(got, want) {
		g.t.Fatalf("the hubs %v hold pieces, and not %v", got, want)
	}
}

func TestASleepingHomeOutlivesTheSiteOfItsFormerKeepers(t *testing.T) {
	for _, old := range []bool{false, true} {
		t.Run(fmt.Sprint("of 0.2.1: ", old), func(t *testing.T) {
			hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
				g := guard(t, o, o.Circle("ann", "desktop", "laptop")...)
				if old {
					g.knowNoSites()
				} else {
					g.hubs.List, g.hubs.Learn = g.Hubs, g.Learn
				}
				for _, h := range giveSites(t, o, o.Ranked(g.Device), crowd)["a"] {
					o.Cut(h.Host)
				}
				o.Pass(10 * time.Second)
				g.expectOpens(true)
				if e := o.Evict("ann", "laptop"); e.State == admin.Pending {
					t.Errorf("the eviction is %+v", e)
				}
				g.expectOpens(false)
				o.Heal()
				g.expectOpens(false)
			})
		})
	}
}

func TestFormerKeepersHoldPiecesUntilTheHomeKnowsSites(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "laptop")
		hubs := o.Ranked(d[0])
		sites := giveSites(t, o, hubs, crowd)
		g := guard(t, o, d...)
		g.expectHolders(hubs, 0, 3, 4)

		g.knowNoSites() // Its new share reaches only one keeper, and the others make theirs.
		o.Pass(10 * time.Second)
		g.expectHolders(hubs, 0, 1, 2, 3, 4)
		for _, h := range sites["a"] {
			h.Stop()
		}
		g.expectOpens(true)
		restart(o, sites["a"]...)

		g.released, g.hubs.List = false, o.Admin.Hubs
		g.renew(0)
		for _, h := range hubs[1:3] { // A start sweeps, as each hour does.
			h.Stop()
			restart(o, h)
		}
		o.Pass(10 * time.Second)
		g.expectHolders(hubs, 0, 3, 4)
	})
}

func TestFormerKeepersThatMissedAnEvictionUnlockNothing(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desktop", "laptop")
		hubs := o.Ranked(d[0])
		sites := giveSites(t, o, hubs, crowd)
		g := guard(t, o, d...)
		g.knowNoSites()
		o.Pass(10 * time.Second)
		for _, h := range sites["a"] {
			o.Cut(h.Host, "admin", hubs[3].Host, hubs[4].Host)
		}
		o.Pass(20 * time.Second)
		if e := o.Evict("ann", "laptop"); e.State == admin.Pending {
			t.Fatalf("the eviction is %+v", e)
		}
		g.expectHolders(hubs, 0, 1, 2)
		g.expectOpens(false)

		// Now only the ledger has the eviction.
		o.Check(o.Admin.Close())
		for _, h := range hubs {
			h.Stop()
		}
		o.Heal()
		restart(o, hubs[:3]...)
		empty(o, hubs[3:]...)
		o.Pass(20 * time.Second)
		g.expectOpens(false)
		g.expectHolders(hubs, 0, 1, 2)
	})
}

func TestSitesChangeOnlyOnceTheLastChangeIsComplete(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		op := o.Admin.Operator
		if op.SetSite(t.Context(), "other:1", "a") == nil || op.SetSite(t.Context(), o.Hubs[0].Addr, "A b") == nil {
			t.Error("an unlisted hub or a bad name was taken")
		}
		o.Hubs[3].Stop()
		o.Cut(o.Hubs[4].Host, o.Hubs[0].Host)
		o.Check(op.SetSite(t.Context(), o.Hubs[3].Addr, "a"))
		if op.SetSite(t.Context(), o.Hubs[4].Addr, "a") == nil {
			t.Error("keepers moved again, though two hubs have not handed over")
		}
		o.Heal()
		o.Check(op.ChangeHubs(t.Context(), []string{o.Hubs[3].Addr}, []string{"new:7400"}))
		if added := o.Admin.Hubs().Hubs[4]; added.Site != "a" {
			t.Errorf("the replacement is %+v", added)
		}
	})
}

func TestNoKeeperMovesIntoALostSite(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		lost := giveSites(t, o, o.Ranked(g.Device), "aabcd")["a"]
		for _, h := range lost {
			h.Stop()
		}
		if o.Admin.Operator.SetSite(t.Context(), lost[1].Addr, "renamed") == nil {
			t.Error("a site was changed while two hubs are down")
		}
		o.Cut("admin")
		if err := o.Admin.Operator.SetSite(t.Context(), lost[1].Addr, "renamed"); err == nil || errors.Is(err, admin.ErrUnpublished) {
			t.Errorf("with no hub in reach, a change gives %v", err)
		}
		o.Heal()
		o.Pass(10 * time.Second)
		g.expectOpens(true)
	})
}

// withSpares runs a test on a home of 0.2.1, whose keepers are the first of some hubs and the last two.
func withSpares(t *testing.T, test func(t *testing.T, o *hubtest.Org, hubs []*hubtest.Hub, g *guarded)) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desktop", "laptop")
		hubs := o.Ranked(d[0])
		giveSites(t, o, hubs, crowd)
		g := guard(t, o, d...)
		g.knowNoSites()
		o.Pass(10 * time.Second)
		test(t, o, hubs, g)
	})
}

func TestGivingUpAKeeperThatAcceptedAnEvictionUnlocksNothing(t *testing.T) {
	for _, added := range [][]string{nil, {"new:7400"}} {
		t.Run(fmt.Sprint("for ", added), func(t *testing.T) {
			withSpares(t, func(t *testing.T, o *hubtest.Org, hubs []*hubtest.Hub, g *guarded) {
				sam := colleague(t, o, "sam")
				for _, h := range hubs[:3] {
					o.Cut(h.Host)
				}
				o.Pass(time.Minute)
				if e, err := sam.Evictor.Evict(t.Context(), "ann", g.ID.String()); e.State != admin.Accepted {
					t.Fatalf("the eviction is %+v: %v", e, err)
				}
				o.Check(sam.Close())
				hubs[3].Stop()
				hubs[4].Stop()
				o.Heal()
				o.Pass(20 * time.Second)
				o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{hubs[3].Addr}, added))
				for _, addr := range added {
					o.AddHub(addr)
				}
				o.Pass(20 * time.Second)
				g.expectOpens(false)
				if _, err := o.Admin.Locking.RestoreShares(t.Context()); !errors.Is(err, admin.ErrForgotten) {
					t.Errorf("restoring shares without the colleague gives %v", err)
				}
				g.expectOpens(false)
			})
		})
	}
}

func TestSparesThatTheKeepersNeverHeardOfOutliveNoEviction(t *testing.T) {
	withSpares(t, func(t *testing.T, o *hubtest.Org, hubs []*hubtest.Hub, g *guarded) {
		for _, h := range hubs[:3] {
			o.Cut(h.Host, "admin", hubs[3].Host, hubs[4].Host)
		}
		g.renew(0)
		o.Pass(time.Minute)
		if e := o.Evict("ann", "laptop"); e.State == admin.Pending {
			t.Fatalf("the eviction is %+v", e)
		}
		o.Check(o.Admin.Close())
		hubs[3].Stop()
		hubs[4].Stop()
		o.Heal()
		empty(o, hubs[3])
		o.Pass(40 * time.Second)
		g.expectOpens(false)
	})
}

func TestKeepersMakeTheirFirstPiecesFromSparesAlone(t *testing.T) {
	withSpares(t, func(t *testing.T, o *hubtest.Org, hubs []*hubtest.Hub, g *guarded) {
		g.Device = o.Join(g.Device, "tablet")
		g.Stop()
		g.hubs.Home.Device = g.ID
		hubs[0].Stop()
		if g.deposit(0) == nil {
			t.Fatal("a hub that is down took a piece")
		}
		o.Pass(10 * time.Second)
		g.expectHolders(hubs, 1, 2, 3, 4)
		g.expectOpens(true)
	})
}

func TestSparesServeAgainOnceSitesAreTakenOut(t *testing.T) {
	withSpares(t, func(t *testing.T, o *hubtest.Org, hubs []*hubtest.Hub, g *guarded) {
		hubs[0].Stop()
		for _, h := range hubs[:3] {
			o.Check(o.Admin.Operator.SetSite(t.Context(), h.Addr, ""))
			g.expectOpens(true)
		}
		hubs[3].Stop()
		hubs[4].Stop()
		g.expectOpens(true)
	})
}

func TestKeepersThatAHomeDoesNotKnowHearOfItsBrokenSeal(t *testing.T) {
	for _, by := range []string{"withdrawal", "release"} {
		t.Run(by, func(t *testing.T) {
			withSpares(t, func(t *testing.T, o *hubtest.Org, hubs []*hubtest.Hub, g *guarded) {
				if by == "withdrawal" {
					o.Check(o.Admin.Locking.SetPolicy(t.Context(), org.UnlockLocal))
					o.Check(g.hubs.Withdraw(t.Context(), unlock.Depositor{Key: g.Key, Seal: share.Seal{Closed: g.generation, Broken: g.generation}}))
				} else {
					o.Evict("ann", "laptop")
					g.expectOpens(false)
					must.Get(o.Admin.Locking.Release(t.Context(), "ann", "laptop"))
					g.expectOpens(true)
				}
				o.Pass(10 * time.Second)
				for _, h := range hubs[:3] {
					h.Stop()
				}
				devices, _ := o.Admin.Fleet.Devices(t.Context(), "ann") // It is partial.
				if i := slices.IndexFunc(devices, func(d admin.Device) bool { return d.Name == "laptop" }); i < 0 || devices[i].Seal != admin.Unsealed {
					t.Errorf("the devices are %+v", devices)
				}
			})
		})
	}
}
