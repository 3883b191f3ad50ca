package admin_test

import (
	"fmt"
	"testing"
	"time"

	"lockbox/internal/shell/hub/wire"
	"lockbox/test/hubtest"
)

// `admin locks` takes a contact as proof that the device was unlocked then.
func TestAHubsWaitForASilentDeviceIsNoContact(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		o.Circle("anna", "lost")
		o.Pass(time.Minute)
		cut := time.Now()
		o.Cut("lost")
		o.Pass(time.Minute)
		devices, err := o.Admin.Fleet.Devices(t.Context(), "anna")
		o.Check(err)
		if d := devices[0]; d.Online || d.LastContact.After(cut) || cut.Sub(d.LastContact) > 5*time.Second {
			t.Errorf("cut off at %v, it is listed as %+v", cut, d)
		}
	})
}

func TestEvictingADeviceThatHasJustGoneIsNoContact(t *testing.T) {
	hubtest.Run(t, 2, func(t *testing.T, o *hubtest.Org) {
		for i := range 16 { // Each goes at another point between two heartbeats.
			name := fmt.Sprint("lost", i)
			o.Circle(name, name)
			o.Pass(time.Minute + time.Duration(i)*wire.Heartbeat/16)
			cut := time.Now()
			o.Cut(name)
			o.Evict(name, name)
			o.Pass(time.Minute)
			devices, err := o.Admin.Fleet.Devices(t.Context(), name)
			o.Check(err)
			if d := devices[0]; d.LastContact.After(cut) {
				t.Errorf("cut off at %v, it was last in contact at %v", cut, d.LastContact)
			}
		}
	})
}
