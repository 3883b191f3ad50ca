package locking

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestTheLongestAllowanceBindsNewOnesAndCutsOldOnes(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	o.laptop.Run("unlock", "--offline-for", "60d")
	o.laptop.Run("lock")
	o.Admin.Run("admin", "policy", "--max-offline", "3d")
	o.stop(o.Hubs[0])

	refuses(t, o.desktop, "limits an offline allowance to 3 days", "unlock", "--offline-for", "4d")
	if until := o.desktop.Status().OfflineUntil; !until.IsZero() {
		t.Errorf("a refused allowance lasts until %v", until)
	}
	o.desktop.Run("unlock", "--offline-for", "3d")

	o.laptop.Run("unlock")
	awaitAcrossLock(o.World, o.laptop, "has cut its allowance", func(s api.Status) bool {
		left := time.Until(s.OfflineUntil)
		return left > 71*time.Hour && left <= 72*time.Hour
	})
	refuses(t, o.laptop, "limits an offline allowance", "unlock", "--offline-for", "30d")

	o.Hubs[0].Up()
	o.Eventually("the policy is at every hub", func() error {
		_, err := o.Admin.Output(nil, "admin", "policy", "--max-offline", "0")
		return err
	})
	for _, n := range []*node{o.laptop, o.desktop} {
		awaitAcrossLock(o.World, n, "has no allowance", func(s api.Status) bool { return s.OfflineUntil.IsZero() })
	}
	o.awaitSeal(admin.Sealed)
	o.Admin.Run("admin", "audit", "--out", o.Path("audit.csv"))
	o.Admin.Run("admin", "check-audit", o.Path("audit.csv"))
	if report := string(o.ReadFile("audit.csv")); !strings.Contains(report, "gives no offline allowances") {
		t.Errorf("the audit lacks the policy:\n%s", report)
	}
}

func TestASleeperHearsOfTheLongestAllowanceAcrossARotation(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	o.laptop.Run("unlock", "--offline-for", "60d")
	o.stop(o.laptop)
	o.Admin.Run("admin", "policy", "--max-offline", "36h")
	o.rotate(0)
	o.start(o.laptop)
	awaitAcrossLock(o.World, o.laptop, "has cut its allowance", func(s api.Status) bool {
		left := time.Until(s.OfflineUntil)
		return left > 35*time.Hour && left <= 36*time.Hour
	})
}

func TestAnOutdatedDeviceUnlocksOnceItIsUpgraded(t *testing.T) {
	released := lastRelease(t)
	w := proctest.New(t)
	org, current := w.Org(3), w.Binary
	org.Admin.Run("admin", "policy", "--unlock", "hub")
	w.Binary = released
	devices := org.Circle("ana", "laptop", "desktop")
	laptop := devices[0]
	laptop.Put("notes", "kept")

	for version, say := range map[string]string{"99.0.0": "upgrade it first", "0.2.1": "0.3.0 or later", "latest": "is not a version"} {
		refuses(t, org.Admin, say, "admin", "policy", "--min-version", version)
	}
	org.Admin.Run("admin", "policy", "--min-version", "0.3.0")
	if listed := org.Admin.Run("admin", "devices", "--outdated"); strings.Count(listed, "ana") != 2 {
		t.Errorf("the outdated devices are listed as:\n%s", listed)
	}
	org.Admin.Run("admin", "enrol", "bo", "--out", w.Path("bo.enrolment"))
	refuses(t, w.Node("bo"), "requires Lockbox 0.3.0 or later", "init", "--name", "bo", "--enrol", w.Path("bo.enrolment"))

	org.Admin.Run("admin", "evict", "ana", "desktop", "--yes")
	laptop.Await("hears of the eviction", func(s api.Status) bool { return len(s.Members) == 1 })

	laptop.Run("lock")
	refuses(t, laptop, "requires Lockbox 0.3.0 or later", "unlock")
	laptop.Stop()
	laptop.Program = current
	laptop.Up()
	if got := laptop.Cat("notes"); got != "kept" {
		t.Errorf("the upgraded device reads %q", got)
	}
	w.Eventually("none is outdated", func() error {
		if listed := org.Admin.Run("admin", "devices", "--outdated"); strings.Contains(listed, "ana") {
			return errors.New(listed)
		}
		return nil
	})
}

// awaitListedAllowance waits until admins see about so much left of the laptop's allowance.
func (o *office) awaitListedAllowance(want time.Duration) {
	o.t.Helper()
	o.Eventually("the allowance is listed as "+want.String(), func() error {
		var devices []admin.Device
		o.Admin.JSON(&devices, "admin", "devices", "--unsealed")
		if len(devices) != 1 || (time.Until(devices[0].OfflineUntil)-want).Abs() > time.Hour {
			return fmt.Errorf("the unsealed devices are %+v", devices)
		}
		return nil
	})
}

func TestAdminsSeeThatAnAllowanceIsCut(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	o.laptop.Run("unlock", "--offline-for", "60d")
	o.Admin.Run("admin", "policy", "--max-offline", "48h")
	o.awaitListedAllowance(48 * time.Hour)
}

func TestAHubThatIsBehindCutsNoAllowance(t *testing.T) {
	t.Parallel()
	o := newOffice(t, 3)
	o.Admin.Run("admin", "policy", "--max-offline", "0")
	o.stop(o.Hubs[0], o.desktop)
	refuses(t, o.Admin, "partial", "admin", "policy", "--max-offline", "30d")
	o.laptop.Run("unlock", "--offline-for", "30d")
	o.stop(o.laptop, o.Hubs[1], o.Hubs[2])
	o.start(o.Hubs[0], o.laptop)
	o.Eventually("the laptop has that hub's word", func() error {
		if o.laptop.Status().OfflineUntil.IsZero() {
			t.Fatal("the allowance is gone")
		} else if log := string(o.ReadFile("laptop.log")); !strings.Contains(log, "confirm the longest offline allowance") {
			return errors.New(log)
		}
		return nil
	})
	o.laptop.Run("lock")
	o.unlocks(o.laptop)
}

func TestTheFleetPolicyWaitsForOldHubsAndLetsAnOldDeviceEndItsAllowance(t *testing.T) {
	released := lastRelease(t)
	w := proctest.New(t)
	current := w.Binary
	w.Binary = released
	o := &office{World: w, Org: w.Org(1), t: t}
	o.hire()
	o.policy("hub", o.laptop, o.desktop)
	o.awaitSeal(admin.Sealed)
	o.laptop.Run("unlock", "--offline-for", "60d")

	o.Admin.Program = current
	refuses(t, o.Admin, "upgrade the hubs first", "admin", "policy", "--max-offline", "1d", "--unlock", "local")
	o.Hubs[0].Stop()
	o.Hubs[0].Program = current
	o.Hubs[0].Up()
	if said := o.Admin.Run("admin", "policy", "--max-offline", "1d", "--min-version", "0.3.0"); !strings.Contains(said, "policy is hub") {
		t.Fatalf("a refused command has changed the policy: %s", said)
	}
	refuses(t, o.Admin, "needs a version", "admin", "policy", "--min-version", "")

	o.laptop.Run("unlock", "--offline-for", "72h")
	o.awaitListedAllowance(72 * time.Hour)
	refuses(t, o.laptop, "your organisation", "unlock", "--offline-for", "50d")
	o.laptop.Run("unlock", "--offline-for", "0")
	o.awaitSeal(admin.Sealed)
}
