package admin_test

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

func TestStatusCopiesAFinishedEvictionAndNoBookmarkOutlastsADisk(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "desk", "lost")
		o.Check(d[0].Evict(d[1]))
		o.Pass(time.Second)
		d[0].Stop()
		d[1].Stop()
		o.Check(o.Admin.Close())
		for range 3 {
			for range 2 { // The second leaves a bookmark after the copy.
				a := o.Keep(admin.Open(o.Config(o.Home)))
				if v := must.Get(a.Fleet.Overview(t.Context())); v.Circles != 1 || v.Devices != 1 {
					t.Fatalf("got %+v", v)
				}
				o.Check(a.Close())
			}
			o.Hubs[0].Stop()
			o.Hubs[0].Empty()
			o.Hubs[0].Start()
			o.Pass(5 * time.Second)
		}
	})
}
