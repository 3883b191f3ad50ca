//go:build linux

package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// These tests are of two features where they meet.

func awaitPeers(n *node, online int) {
	n.Await("has the expected peers", func(s api.Status) bool { return s.PeersOnline == online })
}

func TestACacheDoubtsASecondCopyThatIsLongSilent(t *testing.T) {
	w, a, b := pair(t)
	album(a, 2)
	c := cacheOf(w, a, "1MiB")
	awaitPeers(c, 2)
	wantVerdict(w, c, "Safe")
	b.Stop()
	wantVerdict(w, c, "Safe", "The second copy of 2 files is on beta")
	c.Stop()
	upWithClock(t, w, c, 8*24*time.Hour)
	awaitPeers(c, 1)
	wantVerdict(w, c, "Not sure", "The second copy of 2 files is on beta")
}

func TestLeaveWarnsOfCopiesThatAreAllOffline(t *testing.T) {
	w, a, b := pair(t)
	album(a, 2)
	cacheOf(w, a, "1MiB")
	plan, err := a.API.PlanLeave(t.Context())
	if must(t, err); len(plan.Warnings) > 0 {
		t.Errorf("with beta online: %q", plan.Warnings)
	}
	b.Stop()
	awaitPeers(a, 1)
	plan, err = a.API.PlanLeave(t.Context())
	if must(t, err); !says(plan.Warnings, "2 files (album/00, album/01) are all on members that are offline") {
		t.Errorf("with beta offline: %q", plan.Warnings)
	}
}

// wantSteps wants a command to fail, having printed these steps.
func wantSteps(t *testing.T, r proctest.Result, message string, want ...string) {
	t.Helper()
	wantFailure(t, r, 1, message)
	if got := strings.Fields(r.Stdout); !slices.Equal(got, strings.Fields(strings.Join(want, " "))) {
		t.Errorf("the steps are %q, want %q", got, want)
	}
}

func TestAnUndoOnACacheSaysWhatCannotComeBack(t *testing.T) {
	w, a, b, thief := trio(t)
	want := album(a, 2)
	everywhere(t, a, "note", "mine")
	c := cacheOf(w, a, "1MiB")
	undo := []string{"restore", "--device", "gamma", "--since", moment()}
	thief.Run("sync")
	for _, path := range []string{"album/00", "album/01", "note"} {
		everywhere(t, thief, path, "ransom")
	}
	thief.Stop()
	c.Run("evict", "gamma", "--yes")
	for _, n := range []*node{a, b} {
		n.Run("history", "--purge", "--yes", "album/00")
	}
	dryRun := append(slices.Clone(undo), "--dry-run")
	w.Eventually("the cache knows that nobody has the first", func() error {
		if r := c.Try(nil, dryRun...); !strings.Contains(r.Stdout, "beyond-history") {
			return os.ErrNotExist
		}
		return nil
	})

	a.Stop()
	b.Stop()
	awaitPeers(c, 0)
	wantSteps(t, c.Try(nil, undo...), "only on members that are offline", "beyond-history album/00", "not-here album/01", "restore note")
	if got := c.Cat("note"); got != "mine" {
		t.Errorf("the note holds %q", got)
	}
	a.Up() // The undo of an evicted device's changes goes on by itself.
	w.Eventually("the second is back", func() error {
		if a.Cat("album/01") != want["album/01"] {
			return os.ErrNotExist
		}
		return nil
	})
}

func TestAnUndoIsCalledSavedOnlyOnceItShows(t *testing.T) {
	w, a, thief := pair(t)
	want := album(a, 2)
	c := cacheOf(w, a, "1MiB")
	undo := []string{"restore", "--device", thief.Name, "--since", moment(), "--wait", "saved"}
	thief.Run("sync")
	everywhere(t, thief, "album/00", "ransom")
	thief.Stop()
	c.Stop()
	c.Up("--download-limit", "10kB")
	awaitPeers(c, 1)
	wantSteps(t, c.Try(nil, append(undo, "--timeout", "1ms")...), "takes effect only once its content has come", "restore album/00")
	c.Stop()
	c.Up()
	c.Run("sync")
	a.Stop()
	if c.Cat("album/00") != want["album/00"] {
		t.Error("the undo does not show")
	}
}

