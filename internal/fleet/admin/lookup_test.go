package admin_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

func TestNoRowOfAListFailsWhenAHubDies(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		for writes := range int32(14) {
			list, desks := "user,device\n", []*hubtest.Device{}
			for i := range 3 {
				user := fmt.Sprint("user", writes, "-", i)
				desks, list = append(desks, o.Circle(user, "desk", "lost", "stolen")[0]), list+user+",lost\n"+strings.ToUpper(user)+",stolen\n"
			}
			cfg, left := o.Config(o.Home), new(atomic.Int32)
			left.Store(writes)
			cfg.Network = dying{cfg.Network, o.Ranked(desks[0])[0].Addr, left}
			a := o.Keep(admin.Open(cfg))
			plan := must.Get(a.Evictor.PlanEvictions(t.Context(), strings.NewReader(list)))
			o.Check(a.Evictor.RecheckAll(t.Context(), plan))
			o.Check(a.Evictor.EvictAll(t.Context(), plan))
			var evictions []*admin.Eviction
			for _, row := range plan.Outcomes {
				if evictions = append(evictions, row.Eviction); row.Result != admin.Done || row.State != admin.Accepted {
					t.Fatalf("with a death after %d writes: %+v", writes, row)
				}
			}
			o.Check(a.Evictor.WaitAll(t.Context(), evictions))
			for i, e := range evictions {
				if e.State != admin.Complete || len(desks[i/2].Log().Members()) != 1 || len(desks[i/2].Log().Heads()) != 1 {
					t.Fatalf("with a death after %d writes: %+v", writes, e)
				}
			}
			o.Check(a.Close())
		}
	})
}

func TestAListTakesAFewRoundTrips(t *testing.T) {
	hubtest.Run(t, 4, func(t *testing.T, o *hubtest.Org) {
		const trip = 200 * time.Millisecond
		list := "user,device\n"
		for i := range 100 {
			o.Circle(fmt.Sprint("user", i), "lost")
			list += fmt.Sprint("user", i, ",lost\n")
		}
		o.Admin.Fleet.Health(t.Context()) // The hubs get the register.
		o.Check(o.Admin.Close())
		for _, h := range o.Hubs {
			o.Distance("admin", h.Host, trip)
		}
		a := o.Keep(admin.Open(o.Config(o.Home)))
		a.Fleet.Health(t.Context())
		began := time.Now() // by the fake clock
		plan := must.Get(a.Evictor.PlanEvictions(t.Context(), strings.NewReader(list)))
		o.Check(a.Evictor.EvictAll(t.Context(), plan))
		if took := time.Since(began); took < trip || took > 8*trip || plan.Outcomes[99].State == admin.Pending || plan.Outcomes[99].Result != admin.Done {
			t.Fatalf("after %v, the last row is %+v", took, plan.Outcomes[99])
		}
	})
}
