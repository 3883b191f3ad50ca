//go:build linux

package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

const megabyte = 1 << 20

// album saves files of 2 MiB on a, and waits until b has them.
func album(a *node, files int) map[string]string {
	want := map[string]string{}
	for i := range files {
		path := fmt.Sprintf("album/%02d", i)
		want[path] = proctest.Random(2 * megabyte)
		a.Put(path, want[path])
	}
	return want
}

// cacheOf joins a device with a cache, and waits until it has fetched all that it will.
func cacheOf(w *proctest.World, sponsor *node, size string) *node {
	c := w.Node("cache")
	c.Join(sponsor)
	c.Up("--cache-size", size)
	c.Run("sync")
	return c
}

func entryAt(n *node, path string) api.Entry {
	var entries []api.Entry
	n.JSON(&entries, "ls", path)
	return entries[0]
}

func awaitLocal(w *proctest.World, n *node, path string, want bool) {
	w.Eventually(fmt.Sprintf("%s has local %t", path, want), func() error {
		if entryAt(n, path).Local != want {
			return fmt.Errorf("the device has %+v", n.Status())
		}
		return nil
	})
}

func awaitStored(n *node, most int64) {
	n.Await(fmt.Sprint("stores at most ", most), func(s api.Status) bool { return s.Stored <= most })
}

func TestACacheKeepsWhatWasLastRead(t *testing.T) {
	w, a, b := pair(t)
	want := album(a, 20)
	c := cacheOf(w, a, "12MiB")
	if s := c.Status(); s.Files != 20 || s.Absent < 14 || s.Stored > 12*megabyte || !s.Safe {
		t.Fatalf("after joining: %+v", s)
	}
	for i := range 20 {
		for _, path := range []string{fmt.Sprintf("album/%02d", i), "album/07"} {
			if c.Cat(path) != want[path] {
				t.Fatalf("%s has other bytes", path)
			}
			awaitLocal(w, c, path, true)
		}
	}
	awaitLocal(w, c, "album/02", false)
	awaitStored(c, 16*megabyte)
	a.Stop()
	b.Stop()
	c.Kill()
	c.Up("--cache-size", "12MiB")
	for _, path := range []string{"album/07", "album/19"} {
		if c.Cat(path) != want[path] {
			t.Errorf("%s has other bytes", path)
		}
	}
	wantFailure(t, c.Try(nil, "cat", "album/02"), 1, `bring "`)
	if listing := c.Run("ls", "-l", "album/02"); !strings.Contains(listing, " no ") {
		t.Errorf("ls -l says %q", listing)
	}
	c.Stop()
	wantFailure(t, c.Try(nil, "export", w.Path("out")), 1, "not on this device")
	if string(w.ReadFile("out/album/19")) != want["album/19"] {
		t.Error("export has left out a file that is here")
	} else if _, err := os.Stat(w.Path("out/album/02")); err == nil {
		t.Error("export has written a file that is not here")
	}
}

func TestAPinKeepsATreeThroughMovesAndRestarts(t *testing.T) {
	w, a, b := pair(t)
	want := album(a, 6)
	c := cacheOf(w, a, "1MiB")
	c.Run("pin", "album")
	if s := c.Status(); s.Absent > 0 {
		t.Fatalf("pin has returned with %d files absent", s.Absent)
	}
	c.Kill()
	a.Run("mv", "album", "photos")
	a.Put("loose", want["album/00"]+"x")
	c.Up("--cache-size", "1MiB")
	c.Run("sync")
	a.Run("mv", "loose", "photos/loose", "--wait=all")
	awaitLocal(w, c, "photos/loose", true)
	a.Run("mv", "photos/01", "out", "--wait=all")
	awaitLocal(w, c, "out", false)
	if e := entryAt(c, "photos/03"); !e.Local || !e.Pinned || entryAt(c, "out").Pinned {
		t.Errorf("photos/03 is %+v", e)
	}
	wantFailure(t, c.Try(nil, "unpin", "photos/03"), 1, "directory above")
	c.Run("unpin", "photos")
	awaitStored(c, 2*megabyte)
	a.Stop()
	b.Stop()
	wantFailure(t, c.Try(nil, "pin", "out"), 1, "not on this device")
}

