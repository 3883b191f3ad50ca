package admin_test

import (
	"fmt"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

func TestOfTwoAdminsWhoConfirmAtOnceOneIsWarned(t *testing.T) {
	for _, hubs := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(hubs), func(t *testing.T) {
			hubtest.Run(t, hubs, func(t *testing.T, o *hubtest.Org) {
				var key []byte
				o.Check(o.Admin.Colleagues.Add("sam", func(file []byte) error { key = file; return nil }))
				ours, sams := o.Admin.Evictor, o.Keep(admin.Accept(o.Config(t.TempDir()), key)).Evictor
				o.Circle("ann", "desk", "laptop")
				desk, laptop := must.Get(ours.Preview(t.Context(), "ann", "desk")), must.Get(sams.Preview(t.Context(), "ann", "laptop"))
				o.Check(ours.Recheck(t.Context(), desk))
				wantError(t, sams.Recheck(t.Context(), laptop), "No member would be left")
				o.Pass(time.Second)
				o.Check(ours.Recheck(t.Context(), desk)) // Whoever is refused stands in nobody's way.
				o.Pass(2 * time.Minute)                  // Nor does one who never signs.
				o.Check(sams.Recheck(t.Context(), laptop))
			})
		})
	}
}
