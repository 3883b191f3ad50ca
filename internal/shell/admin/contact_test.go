package admin_test

import (
	"testing"
	"time"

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
