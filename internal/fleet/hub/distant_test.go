package hub_test

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/share"
	"lockbox/test/hubtest"
)

// sealedLaptop returns one that has locked, and has said that its disk opens nothing.
func sealedLaptop(t *testing.T, o *hubtest.Org) *guarded {
	g := guard(t, o, o.Circle("ann", "laptop")...)
	word := share.Locked{Home: g.hubs.Home, Spell: share.Spell{}.Name(), Seal: share.Seal{Closed: g.generation}}
	o.Check(g.hubs.Report(t.Context(), share.Sign(word, g.Key)))
	o.Pass(time.Minute)
	return g
}

func TestTheFleetsSealsAreReadFromDistantHubs(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		sealedLaptop(t, o)
		cfg := o.Config(o.Home)
		cfg.Network = o.Host("far")
		for _, h := range o.Hubs[1:] {
			o.Distance("far", h.Host, 400*time.Millisecond)
		}
		far := o.Keep(admin.Open(cfg))
		must.Get(far.Colleagues.Admins(t.Context()))
		if devices, err := far.Fleet.Devices(t.Context(), ""); err != nil || devices[0].Seal != admin.Sealed {
			t.Errorf("the fleet is %+v, %v", devices, err)
		}
	})
}

func TestNoUnlockIsRuledOutOnceTwoHubsHaveGone(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		g, lost := sealedLaptop(t, o), time.Now()
		for i, want := range []string{share.No, share.Unknown} {
			g.retire(o.Ranked(g.Device)[len(o.Hubs)-1-i])
			if l := must.Get(must.Get(o.Admin.Locking.Locks(t.Context(), "ann", "laptop"))[0].Since(lost)); l.UnlockedSince != want {
				t.Fatalf("without %d hubs, the answer is %s", i+1, l.UnlockedSince)
			}
		}
	})
}
