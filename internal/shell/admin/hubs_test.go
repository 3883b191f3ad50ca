package admin_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/shell/admin"
	"lockbox/test/hubtest"
)

func TestNoHubIsRemovedUnseen(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "desk")
		o.Cut("admin")
		wantError(t, o.Admin.Operator.ChangeHubs(t.Context(), []string{"hub1:7400"}, []string{"hub2:7400"}), "last copy")
	})
}

func TestAHubThatIsCutOffIsNotRemoved(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		o.Cut("hub1", "hub2", "hub3")
		o.Cut("desk", "hub2", "hub3")
		o.Circle("ann", "desk")
		o.Pass(30 * time.Second)
		wantError(t, o.Admin.Operator.ChangeHubs(t.Context(), []string{"hub1:7400"}, nil), "cut off")
	})
}

func TestAHubThatNeverFilledCanBeRemoved(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "desk")[0].Stop()
		o.Cut("hub1", "hub2")
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, []string{"hub2:7400"}))
		o.AddHub("hub2:7400")
		o.Pass(10 * time.Second)
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{"hub2:7400"}, nil))
	})
}

func TestARefillNamesTheHubThatItLacks(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		o.Hubs[0].Stop()
		hubs, err := o.Admin.Operator.Refill(t.Context())
		if partial, _ := admin.SplitPartial(err); hubs != 2 || partial == nil || !slices.Equal(partial.Absent, []string{"hub1:7400"}) {
			t.Fatalf("got %d, %v", hubs, err)
		}
	})
}

func TestAChangeThatStandsIsNotCalledAFailure(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Check(os.MkdirAll(filepath.Join(o.Home, "hubs"+disk.TempSuffix, "in the way"), 0o700))
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, []string{"hub2:7400"}))
		o.Check(o.Admin.Close())
		o.Admin = o.Keep(admin.Open(o.Config(o.Home)))
		if announce(t, o); len(o.Admin.Hubs().Hubs) != 2 {
			t.Fatalf("the hubs are %q", addrs(o.Admin.Hubs()))
		}
	})
}
