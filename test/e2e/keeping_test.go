//go:build linux

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

func awaitPinned(w *proctest.World, n *node, path string) {
	w.Eventually(path+" is pinned and here", func() error {
		if e := entryAt(n, path); !e.Pinned || !e.Local {
			return fmt.Errorf("it is %+v", e)
		}
		return nil
	})
}

func says(sentences []string, part string) bool {
	return slices.ContainsFunc(sentences, func(s string) bool { return strings.Contains(s, part) })
}

func TestAPinHoldsAName(t *testing.T) {
	w, a, _ := pair(t)
	a.Put("talks/secret-deck", proctest.Random(2*megabyte))
	c := cacheOf(w, a, "1MiB")
	c.Run("pin", "talks/secret-deck")
	remake := func(path string, rm ...string) {
		a.Run(append([]string{"rm", "-r"}, rm...)...)
		c.Run("sync")
		a.Put(path, proctest.Random(2*megabyte))
		c.Run("sync")
		awaitPinned(w, c, path)
	}
	remake("talks/secret-deck", "talks/secret-deck")
	remake("talks/secret-deck", "talks")
	a.Run("mv", "talks/secret-deck", "final")
	c.Run("sync")
	awaitPinned(w, c, "final")
	c.Run("pin", "final") // which returns once the pins have followed the move
	remake("final", "final")
	if c.DiskHolds([]byte("secret-deck")) {
		t.Error("a pinned name is on the disk in the clear")
	}

	a.Run("rm", "final")
	c.Run("sync")
	c.Run("unpin", "final")
	a.Put("final", "new")
	if c.Run("sync"); entryAt(c, "final").Pinned {
		t.Error("the name is still pinned")
	}
	wantFailure(t, c.Try(nil, "unpin", "never"), 1, "no such file")
}

func TestSizesAndPinsOutlastTheFlagsAndTheStore(t *testing.T) {
	w, a, _ := pair(t)
	album(a, 4)
	c := cacheOf(w, a, "1MiB")
	c.Run("pin", "album/01")
	c.Stop()
	must(t, os.RemoveAll(filepath.Join(c.Home, "store")))
	c.Up("--history-size", "0")
	c.Run("sync")
	awaitPinned(w, c, "album/01")
	c.Put("note", "old")
	c.Put("note", "new")
	c.Run("sync", "--wait", "all")
	c.Stop()
	c.Up() // A start thins history.
	w.Eventually("there is still no history", func() error {
		var history []api.Revision
		if c.JSON(&history, "history", "note"); len(history) != 1 {
			return fmt.Errorf("it has %d versions", len(history))
		}
		return nil
	})
	if s := c.Status(); s.CacheSize != megabyte || s.Absent != 3 {
		t.Errorf("with no flags: %+v", s)
	}

	c.Stop()
	must(t, os.WriteFile(filepath.Join(c.Home, "pins"), []byte(proctest.Random(99)), 0o600))
	c.Up("--cache-size", "0")
	c.Await("has every file, and reports its lost pins", func(s api.Status) bool {
		return s.CacheSize == 0 && s.Absent == 0 && says(s.Problems, "pins is damaged")
	})
}

func TestHistoryDoesNotFillACache(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	a := w.Circle("alpha")[0]
	c := cacheOf(w, a, "4MiB")
	original := proctest.Random(megabyte)
	a.Put("drawing", original)
	first := entryAt(a, "drawing").Version
	for i := range 40 {
		writer := []*node{a, c}[i/2%2]
		writer.Run("sync")
		writer.Put("drawing", proctest.Random(megabyte))
	}
	awaitStored(c, 12*megabyte)
	// What the file was before a flood is what undoing the flood needs.
	if a.Stop(); c.Run("cat", "drawing", "--version", first) != original {
		t.Error("the first version has other bytes")
	}
}

func TestSecondCopiesLeaveRoomForOwnSaves(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	a, c := w.Circle("desktop")[0], w.Node("laptop")
	c.LimitDisk(100 * megabyte)
	c.Join(a)
	c.Up("--cache-size", "18MiB")
	for i := range 40 {
		a.Save(fmt.Sprint("photos/", i), proctest.Random(3*megabyte))
	}
	c.Await("has fetched what it will, and says why", func(s api.Status) bool {
		return s.Files == 40 && s.Unfit == s.Absent && s.Unfit > 0 && says(s.Notes, "until the circle has three devices")
	})
	c.Put("talk", proctest.Random(18*megabyte))
}

func TestOneFileThatDoesNotFitIsNamed(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	a, c := w.Circle("desktop")[0], w.Node("laptop")
	c.LimitDisk(32 * megabyte)
	c.Join(a)
	c.Up()
	a.Save("video", proctest.Random(48*megabyte))
	c.Await("names the file, and does not call the disk full", func(s api.Status) bool {
		return !s.DiskFull && s.Unfit == 1 && len(s.Problems) == 1 && strings.Contains(s.Verdict, "no room to fetch 1 file (video)")
	})
	c.Put("note", "fits")
}

// awaitAbsent waits for a new cache to drop what it fetched before it had heard of a second holder.
func awaitAbsent(c *node, files int) {
	c.Await(fmt.Sprint("lacks ", files, " files"), func(s api.Status) bool { return s.Absent == files && s.Incoming == 0 && s.Stored < megabyte })
}

