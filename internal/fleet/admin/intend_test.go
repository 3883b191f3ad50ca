package admin_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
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

func TestAdminsWhoConfirmListsAtOnceAreWarned(t *testing.T) {
	withSam(t, func(t *testing.T, o *hubtest.Org, sam *admin.Admin, _ admin.Config) {
		plan := func(a *admin.Admin, rows string) *admin.Plan {
			p := must.Get(a.Evictor.PlanEvictions(t.Context(), strings.NewReader("user,device\n"+rows)))
			o.Check(a.Evictor.RecheckAll(t.Context(), p))
			return p
		}
		for _, user := range []string{"ann", "bob", "cy", "dee"} {
			o.Circle(user, "desk", "laptop")
		}
		wantResults(t, plan(o.Admin, "ann,desk\nbob,desk\ncy,desk\n").Outcomes, "planned planned planned")
		sams := plan(sam, "ann,laptop\nbob,desk\ndee,desk\n")
		wantResults(t, sams.Outcomes, "bad planned planned")
		wantError(t, errors.New(sams.Outcomes[0].Error), "No member would be left")
		wantError(t, sam.Evictor.Recheck(t.Context(), must.Get(sam.Evictor.Preview(t.Context(), "cy", "laptop"))), "Another admin")
		wantResults(t, plan(o.Admin, "ann,desk\ndee,laptop\n").Outcomes, "planned bad") // Only the row that was refused is withdrawn.
	})
}

func TestAnEvictionThatOnlyBecomesARequestStandsInNobodysWay(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		var key []byte
		o.Check(o.Admin.Colleagues.Appoint(t.Context(), "desk", org.Helpdesk, time.Now().Add(time.Hour), func(file []byte) error { key = file; return nil }))
		helpdesk := o.Keep(admin.Accept(o.Config(t.TempDir()), key)).Evictor
		for _, d := range o.Circle("bob", "b1", "b2", "b3", "b4", "b5") {
			must.Get(helpdesk.Evict(t.Context(), "bob", d.ID.String()))
		}
		o.Circle("ann", "desk", "laptop")
		laptop := must.Get(o.Admin.Evictor.Preview(t.Context(), "ann", "laptop"))
		o.Check(helpdesk.Recheck(t.Context(), must.Get(helpdesk.Preview(t.Context(), "ann", "desk"))))
		o.Check(o.Admin.Evictor.Recheck(t.Context(), laptop))
		o.Pass(2 * time.Minute)
		plan := must.Get(helpdesk.PlanEvictions(t.Context(), strings.NewReader("user,device\nann,desk\n")))
		o.Check(helpdesk.RecheckAll(t.Context(), plan))
		o.Check(o.Admin.Evictor.Recheck(t.Context(), laptop))
	})
}
