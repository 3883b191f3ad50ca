package hub_test

import (
	"os"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/admin"
	"lockbox/test/hubtest"
)

// wantLastContact checks that Ann's only device is offline, and was last heard from shortly before some time.
func wantLastContact(t *testing.T, o *hubtest.Org, end time.Time, within time.Duration) {
	t.Helper()
	devices, err := o.Admin.Fleet.Devices(t.Context(), "ann")
	_, err = admin.SplitPartial(err)
	o.Check(err)
	if d := devices[0]; d.Online || d.LastContact.After(end) || end.Sub(d.LastContact) > within {
		t.Fatalf("it was connected until %v, and is listed as %+v", end, d)
	}
}

func TestALastContactOutlivesTheHubThatHadTheDevice(t *testing.T) {
	hubtest.Run(t, 3, func(t *testing.T, o *hubtest.Org) {
		d := o.Circle("ann", "laptop")[0]
		o.Pass(20 * time.Minute)
		end := time.Now()
		o.Freeze(o.Ranked(d)[0].Host)
		d.Stop()
		o.Pass(time.Minute)
		wantLastContact(t, o, end, 20*time.Second)
	})
}

func TestALastContactOutlivesACrashOfTheOnlyHub(t *testing.T) {
	hubtest.Run(t, 1, func(t *testing.T, o *hubtest.Org) {
		d, h, crashed := o.Circle("ann", "laptop")[0], o.Hubs[0], t.TempDir()
		o.Pass(20*time.Minute + 30*time.Second)
		end := time.Now()
		o.Check(os.CopyFS(crashed, os.DirFS(string(h.Disk.(disk.Dir)))))
		d.Stop()
		h.Stop()
		h.Disk = disk.Dir(crashed)
		h.Start()
		o.Pass(time.Minute)
		wantLastContact(t, o, end, 70*time.Second)
	})
}
