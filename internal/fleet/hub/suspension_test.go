package hub_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/unlock"
	"lockbox/test/hubtest"
)

func (g *guarded) expectSuspended(ctx context.Context) {
	g.t.Helper()
	_, _, err := g.hubs.Fetch(ctx, g.request)
	if refusal, ok := errors.AsType[*unlock.Refusal](err); !ok || !refusal.Suspended() || refusal.Removed {
		g.t.Fatalf("unlocking gives %v", err)
	}
}

func TestASuspensionWithholdsTheShareUntilAnyAdminEndsIt(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		ann, bob := guard(t, o, o.Circle("Ann", "laptop")...), guard(t, o, o.Circle("bob", "desktop")...)
		sam := colleague(t, o, "sam")
		for range 2 { // Neither home has heard of the other's last word.
			o.Check(o.Admin.Staff.Rule(t.Context(), admin.Ruling{User: "ANN", Suspend: true}))
			ann.expectSuspended(t.Context())
			bob.expectOpens(true)
			o.Check(sam.Staff.Rule(t.Context(), admin.Ruling{User: "ann"}))
			ann.expectOpens(true)
		}
	})
}

func TestASilentKeeperDoesNotHideASuspensionFromAHomeInAHurry(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		o.Check(o.Admin.Staff.Rule(t.Context(), admin.Ruling{User: "ann", Suspend: true}))
		o.Freeze(o.Ranked(g.Device)[2].Host)
		ctx, cancel := context.WithTimeout(t.Context(), 700*time.Millisecond)
		defer cancel()
		g.expectSuspended(ctx)
	})
}

func TestKeepersThatMissedASuspensionReleaseNothingAsTheyStart(t *testing.T) {
	hubtest.Run(t, 5, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "laptop")...)
		absent := o.Ranked(g.Device)[:2]
		for _, h := range absent {
			h.Stop()
			for _, other := range o.Ranked(g.Device)[2:] {
				o.Distance(h.Host, other.Host, 100*time.Millisecond)
			}
		}
		o.Check(o.Admin.Staff.Rule(t.Context(), admin.Ruling{User: "ann", Suspend: true}))
		o.Check(o.Admin.Close())
		for _, h := range absent {
			h.Start()
		}
		var tries sync.WaitGroup
		for range 100 {
			tries.Go(func() {
				if _, _, err := g.hubs.Fetch(t.Context(), g.request); err == nil {
					t.Error("the home has unlocked")
				}
			})
			o.Pass(20 * time.Millisecond)
		}
		tries.Wait()
		g.expectSuspended(t.Context())
	})
}

func TestASuspensionWithholdsAnEarlierReleaseWhileItLasts(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "desk", "laptop")...)
		o.Evict("ann", "laptop")
		g.expectOpens(false)
		must.Get(o.Admin.Locking.Release(t.Context(), "ann", "laptop"))
		o.Check(o.Admin.Staff.Rule(t.Context(), admin.Ruling{User: "ann", Suspend: true}))
		g.expectOpens(false)
		o.Check(o.Admin.Staff.Rule(t.Context(), admin.Ruling{User: "ann"}))
		g.expectOpens(true)
	})
}

func TestAReleaseThatFollowsASuspensionOpens(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		g := guard(t, o, o.Circle("ann", "desk", "laptop")...)
		o.Evict("ann", "laptop")
		o.Check(o.Admin.Staff.Rule(t.Context(), admin.Ruling{User: "ann", Suspend: true}))
		g.expectOpens(false)
		must.Get(o.Admin.Locking.Release(t.Context(), "ann", "laptop"))
		g.expectOpens(true)
	})
}
