package admin_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
	"lockbox/test/hubtest"
)

func TestANameIsNotTakenFromHubsThatLostItsTwin(t *testing.T) {
	eachLoss(t, func(t *testing.T, o *hubtest.Org, prepare func() func()) {
		file, lose := enrol(t, o, "ann", time.Hour), prepare()
		found(o, "laptop", file).Stop()
		replacement := o.Circle("ann", "laptop")[0]
		lose()
		o.Pass(time.Minute)
		_, err := o.Admin.Evictor.Evict(t.Context(), "ann", "laptop")
		wantError(t, err, "may have another device")
		wantResults(t, must.Get(o.Admin.Evictor.PlanEvictions(t.Context(), strings.NewReader("user,device\nann,laptop\n"))).Outcomes, "bad")
		o.Evict("ann", replacement.ID.String()[:8])
	})
}

func TestAHubThatIsMovedForgetsNoMoreThanItHad(t *testing.T) {
	for name, want := range map[string]error{"intact": nil, "emptied": admin.ErrForgotten} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
				enrol(t, o, "ann", time.Hour)
				o.Circle("ann", "laptop")
				if o.Pass(5 * time.Second); want != nil {
					blackout(t, o)
				}
				o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, []string{"hub2:7400"}))
				h := o.AddHub("hub2:7400")
				o.Pass(5 * time.Second)
				o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{"hub1:7400"}, nil))
				o.Pass(5 * time.Second)
				o.Hubs[0].Stop()
				h.Stop()
				h.Start()
				o.Pass(5 * time.Second)
				if _, err := o.Admin.Staff.EndEnrolments(t.Context(), "ann", ""); !errors.Is(err, want) {
					t.Fatal(err)
				}
			})
		})
	}
}

func TestAHubRewritesItsMemoryAsItRuns(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Pass(time.Second)
		name := filepath.Join(string(o.Hubs[0].Disk.(disk.Dir)), "memory")
		backedUp := filepath.Join(t.TempDir(), "memory")
		o.Check(os.Link(name, backedUp))
		o.Pass(time.Minute)
		if os.SameFile(must.Get(os.Stat(name)), must.Get(os.Stat(backedUp))) {
			t.Fatal("a restore of the files that have changed would leave this one")
		}
	})
}

func TestARevocationThatCopiesNothingStillStands(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		addAdmin(t, o, "sam")
		for _, h := range o.Hubs {
			h.Stop()
		}
		o.Hubs[0].Start()
		o.Hubs[1].Start()
		o.Pass(5 * time.Second)
		if err := o.Admin.Colleagues.Revoke(t.Context(), "sam"); !errors.Is(err, admin.ErrUncopied) {
			t.Fatal(err)
		}
		if unheard := o.Admin.Operator.Announce(t.Context()); unheard == nil || len(unheard.Hubs) != 1 {
			t.Fatalf("got %+v", unheard)
		}
	})
}

func TestAHomeRestoredWithoutEmptyFoldersEvicts(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "desk", "laptop")
		o.Check(errors.Join(o.Admin.Close(), os.Remove(filepath.Join(o.Home, "ledger"))))
		_, err := o.Keep(admin.Open(o.Config(o.Home))).Evictor.Evict(t.Context(), "ann", "laptop")
		o.Check(err)
	})
}

func TestANameIsNotTakenFromALogThatMayHaveLostItsEnd(t *testing.T) {
	eachLoss(t, func(t *testing.T, o *hubtest.Org, prepare func() func()) {
		d := o.Circle("ann", "desk", "tablet", "laptop")
		o.Evict("ann", "tablet") // So the ledger has the log up to here.
		lose := prepare()
		phone := o.Join(d[2], "phone")
		phone.Stop()
		for _, device := range d {
			device.Stop()
		}
		lose()
		_, err := o.Admin.Evictor.Evict(t.Context(), "ann", "laptop")
		wantError(t, err, "give its id")
		wantResults(t, must.Get(o.Admin.Evictor.PlanEvictions(t.Context(), strings.NewReader("user,device\nann,laptop\n"))).Outcomes, "bad")
		warned := func(nameOrID string) bool {
			return strings.Contains(strings.Join(must.Get(o.Admin.Evictor.Preview(t.Context(), "ann", nameOrID)).Grave, ""), "will be held")
		}
		if !warned(d[2].ID.String()) {
			t.Error("by its id, there is no warning")
		}
		visit := func(d *hubtest.Device) {
			o.Start(d)
			o.Pass(5 * time.Second)
			d.Stop()
			o.Pass(5 * time.Second)
		}
		visit(d[0])
		_, err = o.Admin.Evictor.Preview(t.Context(), "ann", "laptop")
		wantError(t, err, "give its id")
		if visit(phone); !warned("laptop") {
			t.Error("there is no warning, though the laptop may have admitted a device that nobody else knows")
		}
		if visit(d[2]); warned("laptop") {
			t.Error("the warning outlasts every member's visit")
		}
	})
}

