package admin_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

// afterABlackout runs a test on a circle of which only the desk has reached the hubs since they lost their disks.
func afterABlackout(t *testing.T, test func(t *testing.T, o *hubtest.Org, desk *hubtest.Device), silent ...string) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", append([]string{"desk"}, silent...)...)
		for _, lost := range d[1:] {
			lost.Stop()
		}
		o.Pass(5 * time.Second)
		blackout(t, o)
		o.Pass(time.Minute)
		test(t, o, d[0])
	})
}

func evictAtOnce(t *testing.T, o *hubtest.Org, names ...string) []error {
	errs := make([]error, len(names))
	var calls sync.WaitGroup
	for i, name := range names {
		calls.Go(func() { _, errs[i] = o.Admin.Evictor.Evict(t.Context(), "ann", name) })
	}
	calls.Wait()
	return errs
}

func wantMembers(t *testing.T, o *hubtest.Org, d *hubtest.Device, want int) {
	t.Helper()
	if o.Pass(time.Second); len(d.Log().Members()) != want {
		t.Fatalf("the members are %v", d.Log().Members())
	}
}

func planOf(t *testing.T, o *hubtest.Org, names ...string) *admin.Plan {
	return must.Get(o.Admin.Evictor.PlanEvictions(t.Context(), strings.NewReader("user,device\nann,"+strings.Join(names, "\nann,"))))
}

func TestDevicesThatAreLostTogetherInABlackoutAreEvictedTogether(t *testing.T) {
	t.Run("at once", func(t *testing.T) {
		afterABlackout(t, func(t *testing.T, o *hubtest.Org, desk *hubtest.Device) {
			o.Check(errors.Join(evictAtOnce(t, o, "laptop", "tablet")...))
			wantMembers(t, o, desk, 1)
		}, "laptop", "tablet")
	})
	t.Run("from a list", func(t *testing.T) {
		afterABlackout(t, func(t *testing.T, o *hubtest.Org, desk *hubtest.Device) {
			plan := planOf(t, o, "laptop", "tablet")
			o.Check(errors.Join(o.Admin.Evictor.RecheckAll(t.Context(), plan), o.Admin.Evictor.EvictAll(t.Context(), plan)))
			wantResults(t, plan.Outcomes, "done done")
			wantMembers(t, o, desk, 1)
		}, "laptop", "tablet")
	})
}

func TestNoNameIsTakenWhileASilentMemberStays(t *testing.T) {
	afterABlackout(t, func(t *testing.T, o *hubtest.Org, desk *hubtest.Device) {
		for _, err := range evictAtOnce(t, o, "laptop", "tablet", "laptop") {
			wantError(t, err, "phone")
		}
		wantResults(t, planOf(t, o, "laptop", "tablet", "no such phone").Outcomes, "bad bad bad")
		wantMembers(t, o, desk, 4)
	}, "laptop", "tablet", "phone")
}

func TestNeitherARefusedEvictionNorAPreviewSettlesAnothersName(t *testing.T) {
	afterABlackout(t, func(t *testing.T, o *hubtest.Org, desk *hubtest.Device) {
		wantError(t, evictAtOnce(t, o, "laptop")[0], "along with tablet")
		time.AfterFunc(time.Second, func() { _, _ = o.Admin.Evictor.Preview(t.Context(), "ann", "laptop") })
		wantError(t, evictAtOnce(t, o, "tablet")[0], "along with laptop")
		wantMembers(t, o, desk, 3)
	}, "laptop", "tablet")
}

func TestARowIsNotCarriedOutWithoutTheRowThatSettledItsName(t *testing.T) {
	afterABlackout(t, func(t *testing.T, o *hubtest.Org, desk *hubtest.Device) {
		plan := planOf(t, o, "laptop", "tablet")
		plan.Outcomes[1].Preview.Grave = nil // So its warnings are new at the second look.
		o.Check(errors.Join(o.Admin.Evictor.RecheckAll(t.Context(), plan), o.Admin.Evictor.EvictAll(t.Context(), plan)))
		wantResults(t, plan.Outcomes, "bad bad")
		wantMembers(t, o, desk, 3)
	}, "laptop", "tablet")
}
