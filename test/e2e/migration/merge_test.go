//go:build linux

package migration

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockbox/internal/front/api"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
)

func packs(t *testing.T, n *node) map[string]string {
	t.Helper()
	found := map[string]string{}
	names, _ := filepath.Glob(n.Home + "/store/chunks/*.pack")
	for _, name := range names {
		data, err := os.ReadFile(name)
		must(t, err)
		found[filepath.Base(name)] = digest(string(data))
	}
	return found
}

func checkMerge(t *testing.T, archive string) {
	t.Helper()
	h := thaw(t, archive)
	for _, name := range members {
		before := packs(t, h.nodes[name])
		n := h.up(name)[0]
		wantView(t, n, h.Views[name])
		n.Stop()
		wantSame(t, "the chunks of "+name, packs(t, n), before)
	}
	all := h.up(members...)
	for _, n := range all {
		wantView(t, n, h.Views["merged"])
	}
	added := h.Node("added")
	all[0].UsePhrase(h.Phrase)
	added.Join(all[0])
	added.Up(keepHistory)
	h.settle(append(all, added)...)
	wantView(t, added, view{Entries: h.Views["merged"].Entries})
	for _, n := range all {
		var report api.Verification
		if n.JSON(&report, "verify"); report.Checked == 0 || report.Damaged+report.StaleEnvelopes > 0 {
			t.Errorf("verify on %s gives %+v", n.Name, report)
		}
	}
}

func TestHomesMergeAsTheyWouldHave(t *testing.T) {
	t.Parallel()
	checkMerge(t, archive)
}

func TestNoBodyIsSentAgain(t *testing.T) {
	t.Parallel()
	h := thaw(t, archive)
	size := func(n *node) (total int) {
		n.ReadDisk(func(path string, data []byte) {
			if strings.HasSuffix(path, ".pack") {
				total += len(data)
			}
		})
		return total
	}
	before := size(h.nodes["laptop"])
	laptop := h.up(members...)[1]
	if grown := size(laptop) - before; before < 12<<10 || grown > 4<<10 {
		t.Errorf("the laptop's %d bytes of chunks grew by %d", before, grown)
	}
}

func TestLateHomesBringNothingBack(t *testing.T) {
	t.Parallel()
	h := thaw(t, archive)
	pair := h.up("desktop", "laptop")
	desktop, laptop := pair[0], pair[1]
	desktop.Put("plain", "edited since")
	laptop.Run("rm", "large")
	laptop.Run("rm", "-r", "kept")
	laptop.Run("mv", "tampered", "moved-since")
	desktop.Run("rm", "-r", "random")
	h.settle(pair...)
	// With no history left, only the cuts know of what has gone.
	for _, n := range pair {
		n.Run("history", "--purge", "/", "--yes")
	}
	outside := func(n *node) map[string]string {
		files := contents(n)
		maps.DeleteFunc(files, func(path, _ string) bool { return strings.HasPrefix(path, "random") })
		return files
	}
	want := outside(laptop)
	want["forest/from-the-drawer"] = "a year old"

	desktop.Stop()
	late := append(h.up("backup", "drawer"), laptop)
	h.settle(late...)
	for _, n := range late {
		wantSame(t, n.Name, outside(n), want)
	}
}

func TestChangesMadeAfterAnEarlyUpgrade(t *testing.T) {
	t.Parallel()
	h := thaw(t, archive)
	drawer := h.up("drawer")[0]
	drawer.Save("plain", "edited in the drawer")
	locally(drawer, "rm", "large")
	locally(drawer, "rm", "notes") // The others have edited it since.
	drawer.Stop()
	desktop := h.up("desktop")[0]
	locally(desktop, "mv", "plain", "followed")
	desktop.Stop()

	want := h.Views["merged"].contents()
	delete(want, "plain")
	delete(want, "large")
	want["followed"] = "edited in the drawer"
	for _, n := range h.up(members...) {
		wantSame(t, n.Name, contents(n), want)
	}
}

func TestAThiefOfFormat1IsUndone(t *testing.T) {
	t.Parallel()
	h := thaw(t, archive)
	all := h.up(members...)
	all[2].Try(nil, "restore", "--device", "lost", "--since", "2001-01-01")
	h.settle(all...)
	for _, n := range all {
		for _, e := range list(n) {
			if e.ConflictOf == "tampered" || e.ConflictOf == "taken-up" {
				t.Errorf("%s has %s", n.Name, e.Path)
			}
		}
		if a, b := n.Cat("tampered"), n.Cat("taken-up"); a != "first tampered" || b != "put right" {
			t.Errorf("%s has %q and %q", n.Name, a, b)
		}
	}
}

func TestABackupMergesAfterACheckpoint(t *testing.T) {
	t.Parallel()
	h := thaw(t, archive)
	pair := h.up("desktop", "laptop")
	desktop, laptop := pair[0], pair[1]
	desktop.Put("plain", "edited since")
	desktop.Run("rm", "large")
	desktop.Run("put", h.MakeTree("many", 2200, 1), "many")
	desktop.Run("rm", "-r", "many")
	h.settle(pair...)
	for _, n := range pair {
		n.Run("history", "--purge", "/", "--yes")
	}
	h.Eventually("there is a checkpoint", func() error {
		if names, _ := filepath.Glob(laptop.Home + "/store/index-*/checkpoints"); names == nil {
			return errors.New("there is none")
		}
		return nil
	})
	// A device that joins now is told of format 1 only what the checkpoint lists.
	added := h.Node("added")
	laptop.UsePhrase(h.Phrase)
	added.Join(laptop)
	added.Up(keepHistory)
	h.settle(desktop, laptop, added)
	want := look(added).Entries
	desktop.Stop()
	backup := h.up("backup")[0]
	h.settle(backup, laptop, added)
	for _, n := range []*node{backup, laptop, added} {
		wantSame(t, n.Name, look(n).Entries, want)
	}
}

// Once history expires, its carriers go on as stubs, which do not say that they are replaced.
func TestANewDeviceWaitsForNoCarrierThatHasExpired(t *testing.T) {
	t.Parallel()
	h := thaw(t, archive)
	pair := h.up("desktop", "drawer")
	for _, n := range pair {
		n.Run("history", "--purge", "/", "--yes")
	}
	stop(pair...)
	h.up("desktop", "drawer")
	added := h.Node("added")
	pair[0].UsePhrase(h.Phrase)
	added.Join(pair[0])
	d := h.start(added)
	must(t, d.Replica().Ready(t.Context()))
	must(t, d.Files().Sync(t.Context(), replica.All, time.Minute))
	must(t, d.Replica().View(func(tree *folder.Tree) {
		if len(tree.Waiting) > 0 || len(tree.Shown) == 0 {
			t.Errorf("%v are waiting, and %v are shown", tree.Waiting, tree.Shown)
		}
	}))
}
