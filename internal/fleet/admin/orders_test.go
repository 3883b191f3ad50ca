package admin_test

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/test/hubtest"
)

// The device of these tests does not leave when it is told to, as one of 0.2 does not.
func TestOneOffboardingClosesACircleThatTheHubsHadLost(t *testing.T) {
	eachLoss(t, func(t *testing.T, o *hubtest.Org, prepare func() func()) {
		file, lose := enrol(t, o, "ann", time.Hour), prepare()
		desk := found(o, "desk", file)
		tablet := o.Join(desk, "tablet")
		found(o, "laptop", file)
		desk.Stop()
		tablet.Stop()
		lose()
		o.Pass(time.Minute)
		if l, err := offboard(t, o, "ann"); err != nil || len(l.Evictions) != 1 {
			t.Fatalf("got %+v, %v", l, err)
		}
		rehired := found(o, "rehired", enrol(t, o, "ann", time.Hour))
		o.Start(desk)
		if wantRefused(t, desk, "offboarded"); !desk.Offboarded.Load() {
			t.Error("the desk is not shown the order")
		}
		o.Admin.Connect()
		o.Pass(10 * time.Second)
		o.Start(tablet)
		if desk.Log().Live(desk.ID) || tablet.Log().Live(tablet.ID) {
			t.Error("one of them has not heard of its eviction")
		}
		o.Pass(5 * time.Minute)
		if wantConnected(t, rehired); rehired.Offboarded.Load() {
			t.Error("the order closes a later enrolment's circle")
		}
		if all := must.Get(o.Admin.Evictor.Evictions(t.Context(), "ann")); len(all) != 3 {
			t.Errorf("there are %d evictions", len(all))
		}
	})
}

func TestOffboardingDoesNotAskHowOldTheHubsDisksAre(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		file := enrol(t, o, "ann", time.Hour)
		o.Pass(5 * time.Second)
		blackout(t, o) // or their first start
		desk := found(o, "desk", file)
		if _, err := offboard(t, o, "ann"); err != nil || desk.Log().Live(desk.ID) || desk.Offboarded.Load() {
			t.Fatalf("it is not simply evicted: %v", err)
		}
	})
}

// Hubs may lack the notice of a later enrolment. They bar its circle until they have it, but nothing is final.
func TestAnOrderSparesAnEnrolmentThatItMayNotCover(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "desk")
		must.Get(offboard(t, o, "ann"))
		o.Admin.Connect()
		back := found(o, "back", o.Unlisted("ann"))
		if o.Pass(5 * time.Minute); back.Offboarded.Load() || !back.Log().Live(back.ID) {
			t.Error("its circle is closed")
		}
	})
}

func TestNobodyIsSaidNeverToHaveStartedAfterALoss(t *testing.T) {
	eachLoss(t, func(t *testing.T, o *hubtest.Org, prepare func() func()) {
		file, lose := enrol(t, o, "ann", time.Hour), prepare()
		found(o, "desk", file).Stop()
		lose()
		enrol(t, o, "bob", time.Hour)
		if list := must.Get(o.Admin.Staff.Enrolments(t.Context(), "")); !list[0].Unknown || list[1].Unknown {
			t.Errorf("the enrolments are %+v", list)
		}
	})
}
