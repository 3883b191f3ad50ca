package replica

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/storage/store"
)

// hookedDisk asks a function ahead of each call that makes, syncs or removes a new file.
type hookedDisk struct {
	disk.FS
	before func(call, name string) error
}

func (d hookedDisk) Create(name string) (disk.File, error) {
	if err := d.before("create", name); err != nil {
		return nil, err
	}
	f, err := d.FS.Create(name)
	return hookedFile{f, name}, err
}

func (d hookedDisk) Remove(name string) error {
	if err := d.before("remove", name); err != nil {
		return err
	}
	return d.FS.Remove(name)
}

type hookedFile struct {
	disk.File
	name string
}

func (d hookedDisk) Sync(files ...disk.File) error {
	files = slices.Clone(files)
	for i, f := range files {
		if hooked, ok := f.(hookedFile); ok {
			if err := d.before("sync", hooked.name); err != nil {
				return err
			}
			files[i] = hooked.File
		}
	}
	return d.FS.Sync(files...)
}

func (n *node) reconcile() {
	n.alarms[Reconcile].Soon()
	n.Do(Reconcile)
}

// hook restarts the device on a hookedDisk.
func (n *node) hook(before func(call, name string) error) {
	n.restart(func() { n.cfg.Disk = hookedDisk{n.cfg.Disk, before} })
}

// kill ends the run with nothing more written.
func (n *node) kill() {
	n.mu.Do(func() { n.health.stop(ErrClosed) })
	n.snapshots.close()
	n.w.step()
}

// rewriteFirst writes the oldest segment anew.
func (n *node) rewriteFirst() {
	n.archive.shelf.Condemn(n.archive.shelf.Numbers(0)[0])
	n.Do(Rewrap)
}

func TestHalfRemovedAtticBringsNothingBack(t *testing.T) {
	w, n := newWorld(t, "a")
	a := n[0]
	a.put("deleted", []byte("text"))
	a.restart(func() {})
	a.remove("deleted")
	a.put("kept", []byte("text"))
	w.settle()
	a.rewriteFirst()

	removals := 0
	a.cfg.Tenure[0]++
	must.Get(0, Create(a.cfg.Disk, a.cfg.Tenure, a.Log()))
	a.hook(func(call, name string) error {
		if call == "remove" && strings.HasSuffix(name, ".seg") {
			if removals++; removals == 2 {
				return syscall.EIO
			}
		}
		return nil
	})
	w.stepUntil(func() bool { return a.Err() != nil })
	a.kill()
	a.open()
	w.run(time.Second)
	a.wantCurrent()
	a.wantFile("kept", []byte("text"))
	if data, err := a.read("deleted"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a deleted file reads as %q and %v", data, err)
	}
}

func TestDiskThatFillsBetweenTwoAtticsOnlyDelaysTheSecond(t *testing.T) {
	w, n := newWorld(t, "a")
	a := n[0]
	a.stalled = true
	for _, name := range []string{"first", "second"} {
		a.put(name, []byte(name))
		must.Get(0, Create(a.cfg.Disk, [8]byte{a.cfg.Tenure[0] + 1}, a.Log()))
		a.restart(func() { a.cfg.Tenure[0]++ })
	}
	var full, freed bool
	a.hook(func(call, name string) error {
		if full = full || strings.HasPrefix(name, store.IndexDir([8]byte{1})); full && !freed && call == "create" {
			return syscall.ENOSPC
		}
		return nil
	})
	a.stalled = false
	w.run(time.Second)
	freed = true
	w.run(2 * retryTime)
	a.wantFile("first", []byte("first"))
	a.wantFile("second", []byte("second"))
	a.wantCurrent()
}

func TestDiskWithNoInodesLeftStaysFull(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, full, refusals := n[0], false, 0
	a.put("old", []byte("text"))
	a.hook(func(call, _ string) error {
		if !full || call != "create" {
			return nil
		}
		if refusals++; refusals > 100 {
			full = false
			t.Error("the device tries again without a pause")
		}
		return syscall.ENOSPC
	})
	w.connectAll()
	full = true
	a.rewriteFirst()
	w.run(2 * retryTime)
	if !a.Status().DiskFull {
		t.Error("the status does not say that the disk is full")
	}
	full = false
	w.run(2 * retryTime)
	a.put("file", []byte("text"))
}

// newReturning has a device begin a new tenure, with one file of the last that
// only it holds. It is connected, and stalled before it can bring that back.
func newReturning(t *testing.T) (w *world, a, peer *node) {
	w, n := newWorld(t, "a", "b")
	a = n[0]
	w.isolate(a)
	a.put("only here", []byte("text"))
	a.restart(func() { a.cfg.Tenure[0]++ })
	a.stalled = true
	w.connectAll()
	return w, a, n[1]
}

func TestReturningDeviceDeniesNoFileThatItHasYetToBringBack(t *testing.T) {
	_, a, _ := newReturning(t)
	a.wantDoubt("only here")
	if a.readyNow() == nil {
		t.Error("a read would not wait")
	}
	a.reconcile()
	must.Get(0, a.readyNow())
	a.wantFile("only here", []byte("text"))
}

func TestFilesOfAnEarlierTenureAreNotSyncedUntilBroughtBack(t *testing.T) {
	w, a, peer := newReturning(t)
	barrier := a.Barrier(Synced)
	w.run(time.Second)
	for range 2 {
		if a.mayLeave() {
			t.Error("the device could leave with the only copy")
		}
		a.wantLevel(barrier, Synced, false)
		a.reconcile()
	}
	a.stalled = false
	w.run(time.Second)
	a.wantLevel(barrier, Synced, true)
	peer.wantFile("only here", []byte("text"))
}

func TestReturningDeviceSaysThatItsNewestVersionIsDamaged(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a := n[0]
	w.isolate(a)
	a.write("f0")
	newest := a.put("f", random(1000))
	w.run(time.Second)
	a.damage(newest)
	a.scrub()
	a.restart(func() { a.cfg.Tenure[0]++ })
	w.connectAll()
	var reads []string
	for _, e := range must.Get(a.archive.tree.List("")) {
		if data, err := a.read(e.Path); errors.Is(err, ErrDamaged) {
			reads = append(reads, "damaged")
		} else {
			reads = append(reads, string(data))
		}
	}
	if slices.Sort(reads); !slices.Equal(reads, []string{"damaged", "f0"}) {
		t.Errorf("its files read as %q", reads)
	}
	w.wantEverywhere(n, "f0")
}
