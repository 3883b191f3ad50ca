//go:build linux

package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"lockbox/internal/front/api"
	"lockbox/test/proctest"
)

// onPoweredDisk moves a stopped node's home to a disk of its own.
func onPoweredDisk(t *testing.T, w *proctest.World, n *node) *proctest.Disk {
	d := w.Disk(n.Home)
	t.Cleanup(func() {
		if !d.Bites && !t.Failed() {
			t.Error("no cut lost anything, so they prove nothing")
		}
	})
	return d
}

// cutPower takes the nodes down at one instant, and brings their disks back.
func cutPower(disks map[*node]*proctest.Disk, nodes ...*node) {
	for _, n := range nodes {
		n.Pause()
	}
	for _, n := range nodes {
		disks[n].CutPower(n)
	}
}

func poweredWorld(t *testing.T) *proctest.World {
	if os.Geteuid() != 0 {
		t.Skip("mounting a disk image needs root")
	}
	return proctest.New(t)
}

func TestPowerCutsLoseNoSyncedWrite(t *testing.T) {
	w := poweredWorld(t)
	devices := w.Circle("writer", "peer")
	writer, peer := devices[0], devices[1]
	disks := map[*node]*proctest.Disk{}
	for _, n := range devices {
		n.Stop()
		disks[n] = onPoweredDisk(t, w, n)
	}
	var mu sync.Mutex
	synced := map[string]string{}
	count := func() int {
		mu.Lock()
		defer mu.Unlock()
		return len(synced)
	}
	for round, victims := range [][]*node{{writer}, {peer}, {writer, peer}, {peer}, {writer}, {peer, writer}} {
		writer.Up()
		peer.Up()
		w.Settle(devices...)
		ctx, stop := context.WithCancel(context.Background())
		var load sync.WaitGroup
		goal := count() + 100
		for client := range 8 {
			load.Go(func() {
				for i := 0; i < 100 && ctx.Err() == nil; i++ {
					path, size := fmt.Sprintf("%d/%d/%d", round, client, i), 16+(i*7919+client*977)%40_000
					if i%50 == 3*client {
						size += 1 << 20
					}
					content := proctest.Random(size)
					if _, err := writer.API.Change(api.Wait{Timeout: new(proctest.Patience)}).Put(ctx, path, strings.NewReader(content)); err != nil {
						return
					}
					mu.Lock()
					synced[path] = content
					mu.Unlock()
				}
			})
		}
		w.Eventually("the load is under way", func() error {
			if n := count(); n < goal {
				return fmt.Errorf("%d writes of %d are synced", n, goal)
			}
			return nil
		})
		cutPower(disks, victims...)
		stop()
		load.Wait()
		if len(victims) == 1 {
			map[*node]*node{writer: peer, peer: writer}[victims[0]].Kill()
		}
		// With two members, synced means that each disk has it by itself.
		for _, n := range victims {
			out := w.Path("exported")
			exported := n.Try(nil, "export", out)
			for path, want := range synced {
				if got, err := os.ReadFile(filepath.Join(out, path)); string(got) != want {
					t.Fatalf("round %d: %s lost %s: %v; export said %s", round, n.Name, path, err, exported.Stderr)
				}
			}
			must(t, os.RemoveAll(out))
		}
	}
	t.Logf("%d synced writes survived", len(synced))
}

func TestAPowerCutEmptiesNoEnrolmentOfAList(t *testing.T) {
	w := poweredWorld(t)
	org := w.Org(1)
	admin, hub := org.Admin, org.Hubs[0] // The hub only lends its disk.
	hub.Stop()
	disk := w.Disk(hub.Home)
	hub.Up()
	list, out := w.Path("staff.csv"), filepath.Join(hub.Home, "out")
	must(t, os.WriteFile(list, []byte("user\nann\nbob\n"), 0o600))
	admin.Run("admin", "enrol", "--from", list, "--out", out)
	disk.CutPower(hub)
	for _, user := range []string{"ann", "bob"} {
		w.Node(user).Run("init", "--name", "laptop", "--enrol", filepath.Join(out, user+".enrol"))
	}
}

func TestPowerCutsLoseNoAcceptedEviction(t *testing.T) {
	w := poweredWorld(t)
	org := w.Org(2)
	devices := org.Circle("user", "kept", "lost0", "lost1", "lost2")
	for _, n := range devices {
		n.Stop()
	}
	// This copy of the admin's home has no ledger to refill the hubs from.
	auditor := w.Node("auditor")
	disks := map[*node]*proctest.Disk{}
	copyDir(t, org.Admin.Home, w.Path("admin-before"))
	for _, hub := range org.Hubs {
		hub.Stop()
		disks[hub] = onPoweredDisk(t, w, hub)
	}
	for _, lost := range devices[1:] {
		for _, hub := range org.Hubs {
			hub.Up()
		}
		var eviction struct{ State string }
		if org.Admin.JSON(&eviction, "admin", "evict", "user", lost.ID, "--yes"); eviction.State != "accepted" {
			t.Fatalf("the eviction is %q", eviction.State)
		}
		cutPower(disks, org.Hubs...)
		for _, hub := range org.Hubs {
			must(t, os.RemoveAll(auditor.Home))
			copyDir(t, w.Path("admin-before"), auditor.Home)
			hub.Up()
			var result proctest.Result
			w.Eventually("the hub answers alone", func() error {
				if result = auditor.Try(nil, "admin", "devices", "user"); result.Status != 3 || result.Stdout == "" { // a partial answer
					return fmt.Errorf("it says %s", result.Stderr)
				}
				return nil
			})
			if !regexp.MustCompile(lost.Name + `.*evicted`).MatchString(result.Stdout) {
				t.Fatalf("%s forgot the eviction of %s:\n%s", hub.Name, lost.Name, result.Stdout)
			}
			hub.Kill()
		}
	}
}

func TestPowerCutsLoseNoIgnoredFile(t *testing.T) {
	w := poweredWorld(t)
	n := w.Circle("laptop")[0]
	n.Save(".lockboxignore", "build/\n")
	n.Stop()
	disks := map[*node]*proctest.Disk{n: onPoweredDisk(t, w, n)}
	n.Up()
	for round := range 3 {
		kept, moved, text := fmt.Sprint("build/kept", round), fmt.Sprint("moved", round), proctest.Random(300<<10)
		n.Save(kept, text)
		n.Save("build/"+moved, text)
		n.Run("mv", "--wait", "saved", "build/"+moved, moved)
		cutPower(disks, n)
		n.Up()
		if s := n.Status(); n.Cat(kept) != text || n.Cat(moved) != text || s.Ignored != round+1 {
			t.Fatalf("after cut %d a file has changed, or the status is wrong: %+v", round, s)
		}
	}
}

func TestEmptiedDeviceTakesBackItsLogOnAFullDisk(t *testing.T) {
	w := poweredWorld(t)
	devices := w.Circle("emptied", "peer")
	emptied, peer := devices[0], devices[1]
	peer.Put("f", "1")
	emptied.Stop()
	peer.Stop()
	for _, part := range []string{"store", "identity/log"} {
		must(t, os.RemoveAll(filepath.Join(emptied.Home, part)))
	}
	disk := w.Disk(emptied.Home)
	emptied.Up()
	w.Eventually("it has set some space aside", func() error {
		_, err := os.Stat(filepath.Join(emptied.Home, "store/reserve"))
		return err
	})
	free := disk.Fill()
	peer.Up()
	emptied.Await("has its log", func(s api.Status) bool { return len(s.Members) == 2 })
	free()
	w.Settle(emptied, peer)
}
