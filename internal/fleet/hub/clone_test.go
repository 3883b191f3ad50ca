package hub_test

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/test/hubtest"
)

func TestTwoMachinesWithOneKeyAreTold(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "a")[0]
		for range 5 {
			d.Redial()
			o.Pass(time.Second)
		}
		if d.Cloned() {
			t.Fatal("its own new connections count as a clone's")
		}
		clone := must.Get(d.Admit("clone"))
		clone.Key, clone.ID = d.Key, d.ID
		o.Start(clone)
		if o.Pass(10 * time.Second); !d.Cloned() || !clone.Cloned() {
			t.Fatalf("told: %v and %v", d.Cloned(), clone.Cloned())
		}
		clone.Stop()
		if o.Pass(2 * time.Minute); d.Cloned() || !d.Connected() {
			t.Fatal("it has not recovered")
		}
	})
}