func TestRestoringATreeOnACacheSaysWhatCannotComeBack(t *testing.T) {
	w, a, b := pair(t)
	want := album(a, 2)
	c := cacheOf(w, a, "1MiB")
	a.Run("rm", "-r", "album", "--wait", "all")
	a.Stop()
	b.Stop()
	awaitPeers(c, 0)
	wantFailure(t, c.Try(nil, "restore", "album", "--wait", "saved"), 1, "(album/00, album/01) is only on members that are offline")
	a.Up()
	awaitPeers(c, 1)
	c.Run("restore", "album")
	wantFiles(t, want, a, c)
}

func TestARebuiltCacheCallsNoDroppedFileDamaged(t *testing.T) {
	w, a, b := pair(t)
	c := cacheOf(w, a, "1MiB")
	want := album(c, 2)
	c.Put("note", proctest.Random(5000))
	awaitStored(c, megabyte)
	a.Stop()
	b.Stop()
	c.Stop()
	tables, err := filepath.Glob(filepath.Join(c.Home, "store", "index-*", "table*"))
	must(t, err)
	for _, table := range tables {
		must(t, os.Remove(table))
	}
	c.Up()
	c.Run("verify")
	wantFailure(t, c.Try(nil, "cat", "album/00"), 1, "not on this device")
	a.Up()
	b.Up()
	if wantVerdict(w, c, "Safe"); c.Cat("album/00") != want["album/00"] {
		t.Error("the file has other bytes")
	}
}

func TestAPinOfAnIgnoredPathHoldsOnceItIsUnignored(t *testing.T) {
	w, a, _ := pair(t)
	c := cacheOf(w, a, "1MiB")
	c.Put(".lockboxignore", "out\n")
	c.Save("out/talk", proctest.Random(2*megabyte))
	c.Run("pin", "out")
	c.Put(".lockboxignore", "")
	c.Run("unignore", "out")
	awaitPinned(w, c, "out/talk")
}

func TestALinkCannotBePinnedInPlaceOfItsTarget(t *testing.T) {
	w, a, _ := pair(t)
	album(a, 1)
	must(t, os.Mkdir(w.Path("tree"), 0o700))
	must(t, os.Symlink("album", w.Path("tree/latest")))
	a.Run("put", w.Path("tree"), "/")
	wantFailure(t, a.Try(nil, "pin", "latest"), 1, "pin what it leads to")
}

func TestSyncDoesNotCallAnAbsentFileWithOneCopySynced(t *testing.T) {
	w, a, b := pair(t)
	album(a, 1)
	c := cacheOf(w, a, "1MiB")
	d := w.Node("other")
	d.Join(a)
	d.Up("--cache-size", "1MiB")
	w.Settle(a, b, c, d)
	a.Stop()
	b.Stop()
	c.Run("evict", "alpha", "--yes")
	if out := c.Run("sync"); strings.Contains(out, "Everything") || !strings.Contains(out, "1 file with no second copy") {
		t.Errorf("sync says %q", out)
	}
}

func TestLeaveWarnsOfAnUndoThatIsOpen(t *testing.T) {
	_, a, b, thief := trio(t)
	since := moment()
	everywhere(t, thief, "ransom", "pay")
	b.Stop()
	thief.Stop()
	a.Run("evict", "gamma", "--yes")
	locally(a, "restore", "--device", "gamma", "--since", since)
	plan, err := a.API.PlanLeave(t.Context())
	if must(t, err); !says(plan.Warnings, "goes on undoing any more changes by gamma") {
		t.Errorf("leave warns %q", plan.Warnings)
	}
}

func TestAMoveOfAnAbsentFileKeepsItsCopies(t *testing.T) {
	w, a, b := pair(t)
	album(a, 1)
	c := cacheOf(w, a, "1MiB")
	w.Settle(a, b, c)
	a.Stop()
	b.Stop()
	locally(c, "mv", "album/00", "photo")
	if e := entryAt(c, "photo"); e.Copies != 2 || e.Local {
		t.Errorf("it is %+v", e)
	}
}

