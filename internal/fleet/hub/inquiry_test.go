package hub_test

import (
	"testing"
	"time"

	"lockbox/internal/shell/hub/wire"
	"lockbox/test/hubtest"
)

func TestAnUnsureHubDeniesNoDeviceThatItDoesNotKnow(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "laptop")[0]
		o.Pass(time.Second)
		d.Stop()
		d.LoseLog()
		hubs := o.Ranked(d)
		o.Cut(hubs[0].Host, hubs[1].Host, hubs[2].Host)
		empty(o, hubs[0])
		o.Pass(time.Minute)
		d.Start(t.Context(), o.Host(d.Name))
		if o.Pass(10 * time.Second); d.Log().Len() == 0 || wire.Refused(d.Status().Err, wire.Denied) {
			t.Fatalf("the device has no log, and %+v", d.Status())
		}
	})
}

func TestALateAnswerIsMerged(t *testing.T) {
	hubtest.Run(t, 4, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "laptop")[0]
		o.Pass(time.Second)
		d.Stop()
		d.LoseLog()
		hubs := o.Ranked(d)
		for _, keeper := range hubs[:3] {
			o.Cut(d.Name, keeper.Host)
			o.Distance(hubs[3].Host, keeper.Host, 2500*time.Millisecond)
		}
		d.Start(t.Context(), o.Host(d.Name))
		if o.Pass(time.Minute); d.Log().Len() == 0 {
			t.Fatalf("the device has no log, and %+v", d.Status())
		}
	})
}
