package admin_test

import (
	"testing"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
)

func TestTheOldestReleasesAreTooOldToSync(t *testing.T) {
	for _, c := range []struct {
		version string
		contact time.Time
		tooOld  bool
	}{
		{"", time.Now(), true},
		{org.EarlyVersion("(devel)"), time.Now(), true},
		{org.EarlyVersion("0.1.1"), time.Now(), true},
		{"", time.Time{}, false},
		{"(devel)", time.Now(), false},
		{"0.3.1", time.Now(), false},
	} {
		if d := (admin.Device{State: "member", Version: c.version, LastContact: c.contact}); d.Below(org.Bounds{}) != c.tooOld {
			t.Errorf("%+v is judged wrongly", c)
		}
	}
}