func TestLeavingWithoutTheContent(t *testing.T) {
	w, a, b := pair(t)
	album(a, 3)
	for i := range 3 {
		a.Run("mv", fmt.Sprintf("album/%02d", i), fmt.Sprint("album/photo", i))
	}
	c := cacheOf(w, a, "1MiB")
	d := w.Node("other")
	d.Join(a)
	d.Up("--cache-size", "1MiB")
	d.Run("sync")
	awaitAbsent(c, 3)
	awaitAbsent(d, 3)
	if r := c.Try(nil, "leave", "--yes"); r.Status != 0 || !strings.Contains(r.Stderr, "lacks the content of 3 files") {
		t.Errorf("leave: %+v", r)
	}
	if verdict := c.Status().Verdict; !strings.Contains(verdict, "apart from 3 files whose content is not here") {
		t.Errorf("status says %q", verdict)
	}
	plan, err := d.API.PlanEviction(t.Context(), "beta")
	if must(t, err); says(plan.Warnings, "is known to hold") {
		t.Errorf("alpha has every file, but evicting beta warns %q", plan.Warnings)
	}
	d.Stop()
	d.Up("--download-limit", "20KB") // or it would take over what alpha holds
	w.Settle(a, b)
	awaitPeers(d, 2)
	a.Run("leave", "--yes")
	b.Stop()
	d.Await("has heard that alpha left", func(s api.Status) bool { return len(s.Members) == 2 })
	plan, err = d.API.PlanEviction(t.Context(), "beta")
	if must(t, err); !says(plan.Warnings, "is known to hold 3 files") {
		t.Errorf("evicting the last holder warns %q", plan.Warnings)
	}
}

func TestLeavingWhileTheOtherHolderIsOff(t *testing.T) {
	w, a, b := pair(t)
	files := album(a, 3)
	want := map[string]string{}
	for i := range 3 {
		from, to := fmt.Sprintf("album/%02d", i), fmt.Sprint("album/photo", i)
		a.Run("mv", from, to)
		want[to] = files[from]
	}
	c := cacheOf(w, a, "1MiB")
	awaitAbsent(c, 3)
	w.Settle(a, b, c)
	b.Stop()
	c.Stop()
	awaitPeers(a, 0)
	wantFailure(t, a.Try(nil, "leave", "--yes"), 1, "no other member is online to take over")
	c.Up("--cache-size", "1MiB")
	awaitPeers(a, 1)
	a.Run("leave", "--yes")
	c.Await("has heard that alpha left", func(s api.Status) bool { return len(s.Members) == 2 })
	a.Stop()
	plan, err := c.API.PlanEviction(t.Context(), "beta")
	if must(t, err); says(plan.Warnings, "is known to hold") {
		t.Errorf("the cache should have every file, but evicting beta warns %q", plan.Warnings)
	}
	wantFiles(t, want, c)
}

func TestEvictingTheLastHolderWarnsOfItsRenamedFiles(t *testing.T) {
	w, a, b := pair(t)
	album(a, 3)
	for i := range 3 {
		a.Run("mv", fmt.Sprintf("album/%02d", i), fmt.Sprint("album/photo", i))
	}
	c := cacheOf(w, a, "1MiB")
	awaitAbsent(c, 3)
	w.Settle(a, b, c)
	a.Stop()
	b.Stop()
	c.Run("evict", "alpha", "--yes")
	plan, err := c.API.PlanEviction(t.Context(), "beta")
	if must(t, err); !says(plan.Warnings, "is known to hold 3 files") {
		t.Errorf("evicting the last holder warns %q", plan.Warnings)
	}
}

func TestAScanLeavesTheDaysWork(t *testing.T) {
	w, a, b := pair(t)
	photos := album(a, 16)
	a.Put("notes/read", proctest.Random(50_000))
	c := cacheOf(w, a, "12MiB")
	for i := range 8 {
		c.Put(fmt.Sprint("notes/", i), proctest.Random(50_000))
	}
	for range 2 {
		c.Tree("notes")
	}
	c.Run("sync", "--wait", "all")
	for i := range len(photos) {
		c.Cat(fmt.Sprintf("album/%02d", i))
	}
	awaitLocal(w, c, "album/03", false)
	awaitStored(c, 16*megabyte)
	a.Stop()
	b.Stop()
	c.Run("get", "notes", w.Path("notes"))
}

func TestPinIsNotContentWithAnEarlierVersion(t *testing.T) {
	w, a, b := pair(t)
	c := w.Node("third")
	c.Join(a)
	c.Up()
	old, current := proctest.Random(300_000), proctest.Random(3<<20)
	a.Put("d/f", old)
	w.Settle(a, b, c)
	c.Stop()
	a.Put("d/f", current)
	w.Settle(a, b)
	c.Up("--download-limit", "20KB")
	c.Await("has heard of the new version", func(s api.Status) bool { return s.Absent == 1 })
	a.Stop()
	b.Stop()
	awaitPeers(c, 0)
	for _, path := range []string{"d/f", "/"} {
		if r := c.Try(nil, "pin", path); r.Status == 0 || !strings.Contains(r.Stderr, "online") {
			t.Errorf("pin %s: %+v", path, r)
		}
	}
	if c.Cat("d/f") != old {
		t.Error("the earlier version does not stand in")
	}
}
