package mount_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"lockbox/test/proctest"
)

func noise(n int) []byte {
	p := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(p)
	return p
}

// onSmallDisk starts a device whose home is a disk of 48 MiB.
func onSmallDisk(t *testing.T) *device {
	need(t)
	disk := t.TempDir()
	if err := unix.Mount("tmpfs", disk, "tmpfs", 0, "size=48m,mode=700"); err != nil {
		t.Skipf("making a small disk: %v", err)
	}
	t.Cleanup(func() { must(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	a := newDevice(t, proctest.New(t), "laptop")
	must(t, os.Symlink(disk, a.Home))
	a.Init()
	a.up()
	return a
}

func TestClosingAMappedFileOnAFullDiskFails(t *testing.T) {
	a := onSmallDisk(t)
	a.write("f", string(noise(1<<20)))
	a.Run("sync", "--wait", "saved")
	closeMapped := func(access int) error {
		f := a.open("f", os.O_RDWR)
		mapped, err := unix.Mmap(int(f.Fd()), 0, 1<<20, access, unix.MAP_SHARED)
		must(t, err)
		defer func() { must(t, unix.Munmap(mapped)) }()
		return f.Close()
	}
	must(t, closeMapped(unix.PROT_READ|unix.PROT_WRITE))
	filler := filepath.Join(a.Home, "filler")
	if err := os.WriteFile(filler, make([]byte, 48<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("filling the disk gave %v", err)
	}
	defer os.Remove(filler)
	must(t, closeMapped(unix.PROT_READ))
	if err := closeMapped(unix.PROT_READ | unix.PROT_WRITE); !errors.Is(err, unix.ENOSPC) {
		t.Errorf("closing gave %v", err)
	}
}

func TestFullDisk(t *testing.T) {
	a := onSmallDisk(t) // not parallel: on old kernels, another test's child would save half the file
	a.write("old", "old")
	a.write("doomed", "doomed")
	f := a.open("old", os.O_WRONLY|os.O_TRUNC)
	_, err := f.Write(noise(80 << 20))
	if !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("writing too much gave %v", err)
	}
	must(t, os.Remove(a.path("doomed")))
	if err := f.Close(); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("closing gave %v", err)
	}
	a.world.Eventually("there is room again", func() error { return os.WriteFile(a.path("new"), noise(10<<20), 0o644) })
	a.expect("old", "old")
	a.expect("new", string(noise(10<<20)))
}

func TestDamageIsNeverServed(t *testing.T) {
	a, b := pair(t)
	want := string(noise(6 << 20))
	a.write("f", want)
	a.write("other", "fine")
	sync(a, b)
	a.Stop()
	b.Stop()
	flipBitInLargestFile(t, filepath.Join(b.Home, "store"))
	b.up()
	if _, err := os.ReadFile(b.path("f")); !errors.Is(err, unix.EIO) {
		t.Fatalf("reading a damaged file gave %v", err)
	}
	b.expect("other", "fine")
	a.up()
	a.world.Eventually("the file is repaired", func() error {
		_, err := os.ReadFile(b.path("f"))
		return err
	})
	b.expect("f", want)
}

func TestRefusedWriteMakesNoVersion(t *testing.T) {
	a, b := pair(t)
	a.write("f", string(noise(6<<20)))
	sync(a, b)
	a.Stop()
	b.Stop()
	flipBitInLargestFile(t, filepath.Join(b.Home, "store"))
	b.up()
	f := b.open("f", os.O_RDWR)
	var off int64
	for one := make([]byte, 1); ; off += 4096 {
		if _, err := f.ReadAt(one, off); errors.Is(err, unix.EIO) {
			break
		} else if err != nil {
			t.Fatalf("no damage was met before %d: %v", off, err)
		}
	}
	// A write of part of a block needs the rest of it.
	if _, err := f.WriteAt([]byte("new"), off+1); !errors.Is(err, unix.EIO) {
		t.Fatalf("writing into the damage gave %v", err)
	}
	a.up()
	a.write("f", "newer")
	sync(a, b)
	must(t, f.Close())
	sync(b, a)
	a.expect("f", "newer")
	if names, err := os.ReadDir(a.path("")); err != nil || len(names) != 1 {
		t.Errorf("the folder has %v: %v", names, err)
	}
}

func flipBitInLargestFile(t *testing.T, root string) {
	var name string
	var largest []byte
	must(t, filepath.WalkDir(root, func(path string, _ os.DirEntry, err error) error {
		stored, _ := os.ReadFile(path)
		if stored = bytes.TrimRight(stored, "\x00"); len(stored) > len(largest) { // reserved space is zeros
			name, largest = path, stored
		}
		return err
	}))
	f, err := os.OpenFile(name, os.O_WRONLY, 0)
	must(t, err)
	_, err = f.WriteAt([]byte{largest[len(largest)/2] ^ 1}, int64(len(largest)/2))
	must(t, errors.Join(err, f.Close()))
}

func TestEmptiedDeviceRefills(t *testing.T) {
	a, b := pair(t)
	a.write("f", "kept")
	sync(a, b)
	a.Stop()
	b.Stop()
	must(t, errors.Join(os.RemoveAll(filepath.Join(b.Home, "store")), os.Remove(filepath.Join(b.Home, "identity", "log"))))
	b.up()
	if _, err := os.Stat(b.path("f")); !errors.Is(err, unix.EAGAIN) {
		t.Errorf("a device with nothing says %v", err)
	}
	a.up()
	a.world.Settle(a.Node, b.Node)
	b.expect("f", "kept")
}

func TestGetOnAFullDiskGivesNoOutdatedFile(t *testing.T) {
	a := onSmallDisk(t)
	b := newDevice(t, a.world, "desktop")
	b.Join(a.Node)
	b.up()
	a.sh(`mkdir d other; echo old > d/changed; echo same > other/same; echo same > d/same`)
	sync(a, b)
	a.Stop()
	filler := filepath.Join(a.Home, "filler")
	if err := os.WriteFile(filler, make([]byte, 48<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("filling the disk gave %v", err)
	}
	defer os.Remove(filler)
	b.sh(`cd d; for i in $(seq 30); do head -c 9000 /dev/urandom > $i; done; echo new > changed; sync changed`)
	a.up()
	a.world.Eventually("it knows that the file has changed", func() error {
		if a.Try(nil, "cat", "d/changed").Stdout == "old\n" {
			return errors.New("it gives the old file")
		}
		return nil
	})
	out := a.world.Path("out")
	status := a.Try(nil, "get", "d", out).Status
	if got, _ := os.ReadFile(out + "/changed"); string(got) == "old\n" {
		t.Errorf("get exits %d with the old file", status)
	}
	a.Run("get", "other", a.world.Path("other"))

	// The rest can be found and deleted, though nothing passes it off as all that there is.
	if ls := a.Try(nil, "ls", "d"); ls.Stdout != "d/changed\nd/same\n" || ls.Status == 0 {
		t.Errorf("ls exits %d with %q", ls.Status, ls.Stdout)
	}
	if names, err := os.ReadDir(a.path("d")); len(names) != 2 || !errors.Is(err, unix.EAGAIN) {
		t.Errorf("the mount lists %v, and says %v", names, err)
	}
	if got, _ := os.ReadFile(a.path("d/changed")); string(got) == "old\n" {
		t.Error("after a listing the mount gives the old file")
	}
	a.sh(`rm -r d || true; ! test -e d/same`)
}
