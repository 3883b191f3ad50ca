package admin_test

import (
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/test/hubtest"
)

func TestWhoeverComesBackAfterAListWasShownIsSpared(t *testing.T) {
	for name, want := range map[string]string{"asked": "bad done", "unasked": "already done"} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
				sam := addAdmin(t, o, "sam")
				o.Circle("ann", "old")
				o.Circle("bob", "pc")
				must.Get(offboard(t, o, "ann"))
				plan := must.Get(sam.Staff.PlanOffboarding(t.Context(), strings.NewReader("user\nann\nbob\n")))
				back := found(o, "new", enrol(t, o, "ann", time.Hour))
				wantConnected(t, back)
				if name == "asked" {
					o.Check(sam.Staff.RecheckAll(t.Context(), plan))
				}
				o.Check(sam.Staff.OffboardAll(t.Context(), plan))
				if o.Pass(time.Second); !back.Log().Live(back.ID) {
					t.Error("her new laptop is evicted")
				}
				wantResults(t, plan.Outcomes, want)
			})
		})
	}
}

func TestAnOffboardingStopsAtADeviceThatWasNotShown(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		desk := o.Circle("ann", "desk")[0]
		shown := must.Get(o.Admin.Staff.PreviewOffboarding(t.Context(), "ann"))
		o.Check(o.Admin.Staff.Recheck(t.Context(), shown))
		o.Join(desk, "tablet")
		wantError(t, o.Admin.Staff.Recheck(t.Context(), shown), "not listed, tablet")
	})
}

func TestADeviceThatRejoinsAfterAListWasShownIsSpared(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "laptop")
		o.Evict("ann", "laptop")
		o.Pass(time.Second)
		plan := must.Get(o.Admin.Evictor.PlanEvictions(t.Context(), strings.NewReader("user,device\nann,laptop\n")))
		shown := must.Get(o.Admin.Evictor.Preview(t.Context(), "ann", "laptop"))
		d[1].Stop()
		o.Check(d[0].Sponsor(d[1]))
		o.Pass(time.Second)
		o.Check(o.Admin.Evictor.EvictAll(t.Context(), plan))
		if o.Pass(time.Second); !d[0].Log().Live(d[1].ID) {
			t.Error("it is evicted again")
		}
		wantResults(t, plan.Outcomes, "bad")
		wantError(t, o.Admin.Evictor.Recheck(t.Context(), shown), "joined again")
	})
}

func TestASerialNumberIsDoubtedLikeAName(t *testing.T) {
	for _, earlier := range []string{"evicted", "a member"} {
		t.Run(earlier, func(t *testing.T) {
			eachLoss(t, func(t *testing.T, o *hubtest.Org, prepare func() func()) {
				report := func(d *hubtest.Device) {
					d.Stop()
					d.Serial, d.Condition = "PF3K1", func() dossier.Condition { return dossier.Condition{Version: "1", System: "linux"} }
					o.Start(d)
					o.Pass(10 * time.Second)
					d.Stop()
				}
				d := o.Circle("ann", "desk", "laptop")
				if report(d[1]); earlier == "evicted" {
					o.Evict("ann", "laptop")
				}
				lose := prepare()
				report(o.Join(d[0], "reinstalled"))
				d[0].Stop()
				lose()
				if p, err := o.Admin.Evictor.Identify(t.Context(), admin.Clue{User: "ann", Serial: "PF3K1"}); err == nil && !p.Doubtful {
					t.Fatalf("it settles on %+v", p.Target)
				}
			})
		})
	}
}

func TestAMemberAsFarBehindAsTheHubsSettlesNoName(t *testing.T) {
	for _, earlier := range []string{"evicted", "a member"} {
		t.Run(earlier, func(t *testing.T) {
			eachLoss(t, func(t *testing.T, o *hubtest.Org, prepare func() func()) {
				d := o.Circle("ann", "desk", "laptop", "tablet")
				if earlier == "evicted" {
					o.Evict("ann", "laptop")
				}
				o.Pass(time.Second)
				d[1].Stop()
				d[2].Stop()
				lose := prepare()
				o.Join(d[0], "laptop").Stop()
				d[0].Stop()
				lose()
				o.Start(d[2])
				o.Pass(5 * time.Second)
				if e, err := o.Admin.Evictor.Evict(t.Context(), "ann", "laptop"); err == nil && !e.Doubtful {
					t.Fatalf("the earlier laptop is taken for the lost one: %+v", e)
				}
			})
		})
	}
}
