package hub_test

import (
	"bytes"
	"testing"
	"time"

	"lockbox/internal/rules/org"
	"lockbox/test/hubtest"
)

// A device keeps only the last advice, so one that has waited for the keepers must not bring the policy from before.
func TestAdviceThatWaitsForTheKeepersHasThePolicyOfItsEnd(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		o.Check(o.Admin.Locking.SetPolicy(t.Context(), org.UnlockHub))
		d := o.Circle("ann", "laptop")[0]
		o.Pass(5 * time.Second)
		hubs, old := o.Ranked(d), d.Advice.Load()

		o.Cut(hubs[0].Host, hubs[1].Host)
		d.Guarded.Store(true)
		d.Changed()
		o.Pass(100 * time.Millisecond)
		o.Check(o.Admin.Locking.SetPolicy(t.Context(), org.UnlockLocal))
		if d.Advice.Load() != old {
			t.Fatal("the advice has not waited")
		}
		for range 500 {
			o.Pass(10 * time.Millisecond)
			if m := d.Advice.Load(); m != old && bytes.Equal(m.Notice, old.Notice) {
				t.Fatal("the device is told the earlier policy")
			}
		}
		if d.Advice.Load() == old {
			t.Error("the device is told nothing")
		}
	})
}
