package proctest

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// From linux/ext4.h.
const (
	ext4Shutdown   = 0x8004587d
	ext4NoLogFlush = 2
)

const neverSynced = "never synced"

// A Disk is an ext4 image that can be filled, and whose power can be cut. The kernel
// then drops whatever it had not been made to write, journal included. It needs root.
type Disk struct {
	// Bites says that a cut has dropped something.
	Bites bool

	world      *World
	dir, image string
	xfs        bool
}

// Disk moves a directory's files to a disk of their own, which it mounts there.
func (w *World) Disk(dir string) *Disk {
	d := &Disk{world: w, dir: dir, image: dir + ".image"}
	d.run("mkfs.ext4", "-q", "-d", dir, d.image, "400M")
	d.mount()
	w.t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) }) // A failed run may have left it unmounted.
	return d
}

// Btrfs mounts an empty btrfs at a new directory. Its power cannot be cut.
func (w *World) Btrfs(dir string) *Disk { return w.emptyDisk(dir, "btrfs", "256M") }

// XFS is the same for XFS.
func (w *World) XFS(dir string) *Disk { return w.emptyDisk(dir, "xfs", "320M") }

func (w *World) emptyDisk(dir, kind, size string) *Disk {
	d := &Disk{world: w, dir: dir, image: dir + ".image", xfs: kind == "xfs"}
	w.check(os.Mkdir(dir, 0o700))
	d.run("truncate", "-s", size, d.image)
	d.run("mkfs."+kind, "-q", d.image)
	d.mount()
	w.t.Cleanup(func() { _ = unix.Unmount(dir, unix.MNT_DETACH) }) // Nothing more could be done.
	return d
}

func (d *Disk) run(command ...string) {
	if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		d.world.t.Fatalf("%q: %v: %s", command, err, out)
	}
}

func (d *Disk) mount() {
	options := "loop,commit=600"
	if d.xfs {
		options = "loop"
	}
	d.run("mount", "-o", options, d.image, d.dir)
	d.world.check(os.Chmod(d.dir, 0o700))
}

// Fail makes every later write and fsync give an error.
func (d *Disk) Fail() {
	root, err := os.Open(d.dir)
	d.world.check(err)
	d.world.check(unix.IoctlSetPointerInt(int(root.Fd()), ext4Shutdown, ext4NoLogFlush))
	d.world.check(root.Close())
}

// CutPower kills the node that uses the disk, and brings back what had reached the image.
func (d *Disk) CutPower(n *Node) {
	w, canary := d.world, filepath.Join(d.dir, "canary")
	n.Pause()
	written := os.WriteFile(canary, []byte(neverSynced), 0o600) == nil // The disk may be full.
	d.Fail()
	n.Kill()

	// It mounts a copy, as another mount namespace may keep the old one alive.
	w.check(unix.Unmount(d.dir, unix.MNT_DETACH))
	d.run("cp", "--sparse=always", d.image, d.image+".next")
	w.check(os.Rename(d.image+".next", d.image))
	d.mount()
	data, _ := os.ReadFile(canary) // It may be gone altogether.
	d.Bites = d.Bites || written && string(data) != neverSynced
}

// Fill takes all the free space, as another program might, and returns how to give it back.
func (d *Disk) Fill() (free func()) {
	w, name := d.world, filepath.Join(d.dir, "filler")
	f, err := os.Create(name)
	w.check(err)
	for size, step := int64(0), int64(64<<20); step >= 1024; {
		if unix.Fallocate(int(f.Fd()), 0, size, step) == nil {
			size += step
		} else {
			step /= 4
		}
	}
	w.check(f.Sync())
	w.check(f.Close())
	return func() { w.check(os.Remove(name)); d.run("sync", "-f", d.dir) }
}

// KeepFull goes on taking whatever becomes free, as a download that retries does.
func (d *Disk) KeepFull() (stop func()) {
	f, err := os.Create(filepath.Join(d.dir, "download"))
	d.world.check(err)
	var filler sync.WaitGroup
	filler.Go(func() {
		for block := make([]byte, 4096); ; {
			if _, err := f.Write(block); errors.Is(err, os.ErrClosed) {
				return
			} else if err != nil {
				time.Sleep(time.Millisecond)
			}
		}
	})
	return func() { _ = f.Close(); filler.Wait() } // Its bytes are of no use.
}
