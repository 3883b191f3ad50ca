package hub_test

import (
	"testing"
	"time"

	"lockbox/test/hubtest"
)

func TestEmptiedHubsDoNotVouchForEachOther(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "a")[0].Stop()
		o.Circle("bob", "b") // He brings back his own log, so the homes do not stay empty.
		for _, h := range o.Hubs {
			h.Stop()
		}
		o.Hubs[0].Empty()
		o.Hubs[1].Empty()
		for range 2 {
			restart(o, o.Hubs[:2]...)
			o.Pass(10 * time.Second)
			if devices, err := o.Admin.Fleet.Devices(t.Context(), ""); err == nil {
				t.Fatalf("they listed the fleet as %v", devices)
			}
		}
		o.Hubs[2].Start()
		o.Pass(5 * time.Second)
		o.Hubs[2].Stop()
		if devices, err := o.Admin.Fleet.Devices(t.Context(), ""); len(devices) != 2 {
			t.Errorf("once they have been filled, the fleet is %v, %v", devices, err)
		}
	})
}

func TestAnEmptiedHubDoesNotVouchForOneThatWasAway(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "a")[0].Stop()
		o.Hubs[0].Stop()
		o.Circle("bob", "b")[0].Stop()
		o.Hubs[1].Stop()
		o.Hubs[2].Stop()
		o.Hubs[1].Empty()
		restart(o, o.Hubs[:2]...)
		o.Pass(10 * time.Second)
		if devices, err := o.Admin.Fleet.Devices(t.Context(), ""); err == nil {
			t.Fatalf("they listed the fleet as %v", devices)
		}
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), []string{"hub3:7400"}, nil))
		o.Pass(time.Second)
		if devices, err := o.Admin.Fleet.Devices(t.Context(), ""); len(devices) != 1 {
			t.Errorf("with the absent hub given up, the fleet is %v, %v", devices, err)
		}
	})
}

func TestHubsRestartInTurnWhileOneIsDown(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "a")[0].Stop()
		o.Hubs[2].Stop()
		for _, h := range o.Hubs[:2] {
			h.Stop()
			h.Empty()
			restart(o, h)
		}
		if devices, err := o.Admin.Fleet.Devices(t.Context(), ""); len(devices) != 1 {
			t.Errorf("the fleet is %v, %v", devices, err)
		}
	})
}

func TestTheLastRunningHubStaysUntilAnotherHasItsLogs(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		o.Circle("ann", "a")[0].Stop()
		old, fresh := []string{"hub1:7400"}, []string{"hub2:7400"}
		if o.Admin.Operator.ChangeHubs(t.Context(), old, fresh) == nil {
			t.Fatal("the only hub was replaced by an empty one")
		}
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), nil, fresh))
		if o.Admin.Operator.ChangeHubs(t.Context(), old, nil) == nil {
			t.Fatal("the only hub was removed before the new one had started")
		}
		o.Cut("hub1", "hub2")
		o.AddHub("hub2:7400")
		o.Pass(40 * time.Second)
		if o.Admin.Operator.ChangeHubs(t.Context(), old, nil) == nil {
			t.Fatal("the only hub was removed before the new one had reached it")
		}
		restart(o, o.Hubs[0])
		o.Pass(40 * time.Second)
		if o.Admin.Operator.ChangeHubs(t.Context(), old, nil) == nil {
			t.Fatal("the only hub was removed once it had restarted")
		}
		o.Heal()
		o.Pass(10 * time.Second)
		o.Check(o.Admin.Operator.ChangeHubs(t.Context(), old, nil))
		o.Hubs[0].Stop()
		if devices, err := o.Admin.Fleet.Devices(t.Context(), ""); len(devices) != 1 {
			t.Errorf("the fleet is %v, %v", devices, err)
		}
	})
}