func TestAFullCacheTakesSecondCopies(t *testing.T) {
	w, a, b := pair(t)
	want := album(a, 6)
	c := cacheOf(w, a, "4MiB")
	b.Stop()
	video := proctest.Random(12 * megabyte)
	a.Put("video", video)
	time.Sleep(time.Second) // A drop would have begun by now.
	if e := entryAt(c, "video"); !e.Local || e.Copies != 2 {
		t.Fatalf("the second copy is %+v", e)
	}
	b.Up()
	awaitLocal(w, c, "video", false)
	a.Run("sync", "--wait=all")
	c.Run("sync", "--wait=all")

	b.Stop()
	a.Run("evict", b.Name, "--yes")
	c.Await("has every file again", func(s api.Status) bool { return s.Absent == 0 && s.Safe })
	a.Stop()
	want["video"] = video
	for path, data := range want {
		if c.Cat(path) != data {
			t.Errorf("%s has other bytes", path)
		}
	}
}

func TestASmallDiskReadsAFileThatIsLargerThanItself(t *testing.T) {
	for name, flags := range map[string][]string{"with a cache": {"--cache-size", "8MiB"}, "without": nil} {
		t.Run(name, func(t *testing.T) {
			w := proctest.NewIsolated(t)
			a, c := w.Circle("a", "b")[0], w.Node("small")
			film := proctest.Random(120 * megabyte)
			a.Put("film", film)
			c.LimitDisk(40 * megabyte)
			c.Join(a)
			c.Up(flags...)
			if c.Cat("film") != film {
				t.Error("the film has other bytes")
			}
			c.Put("notes", "there is room for this")
		})
	}
}

// The peers are slower than the writer, so without waiting it would fill the disk.
func TestASmallDiskWritesMoreThanItHolds(t *testing.T) {
	t.Parallel()
	w := proctest.NewIsolated(t)
	a, c := w.Circle("a", "b")[0], w.Node("small")
	c.LimitDisk(40 * megabyte)
	c.Join(a)
	c.Up("--cache-size", "16MiB", "--upload-limit", "40MB")
	c.Await("has both peers", func(s api.Status) bool { return s.State == "member" && s.PeersOnline == 2 })
	c.Run("sync", "--wait=all", patient)
	source := w.MakeTree("photos", 30, 2*megabyte)
	locally(c, "put", source, "as a tree")
	for i := range 30 {
		c.Save(fmt.Sprint("singly/", i), proctest.Random(2*megabyte))
	}
	c.Run("sync", "--wait=all", patient)
	wantTree(t, a.Tree("as a tree"), w.ReadTree(source))

	// What cannot be dropped still fills it.
	a.Stop()
	wantFailure(t, c.Try(nil, "put", w.MakeTree("more", 30, 2*megabyte), "more", "--wait=saved"), 1, "no space")
}

func TestWhatOnlyOneDeviceHoldsIsNamed(t *testing.T) {
	w, a, b := pair(t)
	b.Stop()
	a.Save("film", proctest.Random(8*megabyte))
	b.Up("--download-limit", "200kB")
	b.Await("knows of the film", func(s api.Status) bool { return s.AbsentUnsynced == 1 && !s.Safe })
	for _, unconfirmed := range []proctest.Result{a.Try(nil, "leave"), b.Try(nil, "evict", a.Name)} {
		if !strings.Contains(unconfirmed.Stderr, " 1 file (film)") {
			t.Errorf("the warning is %q", unconfirmed.Stderr)
		}
	}

	// Saving all of a file needs nothing of the old one.
	a.Stop()
	mine := proctest.Random(2 * megabyte)
	b.Save("film", mine)
	b.Stop()
	b.Run("export", w.Path("out"))
	if string(w.ReadFile(filepath.Join("out", "film"))) != mine {
		t.Error("the saved film has other bytes")
	}
}

func TestANewCircleSaysWhatItsCacheLacked(t *testing.T) {
	w, a, _ := pair(t)
	album(a, 3)
	c := cacheOf(w, a, "3MiB")
	c.Stop()
	c.Run("init", "--name", "alone", "--new-circle")
	c.Up()
	c.Await("names the files that have no content", func(s api.Status) bool {
		return !s.Safe && strings.Contains(strings.Join(s.Notes, " "), "the content of 2 files")
	})
}

func TestPurgeFreesOneDevicesHistory(t *testing.T) {
	_, a, b := pair(t)
	album(a, 4)
	a.Put("notes", "old")
	a.Put("notes", "new")
	a.Run("rm", "-r", "album")
	wantFailure(t, a.Try(nil, "history", "--purge"), 2, "--yes")
	var purged api.Purged
	if a.JSON(&purged, "history", "--purge", "album", "--yes"); purged.Bytes < 8*megabyte {
		t.Errorf("it freed %+v", purged)
	}
	wantFailure(t, a.Try(nil, "restore", "album/01"), 1, "")
	a.Run("restore", "notes")
	b.Run("restore", "album/01")
	if a.Cat("notes") != "old" || a.Cat("album/01") != b.Cat("album/01") {
		t.Error("the history that was left is wrong")
	}
}

