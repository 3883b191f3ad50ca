package hub_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
	"lockbox/test/hubtest"
)

// moveTo restarts a device on a machine with some serial number.
func moveTo(o *hubtest.Org, d *hubtest.Device, serial string) {
	d.Stop()
	d.Serial, d.Condition = serial, func() dossier.Condition { return dossier.Condition{Version: "1", System: "linux"} }
	o.Start(d)
	o.Pass(10 * time.Second)
}

func wantIdentified(t *testing.T, o *hubtest.Org, c admin.Clue, d *hubtest.Device) {
	t.Helper()
	if p, err := o.Admin.Evictor.Identify(t.Context(), c); err != nil || p.Target.ID != d.ID.String() {
		t.Fatalf("%+v gives %+v, %v", c, p, err)
	}
}

func wantUnidentified(t *testing.T, o *hubtest.Org, c admin.Clue, reasons ...string) {
	t.Helper()
	_, err := o.Admin.Evictor.Identify(t.Context(), c)
	for _, reason := range reasons {
		wantRefused(t, err, reason)
	}
}

func TestLostDevicesAreFoundWithoutTheirUsers(t *testing.T) {
	hubtest.Run(t, 9, func(t *testing.T, o *hubtest.Org) {
		all := laptops(o, 8)
		for i, d := range all {
			moveTo(o, d, fmt.Sprint("PF3K", i))
			d.Stop()
		}
		findAll := func() {
			t.Helper()
			o.Pass(time.Minute)
			for i, d := range all {
				wantIdentified(t, o, admin.Clue{Serial: fmt.Sprint(" pf3k", i)}, d)
				wantIdentified(t, o, admin.Clue{Device: strings.ToUpper(d.ID.String()[:8+i])}, d)
			}
		}
		findAll()
		wantUnidentified(t, o, admin.Clue{Serial: "PF3K"}, "no record")
		sites := giveSites(t, o, o.Hubs, "aaabbbccc") // Circles change keepers.
		findAll()
		for _, h := range o.Hubs {
			h.Stop()
		}
		for _, h := range sites["b"] {
			h.Empty()
		}
		for _, h := range o.Hubs {
			h.Start()
		}
		findAll()
		for _, h := range sites["a"] {
			h.Stop()
		}
		findAll()
		wantUnidentified(t, o, admin.Clue{Serial: "PF3K"}, "partial")
		for _, h := range sites["c"] {
			h.Stop()
		}
		wantIdentified(t, o, admin.Clue{Device: all[0].ID.String()}, all[0])
	})
}

func TestASerialNumberIsOnlyAClaim(t *testing.T) {
	hubtest.Run(t, 6, func(t *testing.T, o *hubtest.Org) {
		all := laptops(o, 3)
		moveTo(o, all[0], "SHARED1")
		moveTo(o, all[1], "SHARED1")
		wantUnidentified(t, o, admin.Clue{Serial: "SHARED1"}, "u0's u0 ("+all[0].ID.String()[:16], "u1's u1 ("+all[1].ID.String()[:16])
		wantIdentified(t, o, admin.Clue{User: "U1", Serial: "SHARED1"}, all[1])
		wantUnidentified(t, o, admin.Clue{User: "u2", Serial: "SHARED1"}, "has no device")
		o.Evict("u0", "u0")
		wantUnidentified(t, o, admin.Clue{Serial: "SHARED1"}, "evicted", "member")

		moveTo(o, all[2], "To Be Filled By O.E.M.")
		wantUnidentified(t, o, admin.Clue{Serial: "To Be Filled By O.E.M."}, "placeholder")
		for i := range 7 {
			moveTo(o, all[2], fmt.Sprint("MOVED", i))
		}
		wantUnidentified(t, o, admin.Clue{Serial: "MOVED0"}, "u2's u2", `has since reported "MOVED6"`)
		wantIdentified(t, o, admin.Clue{Serial: "MOVED6"}, all[2])
		moveTo(o, all[2], "MOVED0")
		moveTo(o, all[2], "")
		wantIdentified(t, o, admin.Clue{Serial: "MOVED0"}, all[2])

		for _, h := range o.Ranked(all[2])[3:] {
			h.Stop()
		}
		wantUnidentified(t, o, admin.Clue{Serial: "MOVED0"}, "another device may claim", "u2's u2")
		wantIdentified(t, o, admin.Clue{Device: all[2].ID.String()}, all[2])
	})
}

func TestDossiersDifferIfAnOlderHubHasDroppedAClaim(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := laptops(o, 1)[0]
		with := func(held *dossier.Dossier, claims ...dossier.Claim) *dossier.Dossier {
			contact := dossier.Contact{Device: d.ID, Time: 1, Condition: &dossier.Condition{Version: "1", System: "linux", Stamp: 1, Claims: claims}}
			next, _, err := held.Merge(o.Admin.Hubs().Root, dossier.Update{Circle: d.Log().ID(), Records: d.Log().Since(nil), Contacts: []dossier.Contact{contact}})
			return must.Get(next, err)
		}
		claim, empty := dossier.Claim{Serial: "PF3K1"}, dossier.New(d.Log().ID())
		bare, whole := with(empty), with(empty, claim)
		if bare.Digest == whole.Digest || with(bare, claim).Digest != whole.Digest || with(whole).Digest != whole.Digest {
			t.Error("the hubs would not come to agree on the claim")
		}
	})
}

func TestANumberThatManyClaimIsAnsweredInBrief(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		all := laptops(o, wire.MaxLocated+3)
		for _, d := range all {
			moveTo(o, d, "IMAGE1")
		}
		if found := must.Get(o.Admin.Evictor.Locate(t.Context(), admin.Clue{Serial: "IMAGE1"})); len(found) != wire.MaxLocated {
			t.Errorf("found %d", len(found))
		}
		for _, d := range all {
			wantIdentified(t, o, admin.Clue{User: d.Name, Serial: "IMAGE1"}, d)
		}
	})
}

func TestAPreviewForeseesASecondAdminAndCountsNothing(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		all, desk := laptops(o, 6), appoint(t, o, "desk", org.Helpdesk, time.Hour)
		list := "user,device\n"
		for _, d := range all {
			if list += d.Name + "," + d.Name + "\n"; must.Get(desk.Evictor.Preview(t.Context(), d.Name, d.Name)).NeedsApproval {
				t.Fatal("previews were counted")
			}
		}
		if must.Get(desk.Evictor.PlanEvictions(t.Context(), strings.NewReader(list))).Wait == "" ||
			must.Get(desk.Staff.PlanOffboarding(t.Context(), strings.NewReader("user\nu0\n"))).Wait == "" ||
			!must.Get(desk.Staff.PreviewOffboarding(t.Context(), "u0")).NeedsApproval {
			t.Error("a long list or an offboarding is not said to wait")
		}
		for _, d := range all[1:] {
			must.Get(desk.Evictor.Evict(t.Context(), d.Name, d.Name))
		}
		if p := must.Get(desk.Evictor.Preview(t.Context(), "u0", "u0")); !p.NeedsApproval || !strings.Contains(p.Consequences[0], "limit of 5") {
			t.Errorf("the sixth has the preview %+v", p)
		}
		if asked := must.Get(desk.Approvals.List(t.Context())); len(asked) > 0 {
			t.Errorf("previews filed %+v", asked)
		}
	})
}
