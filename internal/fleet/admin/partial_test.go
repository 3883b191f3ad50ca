package admin_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

// divide leaves hub3 with an evicted laptop, while the other two learn of a
// replacement with its name, and of another user.
func divide(o *hubtest.Org) (replacement *hubtest.Device) {
	d := o.Circle("ann", "desk", "laptop")
	o.Evict("ann", "laptop")
	d[1].Stop()
	o.Cut("hub3", "hub1", "hub2", "desk", "laptop", "pc")
	o.Pass(20 * time.Second)
	replacement = o.Join(d[0], "laptop")
	o.Circle("bob", "pc")
	o.Pass(20 * time.Second)
	return replacement
}

func TestAnswersFromSomeHubsSaySo(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		divide(o)
		o.Cut("admin", "hub1", "hub2")
		ctx, errs := t.Context(), map[string]error{}
		_, errs["fleet"] = o.Admin.Fleet.Devices(ctx, "")
		_, errs["devices"] = o.Admin.Fleet.Devices(ctx, "ann")
		_, errs["unknown user"] = o.Admin.Fleet.Devices(ctx, "bob")
		_, errs["unknown device"] = o.Admin.Evictor.Evict(ctx, "ann", "tablet")
		_, errs["search"] = o.Admin.Fleet.Search(ctx, "bob", 5)
		_, errs["evictions"] = o.Admin.Evictor.Evictions(ctx, "")
		overview, err := o.Admin.Fleet.Overview(ctx)
		o.Check(err)
		plan, err := o.Admin.Evictor.PlanEvictions(ctx, strings.NewReader("user,device\nann,laptop\n"))
		o.Check(err)
		var report *admin.Report
		report, errs["audit"] = o.Admin.Fleet.Audit(ctx)
		errs["status"], errs["plan"] = overview.Partial.Err(), plan.Partial.Err()
		absent := []string{"hub1:7400", "hub2:7400"}
		for what, err := range errs {
			if p, ok := errors.AsType[*admin.Partial](err); !ok || !slices.Equal(p.Absent, absent) || errors.Is(err, admin.ErrNoUser) {
				t.Errorf("%s: %v", what, err)
			}
		}
		if v, err := report.Check(o.Admin.Hubs().Root); err != nil || !slices.Equal(v.Absent, absent) {
			t.Errorf("the report's check gives %+v, %v", v, err)
		}
		o.Check(o.Admin.Evictor.EvictAll(ctx, plan))
		if e := o.Evict("ann", "laptop"); !e.Doubtful || !plan.Outcomes[0].Eviction.Doubtful {
			t.Errorf("evicting by a name that has been reused gives %+v", e)
		}
	})
}

func TestHubsThatDifferAreMergedByUnion(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		divide(o)
		o.Cut("c1", "hub1", "hub2")
		o.Circle("cat", "c1")
		o.Pass(20 * time.Second)
		if devices, err := o.Admin.Fleet.Devices(t.Context(), ""); err != nil || len(devices) != 5 {
			t.Errorf("the fleet is %+v, %v", devices, err)
		}
		if users, err := o.Admin.Fleet.Search(t.Context(), "", 5); err != nil || !slices.Equal(users, []admin.User{{"ann", 2}, {"bob", 1}, {"cat", 1}}) {
			t.Errorf("the users are %+v, %v", users, err)
		}
		if v, err := o.Admin.Fleet.Overview(t.Context()); err != nil || v.Partial != nil || v.Users != 3 || v.Devices != 4 || v.Online != 4 {
			t.Errorf("the status is %+v, %v", v, err)
		}
	})
}

func TestAHubThatIsBackIsNotAbsent(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "desk")
		for range 8 { // At some of these moments the admin is between two redials.
			o.Hubs[0].Stop()
			if _, err := o.Admin.Fleet.Devices(t.Context(), ""); !admin.IsPartial(err) {
				t.Fatal(err)
			}
			o.Pass(10 * time.Second)
			o.Hubs[0].Start()
			o.Pass(300 * time.Millisecond)
			_, err := o.Admin.Fleet.Devices(t.Context(), "")
			o.Check(err)
		}
	})
}
