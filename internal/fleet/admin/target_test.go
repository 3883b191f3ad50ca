package admin_test

import (
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/test/hubtest"
)

func TestANameIsNotTakenFromHubsThatMayLackItsTwin(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		lost := o.Circle("ann", "laptop")[0]
		lost.Stop()
		hubs, file := o.Ranked(lost), enrol(t, o, "ann", time.Hour)
		keeps := func(d *hubtest.Device, h *hubtest.Hub) bool {
			return slices.ContainsFunc(keepers.Of(o.Admin.Hubs(), d.Log().ID()), func(k org.Hub) bool { return k.Addr == h.Addr })
		}
		replacement := must.Get(hubtest.Found("laptop", file))
		for !keeps(replacement, hubs[3]) || !keeps(replacement, hubs[4]) {
			replacement = must.Get(hubtest.Found("laptop", file))
		}
		o.Start(replacement)
		o.Pass(time.Second)
		cut := func() { o.Cut("admin", hubs[0].Host, hubs[1].Host, hubs[2].Host) }

		cut()
		time.AfterFunc(time.Second, o.Heal) // They are only slow.
		_, err := o.Admin.Evictor.Evict(t.Context(), "ann", "laptop")
		wantError(t, err, "fits 2 devices")
		cut()
		_, err = o.Admin.Evictor.Evict(t.Context(), "ann", "laptop")
		wantError(t, err, "may have another device")
		wantResults(t, must.Get(o.Admin.Evictor.PlanEvictions(t.Context(), strings.NewReader("user,device\nann,laptop\n"))).Outcomes, "bad")
		if e := o.Evict("ann", replacement.ID.String()[:8]); e.State == admin.Pending {
			t.Fatalf("by its id, got %+v", e)
		}
	})
}

func TestAnEvictionStopsAtAWarningThatCameAfterTheQuestion(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "desk", "laptop")
		preview := must.Get(o.Admin.Evictor.Preview(t.Context(), "ann", "laptop"))
		plan := must.Get(o.Admin.Evictor.PlanEvictions(t.Context(), strings.NewReader("user,device\nann,laptop\n")))
		o.Check(errors.Join(o.Admin.Evictor.Recheck(t.Context(), preview), o.Admin.Evictor.RecheckAll(t.Context(), plan)))
		wantResults(t, plan.Outcomes, "planned")
		o.Evict("ann", "desk")
		wantError(t, o.Admin.Evictor.Recheck(t.Context(), preview), "No member would be left")
		o.Check(o.Admin.Evictor.RecheckAll(t.Context(), plan))
		wantResults(t, plan.Outcomes, "bad")
	})
}

func TestAListsRowThatCannotBeCheckedAgainIsNotCarriedOut(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "laptop")
		plan := must.Get(o.Admin.Evictor.PlanEvictions(t.Context(), strings.NewReader("user,device\nann,laptop\n")))
		d[0].Stop()
		d[1].Stop()
		blackout(t, o)
		o.Circle("ann", "tablet")
		o.Check(o.Admin.Evictor.RecheckAll(t.Context(), plan))
		wantResults(t, plan.Outcomes, "bad")
	})
}

func TestAnApprovalDropsNoMember(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		desk, next := o.Circle("ann", "desk")[0], org.NewKey()
		draft := must.Get(desk.Log().ForgottenPhrase(org.KeyOf(next), desk.ID))
		o.Check(errors.Join(draft.Sign(next, desk.Key), desk.RequestPhrase(t.Context(), draft.Marshal())))
		request := must.Get(o.Admin.Phrases.FindRequest(t.Context(), "ann", "", draft.Code()))
		phone := o.Join(desk, "phone")
		_, err := o.Admin.Phrases.Approve(t.Context(), request)
		wantError(t, err, "phone has joined")
		o.Pass(time.Second)
		wantConnected(t, phone)
	})
}

func TestALeaversOldDeviceAdmitsNobody(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "old")
		backup := d[1].Log()
		o.Check(d[1].Sign(must.Get(backup.Leave(d[1].ID)), d[1].Key))
		o.Pass(time.Second)
		must.Get(offboard(t, o, "ann"))
		key := org.NewKey()
		join := must.Get(backup.Join(circle.IDOf(key), "new", backup.Members()[0].KEM, d[1].ID, org.KeyOf(d[1].Owner)))
		o.Check(join.Sign(key, d[1].Key, d[1].Owner))
		devices := must.Get(o.Admin.Fleet.Devices(t.Context(), "ann"))
		report := must.Get(o.Admin.Fleet.Audit(t.Context()))
		records := [][]byte{join.Marshal()}
		for _, row := range report.Rows {
			if row.Kind == "record" {
				records = append(records, must.Get(base64.StdEncoding.DecodeString(row.Evidence)))
			}
		}
		if must.Get(backup.Merge(records)).Live(circle.IDOf(key)) {
			t.Fatalf("the newcomer is a member, beside %+v", devices)
		}
	})
}

func TestADryRunWaitsForFarHubs(t *testing.T) {
	hubtest.Run(t, 4, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "laptop")
		o.Check(o.Admin.Close())
		for _, h := range o.Ranked(d[0])[2:] {
			o.Distance("admin", h.Host, 300*time.Millisecond)
		}
		for _, patient := range []bool{false, true} {
			a := o.Keep(admin.Open(o.Config(o.Home)))
			p := must.Get(a.Evictor.Identify(t.Context(), admin.Clue{User: "ann", Device: "laptop", Patient: patient}))
			if o.Check(a.Close()); (p.Partial == nil) != patient {
				t.Errorf("patient: %v, and the view is %v", patient, p.Partial)
			}
		}
	})
}
