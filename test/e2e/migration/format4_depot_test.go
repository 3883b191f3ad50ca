package migration

import (
	"errors"
	"os"
	"testing"

	"lockbox/internal/fleet/admin"
	"lockbox/test/proctest"
)

func restartAs(program string, hubs ...*proctest.Node) {
	for _, hub := range hubs {
		hub.Stop()
		hub.Program = program
		hub.Up()
	}
}

// Marked parcels, and copies that name their holders, pass between keepers of both releases, and outlast a hub's change of release either way.
func TestMarkedParcelsPassThroughHubsOf031(t *testing.T) {
	release := os.Getenv("LOCKBOX_031")
	if release == "" {
		t.Skip("only with a release in LOCKBOX_031")
	}
	for name, old := range map[string][]int{"one old": {0}, "two old": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := proctest.New(t)
			org := w.Org(3)
			for _, i := range old {
				restartAs(release, org.Hubs[i])
			}
			devices := org.Circle("ana", "laptop", "desktop", "home")
			laptop, desktop, home := devices[0], devices[1], devices[2]
			org.Admin.Run("admin", "quota", "ana", "20GB")
			w.Settle(devices...)
			home.Sleep()
			home.Stop()
			want := map[string]string{"synced": proctest.Random(3 << 20), "small": "1", "large": proctest.Random(3 << 20)}
			laptop.Put("synced", want["synced"])
			desktop.Stop()
			laptop.Deposit("small", want["small"])
			laptop.Deposit("large", want["large"])
			laptop.Sleep()
			laptop.Stop()
			var listed []admin.Device
			if org.Admin.JSON(&listed, "admin", "devices"); len(listed) != 3 {
				t.Fatalf("the admin lists %+v", listed)
			}
			for _, hub := range org.Hubs {
				restartAs(map[string]string{release: w.Binary, w.Binary: release}[hub.Program], hub)
			}
			home.Program = release
			for _, n := range []*proctest.Node{home, desktop} {
				n.Up()
				w.Eventually(n.Name+" has every file", func() error {
					if s := n.Status(); s.Files != len(want) || s.Absent+s.Incoming > 0 {
						return errors.New(s.Verdict)
					}
					return nil
				})
				for path, content := range want {
					if n.Cat(path) != content {
						t.Errorf("%s has another %s", n.Name, path)
					}
				}
				n.Stop()
			}
		})
	}
}
