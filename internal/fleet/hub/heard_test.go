package hub_test

import (
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/org"
	"lockbox/test/hubtest"
)

func TestADeviceEvictedWhileItsHubWaitsForTheDiskIsKnownToHaveHeard(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		gate := gateDisk(o, o.Hubs[0])
		d := o.Circle("ann", "desk", "laptop", "tablet")
		d[2].Stop()
		o.Pass(time.Minute)

		gate <- struct{}{}
		o.Check(d[0].Evict(d[2])) // The hub is busy with this message of the desk's...
		o.Pass(0)
		d[1].Stop()
		draft := must.Get(d[1].Log().Evict(d[0].ID, d[1].ID, org.KeyOf(d[1].Owner)))
		draft.Time = time.Now().Unix()
		o.Check(d[1].Sign(draft, d[1].Key, d[1].Owner))
		o.Start(d[1]) // ...when it evicts the desk.
		<-gate
		o.Pass(time.Second)

		if d[0].Log().Live(d[0].ID) || d[0].Connected() {
			t.Fatal("the desk has not heard, or is still connected")
		}
		for _, e := range must.Get(o.Admin.Evictor.Evictions(t.Context(), "ann")) {
			if slices.Contains(e.NeverHeard, "desk") {
				t.Errorf("of the %s's eviction: %s", e.Device, e.Shortfall())
			}
		}
	})
}
