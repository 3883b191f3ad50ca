package admin_test

import (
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