func TestPuttingAgainWhatACacheHasDroppedMakesNoVersion(t *testing.T) {
	w, a, _ := pair(t)
	c := cacheOf(w, a, "1MiB")
	local := w.MakeTree("tree", 1, 2*megabyte)
	c.Run("put", local, "tree")
	path := "tree/" + proctest.TreeFile(0)
	awaitLocal(w, c, path, false)
	first := entryAt(c, path).Version
	for _, level := range []string{"saved", "synced", "all"} {
		if c.Run("put", local, "tree", "--wait", level); entryAt(c, path).Version != first {
			t.Errorf("--wait %s made a version", level)
		}
	}
}

// A full peer asks again about every ten seconds, which must not pass for progress.
func TestAWaitForAFullPeerTimesOut(t *testing.T) {
	w := poweredWorld(t)
	a, b := w.Circle("alpha")[0], w.Node("beta")
	b.Join(a)
	disk := w.Disk(b.Home)
	b.Up()
	everywhere(t, a, "first", proctest.Random(megabyte))
	disk.Fill()
	a.Save("second", proctest.Random(megabyte))
	wantFailure(t, a.Try(nil, "sync", "--timeout", "25s"), 3, "no progress")
}

func TestAPinnedDirectoryIsAwaitedUntilItsFilesHaveCome(t *testing.T) {
	w, a, b := pair(t)
	album(a, 2)
	everywhere(t, a, "notes/small", "text")
	c := cacheOf(w, a, "1MiB")
	c.Run("pin", "notes")
	a.Stop()
	b.Stop()
	must(t, c.API.StartPin(t.Context(), "album"))
	listing := func() string { return strings.Join(strings.Fields(c.Run("ls", "-l")), " ") }
	if got := listing(); !strings.Contains(got, "awaited album/") || !strings.Contains(got, "pinned notes/") {
		t.Errorf("with no holder in reach: %s", got)
	}
	a.Up()
	awaitPeers(c, 1)
	if c.Run("pin", "album"); !strings.Contains(listing(), "pinned album/") {
		t.Errorf("once it is here: %s", listing())
	}
}

func TestExportHasTheOldFilesBeforeARejoinedDeviceMeetsAnyone(t *testing.T) {
	w, a, b := pair(t)
	everywhere(t, a, "dir/shared", "both")
	a.Stop()
	b.Save("own", "only here")
	b.Stop()
	a.Up()
	a.Run("evict", "beta", "--yes")
	b.Join(a)
	a.Stop()
	wantFailure(t, b.Try(nil, "export", w.Path("out")), 1, "had not caught up")
	if shared, own := w.ReadFile("out/dir/shared"), w.ReadFile("out/own"); string(shared) != "both" || string(own) != "only here" {
		t.Errorf("the files are %q and %q", shared, own)
	}
	a.Up()
	b.Up()
	if w.Settle(a, b); a.Cat("own") != "only here" || len(a.Tree("/")) != len(w.ReadTree(w.Path("out"))) {
		t.Errorf("the folder has %q", a.Tree("/"))
	}
}

func TestLeaveHandsToACacheWhatOnlyOfflineMembersHold(t *testing.T) {
	w, a, b := pair(t)
	album(a, 2)
	c := cacheOf(w, a, "1MiB")
	b.Stop()
	awaitPeers(a, 1)
	a.Run("leave", "--yes")
	a.Stop()
	if e := entryAt(c, "album/01"); !e.Local {
		t.Errorf("the cache has %+v", e)
	}
}

func TestCacheSaysThatItWaitsForMembersToDropFiles(t *testing.T) {
	w, a, b := pair(t)
	album(a, 3)
	c := cacheOf(w, a, "1MiB")
	w.Settle(a, b, c)
	b.Stop()
	awaitPeers(c, 1)
	c.Run("pin", "album")
	c.Run("unpin", "album")
	w.Eventually("status says why", func() error {
		if out := c.Run("status"); !strings.Contains(out, "more than its cache size") {
			return errors.New(out)
		}
		return nil
	})
}
