package admin_test

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

func TestCountsSayWhenTheHubsMayHaveLostACircle(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		expect := func(partial bool, unheard int) {
			t.Helper()
			_, devices := o.Admin.Fleet.Devices(t.Context(), "")
			_, page := o.Admin.Fleet.Select(t.Context(), 10, &admin.Selection{})
			report, audit := o.Admin.Fleet.Audit(t.Context())
			status := must.Get(o.Admin.Fleet.Overview(t.Context())).Partial.Err()
			for what, err := range map[string]error{"devices": devices, "a page": page, "audit": audit, "status": status} {
				if p, failure := admin.SplitPartial(err); failure != nil || (p != nil) != partial || p != nil && p.Unheard != unheard {
					t.Errorf("%s gives %v, with %d users unheard", what, err, unheard)
				}
			}
			if v := must.Get(report.Check(o.Admin.Hubs().Root)); (v.Forgotten != "") != partial {
				t.Errorf("the report's verdict is %+v", v)
			}
		}
		empty := func(hubs ...*hubtest.Hub) {
			o.Pass(10 * time.Second)
			for _, h := range hubs {
				h.Stop()
				h.Empty()
			}
			for _, h := range hubs {
				h.Start()
			}
			o.Pass(time.Minute)
		}
		o.Circle("ann", "desk")
		asleep, second := o.Circle("bob", "laptop")[0], o.Circle("ann", "tablet")[0]
		must.Get(o.Admin.Staff.Enrol("cy"))
		o.Pass(time.Second)
		asleep.Stop()
		second.Stop()
		empty(o.Hubs[:2]...)
		empty(o.Hubs[2])
		expect(false, 0)
		empty(o.Hubs...)
		expect(true, 3)
		o.Start(asleep)
		o.Start(second)
		o.Pass(10 * time.Second)
		expect(true, 1)
		_, _ = o.Admin.Staff.EndEnrolments(t.Context(), "cy", "") // It too says that the hubs may have lost a circle.
		expect(true, 0)
		vouch(t, o, o.Admin)
		expect(false, 0)
		empty(o.Hubs...)
		expect(true, 0)
	})
}

func vouch(t *testing.T, o *hubtest.Org, a *admin.Admin) {
	o.Check(a.Operator.Vouch(t.Context(), must.Get(a.Operator.Loss(t.Context()))))
}

func wantCircles(t *testing.T, a *admin.Admin, circles int, partial bool) {
	t.Helper()
	if v := must.Get(a.Fleet.Overview(t.Context())); v.Circles != circles || (v.Partial != nil) != partial {
		t.Fatalf("it counts %d circles, and says %v", v.Circles, v.Partial.Err())
	}
}

func TestASecondCircleOfOneEnrolmentIsNotLeftOutUnsaid(t *testing.T) {
	eachLoss(t, func(t *testing.T, o *hubtest.Org, prepare func() func()) {
		file, lose := enrol(t, o, "ann", time.Hour), prepare()
		back, asleep := found(o, "desk", file), found(o, "laptop", file)
		back.Stop()
		asleep.Stop()
		lose()
		o.Start(back)
		o.Pass(time.Minute)
		wantCircles(t, o.Admin, 1, true)
		vouch(t, o, o.Admin)
		o.Start(asleep)
		o.Pass(time.Minute)
		wantCircles(t, o.Admin, 2, false)
	})
}

func TestOnlyAnAdminKnowsThatHubsAreNew(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		h := o.Hubs[0]
		h.Stop()
		o.Check(o.Admin.Close())
		o.Admin = o.Keep(admin.Init(o.Config(t.TempDir()), "other", []string{h.Addr}))
		if file, err := o.Admin.Staff.Enrol("ann"); file == nil {
			t.Fatal(err)
		}
		var file []byte
		o.Check(o.Admin.Colleagues.Add("sam", func(f []byte) error { file = f; return nil }))
		o.Pass(time.Minute) // For all that the admins know, the hub runs, takes Ann's circle and loses its disk.
		o.AddHub(h.Addr)
		o.Pass(time.Minute)
		wantCircles(t, o.Admin, 0, true)
		sam := o.Keep(admin.Accept(o.Config(t.TempDir()), file))
		vouch(t, o, sam)
		wantCircles(t, sam, 0, false)
		wantCircles(t, o.Admin, 0, false)
	})
}
