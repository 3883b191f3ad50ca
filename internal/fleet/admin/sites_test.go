package admin_test

import (
	"slices"
	"testing"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

func TestThreeHubsOfOneSiteHideNoCircle(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		site := o.Hubs[:3]
		for _, h := range site {
			o.Check(o.Admin.Operator.SetSite(t.Context(), h.Addr, "eu"))
		}
		o.Circle("ann", "laptop")
		o.Circle("bob", "desktop")
		o.Pass(5 * time.Second)
		for _, h := range site {
			h.Stop()
			h.Empty()
		}
		l, err := offboard(t, o, "ann")
		if _, err = admin.SplitPartial(err); err != nil || len(l.Evictions) != 1 {
			t.Errorf("with the site down, offboarding makes %d evictions: %v", len(l.Evictions), err)
		}
		for _, h := range site {
			h.Start()
		}
		o.Pass(5 * time.Second)
		if l, err := offboard(t, o, "bob"); err != nil || len(l.Evictions) != 1 {
			t.Errorf("with the site emptied, offboarding makes %d evictions: %v", len(l.Evictions), err)
		}
	})
}

func TestAChangeOfHubsTakesFewRoundTrips(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		const trip = 100 * time.Millisecond
		for _, h := range o.Hubs {
			o.Distance("admin", h.Host, trip)
		}
		began := time.Now()
		o.Check(o.Admin.Operator.SetSite(t.Context(), o.Hubs[0].Addr, "eu"))
		if trips := int(time.Since(began) / trip); trips > 60 {
			t.Errorf("it took %d", trips)
		}
	})
}

func TestHubsJoinASiteTogetherOnlyWhileNoneCanHaveACircle(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*hubtest.Org)
		lists   uint64
	}{
		"no circle":     {func(*hubtest.Org) {}, 1},
		"a circle":      {func(o *hubtest.Org) { o.Circle("ann", "laptop") }, 3},
		"a hub is down": {func(o *hubtest.Org) { o.Hubs[4].Stop() }, 3},
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
				c.prepare(o)
				o.Pass(5 * time.Second)
				addrs, before := []string{o.Hubs[0].Addr, o.Hubs[1].Addr, o.Hubs[2].Addr}, o.Admin.Hubs().Serial
				if o.Admin.Operator.SetSites(t.Context(), append(addrs, "unlisted:1"), "eu") == nil || o.Admin.Hubs().Serial != before {
					t.Fatal("an unlisted address was taken, or the others were placed")
				}
				o.Check(o.Admin.Operator.SetSites(t.Context(), addrs, "eu"))
				list := o.Admin.Hubs()
				if list.Serial != before+c.lists {
					t.Errorf("it took %d lists", list.Serial-before)
				}
				for _, h := range list.Hubs {
					if (h.Site == "eu") != slices.Contains(addrs, h.Addr) {
						t.Errorf("%s is in the site %q", h.Addr, h.Site)
					}
				}
			})
		})
	}
}
