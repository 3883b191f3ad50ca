package depot

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// Release 0.3.1 knows nothing of rooms, marks, drafts or merged parcels.
func TestAFullDepotCarriesWorkPastASpareBeside031(t *testing.T) {
	release := os.Getenv("LOCKBOX_031")
	if release == "" {
		t.Skip("only with a release in LOCKBOX_031")
	}
	for _, old := range []string{"hub", "desktop", "spare", "desktop spare"} {
		t.Run(old, func(t *testing.T) {
			t.Parallel()
			o := proctest.New(t).Org(1).WithoutStandbys()
			o.Admin.Run("admin", "policy", "--depot-size", "24MB")
			all := o.Circle("ada", "laptop", "desktop", "spare")
			laptop, desktop, spare := all[0], all[1], all[2]
			desktop.Stop()
			spare.Stop()
			for _, n := range all {
				if slices.Contains(strings.Fields(old), n.Name) {
					n.Program = release
				}
			}
			if hub := o.Hubs[0]; old == "hub" {
				hub.Kill()
				hub.Program = release
				hub.Up()
			}
			laptop.Await("is alone with the depot", alone)
			files := map[string]string{}
			save := func(name string, size int, level string) {
				files[name] = proctest.Random(size)
				says(t, laptop.Try(strings.NewReader(files[name]), "put", "-", name, "--wait="+level, patience), 0, "")
			}
			for i := range 40 {
				save(fmt.Sprint("note", i%10), 5000, "deposited")
			}
			save("deck", 1_600_000, "deposited")
			for range 3 {
				save("deck", 1_600_000, "saved")
			}
			for i := range 20 {
				save(fmt.Sprint("photo", i), 1_200_000, "saved")
			}
			laptop.Stop()
			for _, n := range []*node{desktop, spare} {
				err := byTurns(laptop, n, files)
				for turn := 1; err != nil && turn < 12; turn++ {
					err = byTurns(laptop, n, files)
				}
				if err != nil {
					t.Fatalf("%s: %v", n.Name, err)
				}
			}
		})
	}
}

// byTurns has each of two devices be on alone, and says which of some files the second still lacks.
func byTurns(from, to *node, files map[string]string) error {
	sit := func(n *node) {
		n.Up()
		n.Await("has reached the depot", func(s api.Status) bool { return s.Depot == api.DepotReady || s.Depot == api.DepotFull })
		n.Try(nil, "sync", "--wait=deposited", "--timeout=2s")
	}
	sit(from)
	from.Stop()
	sit(to)
	defer to.Stop()
	if s := to.Status(); s.Files != len(files) || s.Absent > 0 {
		return fmt.Errorf("it lists %d files, and lacks %d", s.Files, s.Absent)
	}
	for name, data := range files {
		if to.Cat(name) != data {
			return fmt.Errorf("it lacks the last save of %s", name)
		}
	}
	return nil
}
