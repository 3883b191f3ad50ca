package admin_test

import (
	"fmt"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

// afterBlackout empties the hubs, has some devices bring their logs, and returns the evictions once the admin has been by.
func afterBlackout(t *testing.T, o *hubtest.Org, awake ...*hubtest.Device) []admin.Eviction {
	o.Check(o.Admin.Close())
	for _, h := range o.Hubs {
		h.Stop()
		h.Empty()
	}
	for _, h := range o.Hubs {
		h.Start()
	}
	for _, d := range awake {
		o.Start(d)
	}
	o.Pass(10 * time.Second)
	return must.Get(o.Keep(admin.Open(o.Config(o.Home))).Evictor.Evictions(t.Context(), ""))
}

func TestAnOpenConsoleCopiesEvictionsThatItNeverShows(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		const users = 3
		for i := range users {
			d := o.Circle(fmt.Sprint("user", i), fmt.Sprint("desk", i), fmt.Sprint("lost", i))
			o.Check(d[0].Evict(d[1]))
			o.Pass(time.Second)
			d[0].Stop()
			d[1].Stop()
		}
		o.Admin.Connect()
		o.Pass(2 * time.Minute)
		if got := afterBlackout(t, o); len(got) != users {
			t.Fatalf("the ledger brought back %d evictions of %d", len(got), users)
		}
	})
}

func TestRefillCopiesAnEvictionMadeApartFromOneThatItHas(t *testing.T) {
	hubtest.Run(t, 4, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "tablet", "lost", "stolen", "sold")
		for _, device := range d[1:] {
			device.Stop()
		}
		o.Check(d[1].Evict(d[4]))
		o.Check(d[0].Evict(d[2]))
		o.Check(d[0].Evict(d[3]))
		o.Pass(time.Second)
		d[0].Stop()
		must.Get(o.Admin.Operator.Refill(t.Context()))
		o.Start(d[1])
		o.Pass(time.Second)
		d[1].Stop()
		must.Get(o.Admin.Operator.Refill(t.Context()))
		if got := afterBlackout(t, o, d[0]); len(got) != 3 {
			t.Fatalf("the ledger and the desk brought back %d evictions of 3", len(got))
		}
	})
}

func TestStatusCopiesEveryEviction(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		users := 0
		for round, more := range []int{70, 2, 1} {
			if round == 2 { // The feed starts again.
				o.Hubs[0].Stop()
				o.Hubs[0].Start()
				o.Pass(5 * time.Second)
			}
			for range more {
				users++
				desk := o.Circle(fmt.Sprint("user", users), "desk")[0]
				o.Check(desk.Evict(must.Get(desk.Admit("lost"))))
				o.Pass(time.Second)
				desk.Stop()
			}
			a := o.Keep(admin.Open(o.Config(o.Home)))
			if open := must.Get(a.Fleet.Glance(t.Context(), 0)).OpenCount; open != 0 {
				t.Fatalf("%d are open, and would be copied for that", open)
			}
			o.Check(a.Close())
		}
		if got := afterBlackout(t, o); len(got) != users {
			t.Fatalf("the ledger brought back %d evictions of %d", len(got), users)
		}
	})
}
