package admin_test

import (
	"fmt"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

func TestAGlanceCountsTheOpenEvictionsThatItDoesNotShow(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		const users = 80
		for i := range users {
			d := o.Circle(fmt.Sprint("user", i), "away")[0]
			must.Get(d.Admit("lost"))
			must.Get(d.Admit("stolen"))
			o.Pass(300 * time.Millisecond)
			d.Stop()
			for _, name := range []string{"lost", "stolen"}[i%2:] {
				o.Evict(fmt.Sprint("user", i), name)
			}
		}
		all := must.Get(o.Admin.Fleet.Glance(t.Context(), 1000)).Open
		for _, newest := range []int{0, 7, 110} {
			got := must.Get(o.Keep(admin.Open(o.Config(o.Home))).Fleet.Glance(t.Context(), newest))
			if got.OpenCount != users*3/2 || len(all) != got.OpenCount || len(got.Open) != newest {
				t.Fatalf("got %d of %d, and %d in all", len(got.Open), got.OpenCount, len(all))
			}
			for i, e := range got.Open {
				if e.ID != all[i].ID || e.State != admin.Accepted {
					t.Fatalf("number %d is\n%+v, and should be\n%+v", i, e, all[i])
				}
			}
		}
	})
}