func TestADamagedCopyIsNoReasonToDropOne(t *testing.T) {
	w, a, b := pair(t)
	data := proctest.Random(2 * megabyte)
	a.Put("f", data)
	c := cacheOf(w, a, "1kB")
	c.Run("pin", "f")
	for _, n := range []*node{a, b} {
		packs, err := filepath.Glob(filepath.Join(n.Home, "store", "chunks", "*.pack"))
		must(t, err)
		for _, pack := range packs {
			bytes, err := os.ReadFile(pack)
			must(t, err)
			clear(bytes[len(bytes)/3 : len(bytes)/2])
			must(t, os.WriteFile(pack, bytes, 0o600))
		}
	}
	c.Run("unpin", "f")
	c.Await("has dropped the file", func(s api.Status) bool { return s.Stored < megabyte })
	c.Stop()
	b.Stop()
	if a.Cat("f") != data {
		t.Error("the file has other bytes")
	}
}

func TestTheScarceAndTheRecentComeFirst(t *testing.T) {
	w, a, b := pair(t)
	for name, age := range map[string]time.Duration{"old": 900 * time.Hour, "month": 100 * time.Hour, "today": time.Hour, "scarce": 9000 * time.Hour} {
		then := time.Now().Add(-age)
		for i := range 4 {
			must(t, os.MkdirAll(w.Path(name), 0o700))
			must(t, os.Chtimes(w.WriteFile(fmt.Sprint(name, "/", i), proctest.Random(megabyte+1)), then, then))
		}
	}
	c := w.Node("new")
	c.Join(a)
	c.Up()
	w.Settle(a, b, c)
	c.Stop()
	for _, name := range []string{"old", "month", "today"} {
		a.Run("put", w.Path(name), name)
	}
	b.Stop()
	locally(a, "put", w.Path("scarce"), "scarce")
	// The new device must hear from b what it has, and b must not get the rest.
	a.Stop()
	b.Up()
	c.Up("--download-limit", "3MB")
	c.Await("lists what b has", func(s api.Status) bool { return s.Files == 12 })
	b.Stop()
	a.Up()
	var order []string
	w.Eventually("all is fetched", func() error {
		var entries []api.Entry
		c.JSON(&entries, "ls", "-R")
		here := map[string]int{}
		for _, e := range entries {
			if dir, _, ok := strings.Cut(e.Path, "/"); ok && e.Local {
				if here[dir]++; here[dir] == 4 && !slices.Contains(order, dir) {
					order = append(order, dir)
				}
			}
		}
		if len(order) < 4 {
			return fmt.Errorf("it has %v", order)
		}
		return nil
	})
	if !slices.Equal(order[2:], []string{"month", "old"}) {
		t.Errorf("the order was %v", order)
	}
}

func TestAReadOutlastsAnEvictionAndEndsWithItsCaller(t *testing.T) {
	w, a, b := pair(t)
	film := proctest.Random(6 * megabyte)
	a.Put("film", film)
	a.Put("other", proctest.Random(megabyte))
	c := w.Node("cache")
	c.Join(a)
	c.Up("--cache-size", "1kB", "--download-limit", "3MB")
	c.Run("sync")
	download, err := c.API.Open(t.Context(), "film", "")
	must(t, err)
	defer download.Close()
	d := w.Node("passing")
	d.Join(a)
	a.Run("evict", d.Name, "--yes")
	if got, err := io.ReadAll(download.ReadCloser); err != nil || string(got) != film {
		t.Errorf("read %d bytes: %v", len(got), err)
	}

	a.Pause()
	b.Pause()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := c.API.Open(ctx, "other", ""); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a read from frozen peers gave %v", err)
	}
	c.Save("notes", "a waiting read holds up nothing")
	a.Resume()
	b.Resume()
}

func TestANewCircleSaysWhatACacheCannotBring(t *testing.T) {
	w, a, b := pair(t)
	album(a, 4)
	c := cacheOf(w, a, "1MiB")
	c.Await("holds nothing", func(s api.Status) bool { return s.Absent == 4 })
	b.Run("pin", "/")
	for n, want := range map[*node]bool{b: false, c: true} {
		n.Stop()
		r := n.Try(nil, "init", "--new-circle", "--name", "again")
		if warned := strings.Contains(r.Stderr, "lacks the content of 4 files") && strings.Contains(r.Stderr, a.Name); r.Status != 0 || warned != want || !want && r.Stderr != "" {
			t.Errorf("%s: %+v", n.Name, r)
		}
	}
}
