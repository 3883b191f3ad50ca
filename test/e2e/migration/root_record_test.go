//go:build linux

package migration

import (
	"os"
	"path/filepath"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func TestUpgradeKeepsWhatSideFilesKnewOfALoss(t *testing.T) {
	if *format3 == "" {
		t.Skip("only with -format3")
	}
	t.Parallel()
	w := proctest.New(t)
	current := w.Binary
	w.Binary = *format3
	devices := w.Circle("desktop", "laptop")
	desktop, laptop := devices[0], devices[1]
	desktop.Put("todo", "synced")
	stop(desktop, laptop)
	desktop.Program, laptop.Program = current, current
	find := func(patterns ...string) (names []string) {
		for _, pattern := range patterns {
			found, err := filepath.Glob(filepath.Join(desktop.Home, pattern))
			must(t, err)
			names = append(names, found...)
		}
		return names
	}
	sideFiles := []string{"synced", "store/index-*/filled", "store/index-*/inherited", "store/index-*/*.newest"}
	if found := find(sideFiles[:2]...); len(found) != 2 {
		t.Fatalf("the old home has only %q", found)
	}
	for _, name := range find("store/index-*/*.seg", "store/index-*/table*", "store/chunks/*") {
		must(t, os.Remove(name))
	}
	for range 2 {
		desktop.Up()
		if listing := desktop.Try(nil, "ls"); listing.Status == 0 {
			t.Fatal("an emptied store lists the folder")
		}
		desktop.Kill()
	}
	laptop.Up()
	desktop.Up()
	desktop.Await("it has refilled", func(s api.Status) bool { return s.State == "member" })
	if got := desktop.Cat("todo"); got != "synced" {
		t.Errorf("it reads %q", got)
	}
	desktop.Stop()
	if left := find(sideFiles...); len(left) > 0 {
		t.Errorf("it keeps %q", left)
	}
}
