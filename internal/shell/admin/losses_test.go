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
	"lockbox/internal/shell/admin"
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
				if _, err := offboard(t, o, "ann"); !errors.Is(err, want) {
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
