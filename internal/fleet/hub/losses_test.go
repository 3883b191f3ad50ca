package hub_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

var twoMore = []string{"hub2:7400", "hub3:7400"}

func TestGrowingToThreeHubsLosesNoShare(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		o.Check(colleague(t, o, "sam").Close())
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, twoMore))
		for _, addr := range twoMore {
			o.AddHub(addr)
		}
		o.Pass(5 * time.Second)
		g.restoreShares()
		g.expectOpens(true)
	})
}

// evictAsSam has another admin evict a guarded laptop.
func evictAsSam(t *testing.T, o *hubtest.Org) *guarded {
	g, sam := guard(t, o, o.Circle("ann", "desk", "laptop")...), colleague(t, o, "sam")
	o.Pass(5 * time.Second)
	must.Get(sam.Evictor.Evict(t.Context(), "ann", "laptop"))
	o.Check(sam.Close())
	o.Pass(5 * time.Second)
	return g
}

func TestEvictionsThatTheRootHomeCouldCopyOutlastABlackout(t *testing.T) {
	for name, see := range map[string]func(*testing.T, *hubtest.Org){
		"revoked with no hub in reach": func(t *testing.T, o *hubtest.Org) {
			o.Cut("admin", "hub1", "hub2", "hub3")
			if err := o.Admin.Colleagues.Revoke(t.Context(), "sam"); !errors.Is(err, admin.ErrUnpublished) {
				t.Fatal(err)
			}
			o.Heal()
			o.Pass(time.Minute)
			must.Get(o.Admin.Operator.Refill(t.Context()))
		},
		"listed with the fleet": func(t *testing.T, o *hubtest.Org) { must.Get(o.Admin.Fleet.Devices(t.Context(), "")) },
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
				g := evictAsSam(t, o)
				see(t, o)
				empty(o, o.Hubs...)
				g.expectOpens(false)
				g.restoreShares("sam")
				g.expectOpens(false)
			})
		})
	}
}

func TestRevokingAnAdminDoesNotGiveUpTheirEvictions(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := evictAsSam(t, o)
		empty(o, o.Hubs...)
		if err := o.Admin.Colleagues.Revoke(t.Context(), "sam"); !errors.Is(err, admin.ErrForgotten) {
			t.Error(err)
		}
		g.expectOpens(false)
		if _, err := o.Admin.Locking.RestoreShares(t.Context()); !errors.Is(err, admin.ErrForgotten) || !strings.Contains(err.Error(), "sam") {
			t.Error(err)
		}
		g.expectOpens(false)
	})
}

func TestLostSharesDoNotWaitForAnAdminWhoWasRevokedBefore(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		lost, member := evictAsSam(t, o), guard(t, o, o.Circle("bob", "pc")...)
		o.Check(o.Admin.Colleagues.Revoke(t.Context(), "sam"))
		empty(o, o.Hubs...)
		lost.expectOpens(false)
		member.expectOpens(false)
		member.restoreShares()
		lost.expectOpens(false)
		member.expectOpens(true)
	})
}

func TestAFormerKeeperAndAStaleOneOpenNoEvictedHome(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "desk", "laptop")...)
		g.addKeepers(1)
		hubs := o.Ranked(g.Device)
		i := slices.IndexFunc(hubs, func(h *hubtest.Hub) bool { return h != o.Hubs[3] }) // Not the new one.
		stale, former := hubs[i], hubs[3]
		stale.Stop()
		former.Stop()
		o.Evict("ann", "laptop")
		o.Check(o.Admin.Close()) // It would bring the eviction back.
		empty(o, slices.Delete(hubs[:3], i, i+1)...)
		restart(o, stale, former)
		g.expectOpens(false)
	})
}

func TestAnEmptiedHubObeysNoRevokedAdmin(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d, home := o.Circle("ann", "desk", "laptop", "tablet"), o.Config(t.TempDir())
		var file []byte
		o.Check(o.Admin.Colleagues.Add("sam", func(f []byte) error { file = f; return nil }))
		sam := o.Keep(admin.Accept(home, file))
		must.Get(sam.Evictor.Evict(t.Context(), "ann", "tablet"))
		o.Check(sam.Close())
		for _, device := range d {
			device.Stop()
		}
		o.Check(errors.Join(o.Admin.Colleagues.Revoke(t.Context(), "sam"), o.Admin.Close()))
		o.Hubs[1].Stop()
		o.Hubs[2].Stop()
		empty(o, o.Hubs[0])
		o.Hubs[0].Stop()
		restart(o, o.Hubs[0]) // It knows no more for having a disk now.
		if e, err := o.Keep(admin.Open(home)).Evictor.Evict(t.Context(), "ann", d[0].ID.String()); err == nil {
			t.Errorf("got %+v", e)
		}
		restart(o, o.Hubs[1:]...)
		if o.Start(d[1]); !d[1].Log().Live(d[0].ID) {
			t.Fatal("the revoked admin evicted the desk")
		}
	})
}

func TestTheFirstHubDoesNotTakeItsFirstListForTheFleet(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, twoMore))
		o.Pass(5 * time.Second)
		if _, err := o.Admin.Fleet.Devices(t.Context(), ""); !admin.IsPartial(err) {
			t.Fatalf("before the others have started: %v", err)
		}
		for _, addr := range twoMore {
			o.AddHub(addr)
		}
		o.Circle("bob", "pc")[0].Stop()
		o.Pass(5 * time.Second)
		o.Hubs[1].Stop()
		o.Hubs[2].Stop()
		empty(o, o.Hubs[0])
		o.Pass(5 * time.Second)
		if devices, err := o.Admin.Fleet.Devices(t.Context(), ""); err == nil || admin.IsPartial(err) {
			t.Fatalf("it listed the fleet as %v, %v", devices, err)
		}
		restart(o, o.Hubs[1:]...)
		if devices := must.Get(o.Admin.Fleet.Devices(t.Context(), "")); len(devices) != 1 {
			t.Fatalf("the fleet is %v", devices)
		}
	})
}
