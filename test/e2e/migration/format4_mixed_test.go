package migration

import (
	"errors"
	"os"
	"strings"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// mixedCircle has today's hub, and three devices of the release in an environment variable.
func mixedCircle(t *testing.T, variable string) (w *proctest.World, org *proctest.Org, devices []*proctest.Node) {
	release := os.Getenv(variable)
	if release == "" {
		t.Skip("only with a release in " + variable)
	}
	t.Parallel()
	w = proctest.New(t)
	org = w.Org(1)
	current := w.Binary
	w.Binary = release
	devices = org.Circle("ana", "new", "old", "lost")
	w.Binary = current
	return w, org, devices
}

func upgrade(w *proctest.World, n *proctest.Node) {
	n.Stop()
	n.Program = w.Binary
	n.Up()
}

func namesOld(s api.Status) bool {
	return strings.Contains(strings.Join(s.Problems, ""), "old runs an older Lockbox")
}

func TestOnlyLogsPassTo030UntilItIsUpgraded(t *testing.T) {
	w, org, all := mixedCircle(t, "LOCKBOX_030")
	upgraded, old := all[0], all[1]
	w.Eventually("the admin is told", func() error {
		var listed []admin.Device
		org.Admin.JSON(&listed, "admin", "devices", "--outdated")
		if table := org.Admin.Run("admin", "devices"); len(listed) != 3 || strings.Count(table, "too old to sync") != 3 {
			return errors.New(table)
		}
		return nil
	})
	stop(upgraded, all[2])
	old.Save("from-old", "1")
	if r := old.Try(strings.NewReader("3"), "put", "-", "refused", "--wait", "deposited", "--timeout", "2s"); r.Status == 0 {
		t.Errorf("the depot has served release 0.3.0: %+v", r)
	}

	upgraded.Program = w.Binary
	upgraded.Up()
	upgraded.Await("says which to upgrade", namesOld)
	upgraded.Deposit("from-new", "2")
	org.Admin.Run("admin", "evict", "ana", "lost", "--yes", "--wait")
	old.Await("has heard", func(s api.Status) bool { return len(s.Members) == 2 })
	w.Eventually("the old device says so too", func() error {
		if log := old.Log(); !strings.Contains(log, "upgrade this device") {
			return errors.New(log)
		}
		return nil
	})
	if len(list(old)) != 2 || len(list(upgraded)) != 1 {
		t.Errorf("files have passed: the old device has %v, and the new %v", contents(old), contents(upgraded))
	}

	upgrade(w, old)
	w.Settle(upgraded, old)
	for _, n := range all[:2] {
		wantSame(t, n.Name, contents(n), map[string]string{"from-old": "1", "from-new": "2", "refused": "3"})
	}
	upgraded.Await("no longer names it", func(s api.Status) bool { return !namesOld(s) })
}

func TestFilesPassTo031DirectlyAndByTheDepot(t *testing.T) {
	w, _, all := mixedCircle(t, "LOCKBOX_031")
	upgraded, old := all[0], all[1]
	all[2].Stop()
	upgrade(w, upgraded)
	upgraded.Put("a", "1")
	old.Put("b", "2")

	old.Stop()
	upgraded.Deposit("c", "3")
	upgraded.Stop()
	old.Up()
	old.Deposit("d", "4")
	want := map[string]string{"a": "1", "b": "2", "c": "3", "d": "4"}
	for _, n := range []*proctest.Node{old, upgraded} {
		w.Eventually(n.Name+" has all four", func() error {
			if len(list(n)) != len(want) {
				return errors.New("some have yet to come")
			}
			return nil
		})
		wantSame(t, n.Name, contents(n), want)
		if n == old {
			old.Stop()
			upgraded.Up()
		}
	}
}
