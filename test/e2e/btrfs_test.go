//go:build linux

package e2e

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/front/api"
	"lockbox/internal/storage/store"
	"lockbox/test/proctest"
)

func needRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("mounting an image needs root")
	}
}

// onBtrfs joins a device whose home has a btrfs to itself.
func onBtrfs(t *testing.T, w *proctest.World, sponsor *node) (*node, *proctest.Disk) {
	needRoot(t)
	n := w.Node("btrfs")
	disk := w.Btrfs(n.Home)
	n.Join(sponsor)
	n.Up()
	return n, disk
}

func TestDeletingFreesRoomOnAFullBtrfs(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	a := w.Circle("a")[0]
	full, disk := onBtrfs(t, w, a)
	const files, size = 200, 100_000
	tree := w.MakeTree("tree", files, size)
	full.Run("put", tree, "tree", "--timeout", "5m")
	w.Settle(a, full)
	disk.Fill()

	kept := w.ReadTree(tree)
	for i := 0; i < files; i += 2 { // No pack becomes empty.
		full.Run("rm", "tree/"+proctest.TreeFile(i), "--wait", "saved")
		delete(kept, proctest.TreeFile(i))
	}
	full.Run("history", "--purge", "--yes")
	w.Eventually("half of what was deleted fits again", func() error {
		if r := full.Try(nil, "put", w.WriteFile("new", proctest.Random(files*size/4)), "new", "--wait", "saved"); r.Status != 0 {
			return fmt.Errorf("%+v", r)
		}
		return nil
	})
	got := full.Tree("tree")
	for name, content := range kept {
		if got[name] != content {
			t.Errorf("%s has changed", name)
		}
	}
	full.Run("verify")
}

func TestWrapsGoFromABtrfsThatIsKeptFull(t *testing.T) {
	t.Parallel()
	w := proctest.New(t)
	devices := w.Circle("a", "b", "c")
	a := devices[0]
	full, disk := onBtrfs(t, w, a)
	a.Run("put", w.MakeTree("tree", 6000, 10), "tree", "--timeout", "5m")
	w.Settle(append(devices, full)...)
	stop := disk.KeepFull()
	defer stop()
	disk.Fill()
	for i, lost := range devices[1:] {
		lost.Stop()
		a.Run("evict", lost.Name, "--yes")
		full.Await("the wraps are gone", func(s api.Status) bool { return len(s.Members) == 3-i && s.StaleEnvelopes == 0 })
	}
}

// That program can take all that the reserve gives up.
func TestALogIsWrittenOnAFullBtrfsWithNoReserveLeft(t *testing.T) {
	t.Parallel()
	needRoot(t)
	w := proctest.New(t)
	full, home := w.Btrfs(w.Path("home")), disk.Dir(w.Path("home"))
	must(t, store.Prepare(home, [8]byte{}))
	reserve, err := store.OpenReserve(home)
	must(t, err)
	must(t, reserve.Refill(0, 30_000))
	_ = reserve.ForEviction(func() error { return syscall.ENOSPC }) // This spends all of it.
	full.Fill()
	defer full.KeepFull()()
	for i := range 12 {
		log := proctest.Random(20_000 + 500*i)
		if must(t, reserve.WriteForEviction("log", []byte(log))); string(w.ReadFile("home/log")) != log {
			t.Fatalf("write %d has left other bytes", i)
		}
	}
}