func TestTheOnlyHubTakesAnyAdminsLedgerAfterALoss(t *testing.T) {
	eachLoss(t, func(t *testing.T, o *hubtest.Org, prepare func() func()) {
		d, home := o.Circle("ann", "desk", "laptop"), o.Config(t.TempDir())
		var file []byte
		o.Check(o.Admin.Colleagues.Add("sam", func(f []byte) error { file = f; return nil }))
		announce(t, o)
		o.Check(o.Admin.Close())
		d[0].Stop()
		d[1].Stop()
		lose, sam := prepare(), o.Keep(admin.Accept(home, file))
		must.Get(sam.Evictor.Evict(t.Context(), "ann", "laptop"))
		o.Check(sam.Close())
		lose()
		sam = o.Keep(admin.Open(home))
		_, err := sam.Operator.Refill(t.Context())
		o.Check(errors.Join(err, sam.Close()))
		if o.Start(d[0]); d[0].Log().Live(d[1].ID) {
			t.Fatal("the eviction is gone")
		}
	})
}

func TestHubsThatAreAddedInTurnAreNoLoss(t *testing.T) {
	for name, want := range map[string]error{"intact": nil, "emptied": admin.ErrForgotten} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
				enrol(t, o, "ann", time.Hour)
				o.Circle("ann", "laptop")
				if o.Pass(5 * time.Second); want != nil {
					blackout(t, o)
				}
				for _, addr := range []string{"hub2:7400", "hub3:7400", "hub4:7400"} {
					o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, []string{addr}))
					o.AddHub(addr)
					o.Pass(5 * time.Second)
				}
				if _, err := o.Admin.Staff.EndEnrolments(t.Context(), "ann", ""); !errors.Is(err, want) {
					t.Fatal(err)
				}
			})
		})
	}
}

func TestHubsThatAreAddedAtOnceAreNoLoss(t *testing.T) {
	for name, c := range map[string]struct {
		before, after []int // the hubs that are emptied
		want          error
	}{
		"intact":            {},
		"two of them lost":  {after: []int{1, 2}},
		"all of them lost":  {after: []int{1, 2, 3}, want: admin.ErrForgotten},
		"every hub lost":    {after: []int{0, 1, 2, 3}, want: admin.ErrForgotten},
		"the old one first": {before: []int{0}, want: admin.ErrForgotten},
	} {
		t.Run(name, func(t *testing.T) {
			hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
				lose := func(hubs []int) {
					o.Pass(5 * time.Second)
					for _, h := range o.Hubs {
						h.Stop()
					}
					for _, i := range hubs {
						o.Hubs[i].Empty()
					}
					for _, h := range o.Hubs {
						h.Start()
					}
					o.Pass(5 * time.Second)
					must.Get(o.Admin.Operator.Refill(t.Context()))
				}
				enrol(t, o, "ann", time.Hour)
				o.Circle("ann", "laptop")
				lose(c.before)
				addrs := []string{"hub2:7400", "hub3:7400", "hub4:7400"}
				o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, addrs))
				for _, addr := range addrs {
					o.AddHub(addr)
				}
				lose(c.after)
				if _, err := o.Admin.Staff.EndEnrolments(t.Context(), "ann", ""); !errors.Is(err, c.want) {
					t.Fatal(err)
				}
			})
		})
	}
}

func TestWarningsTellTwinsApartAndAllowForADeviceThatLeft(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "laptop")[0]
		o.Check(d.Sign(must.Get(d.Log().Leave(d.ID)), d.Key))
		o.Pass(time.Second)
		if warnings := strings.Join(must.Get(o.Admin.Evictor.Preview(t.Context(), "ann", "laptop")).Warnings, " "); strings.Contains(warnings, "no other device has") {
			t.Errorf("of a device that has left: %s", warnings)
		}
		o.Check(o.Admin.Locking.SetPolicy(t.Context(), "hub"))
		twin := o.Join(o.Circle("bob", "laptop")[0], "Laptop")
		warnings := must.Get(o.Admin.Staff.PreviewOffboarding(t.Context(), "bob")).Warnings
		if !strings.Contains(strings.Join(warnings, " "), twin.ID.String()[:12]) {
			t.Errorf("the warnings have no id: %q", warnings)
		}
	})
}

func TestAnEvictionThatTheTargetNeverSawIsWarnedOf(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "laptop", "tablet")
		d[0].Stop()
		d[2].Stop()
		draft := must.Get(d[0].Log().Evict(d[2].ID, d[0].ID, org.KeyOf(d[0].Owner)))
		draft.Time = time.Now().Unix()
		o.Check(d[0].Sign(draft, d[0].Key, d[0].Owner))
		o.Pass(time.Minute)
		d[1].Stop()
		o.Pass(time.Minute)
		o.Start(d[0])
		o.Pass(time.Minute)
		warnings := must.Get(o.Admin.Evictor.Preview(t.Context(), "ann", "laptop")).Warnings
		if !strings.Contains(strings.Join(warnings, " "), "shared only with tablet") {
			t.Errorf("it warns only %q", warnings)
		}
	})
}
