package locking

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/storage/identity"
	"lockbox/test/proctest"
)

func TestAdminsAndHubsOf021AreToldToUpgrade(t *testing.T) {
	released := lastRelease(t)
	w := proctest.New(t)
	current := w.Binary
	w.Binary = released
	org := w.Org(1)
	org.Circle("ana", "laptop", "desktop")

	org.Admin.Program = current
	refuses(t, org.Admin, "upgrade the hubs first", "admin", "devices")

	hub := org.Hubs[0]
	hub.Stop()
	hub.Program, org.Admin.Program = current, released
	hub.Up()
	refuses(t, org.Admin, "upgrade this one", "admin", "evict", "ana", "laptop", "--yes")

	org.Admin.Program = current
	org.Admin.Run("admin", "evict", "ana", "laptop", "--yes", "--wait")
}

func TestUnderThePolicyNoDeviceEntersAtAnOldHub(t *testing.T) {
	released := lastRelease(t)
	w := proctest.New(t)
	current := w.Binary
	w.Binary = released
	o := &office{World: w, Org: w.Org(1), t: t}
	o.hire()
	o.policy("hub", o.laptop, o.desktop)
	o.awaitSeal(admin.Sealed)
	o.Admin.Run("admin", "enrol", "other", "--out", w.Path("other.enrolment"))
	o.desktop.Stop()
	w.Binary, o.desktop.Program = current, current
	o.desktop.Up()

	founder, guest := w.Node("founder"), w.Node("guest")
	refuses(t, founder, "needs hubs of Lockbox 0.3.0", "init", "--name", "n", "--enrol", w.Path("other.enrolment"))
	refuses(t, guest, "needs hubs of Lockbox 0.3.0", "join", o.desktop.Invite(), "--name", "n")
	for _, n := range []*node{founder, guest} {
		for _, file := range []string{identity.KeysFile, identity.JoiningFile} {
			if _, err := os.Stat(filepath.Join(n.Home, file)); !errors.Is(err, os.ErrNotExist) {
				t.Errorf("%s has written %s: %v", n.Name, file, err)
			}
		}
	}
	var listed []admin.Device
	if o.Admin.JSON(&listed, "admin", "devices"); len(listed) != 2 || len(o.desktop.Status().Members) != 2 {
		t.Errorf("the hub lists %+v", listed)
	}
}
