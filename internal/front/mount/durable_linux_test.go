package mount_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lockbox/test/proctest"
)

func TestSyncAndStopSaveMappedWrites(t *testing.T) {
	a, _ := serialPair(t) // another test's child would close the file too
	const size = 16 << 20
	a.sh(fmt.Sprint(`truncate -s `, size, ` f; sync f`))
	mapped := mapFile(a, "f", size)
	defer func() { must(t, unix.Munmap(mapped)) }()
	for i, save := range []func(){func() { a.Run("sync", "--wait", "saved") }, func() { a.Stop(); a.up() }} {
		want := noise(size + i)[i:]
		copy(mapped, want)
		if save(); a.Cat("f") != string(want) {
			t.Errorf("save %d left some of the mapped writes out", i)
		}
	}
}

func TestSynchronousWritesSurviveAKill(t *testing.T) {
	a, _ := serialPair(t) // another test's child would close the files too
	a.write("emptied", "old")
	for name, flags := range map[string]int{"new": os.O_CREATE | unix.O_DSYNC, "emptied": os.O_TRUNC | unix.O_SYNC} {
		_, err := a.open(name, os.O_WRONLY|flags).WriteString(name)
		must(t, err)
	}
	_, err := unix.Pwritev2(int(a.open("once", os.O_WRONLY|os.O_CREATE).Fd()), [][]byte{[]byte("once")}, 0, unix.RWF_DSYNC)
	must(t, err)
	a.kill()
	a.up()
	a.expectFiles(".", "new", "emptied", "once")
}

func TestRewriteThatLacksAWriteIsDropped(t *testing.T) {
	need(t)
	disk := t.TempDir()
	if err := unix.Mount("tmpfs", disk, "tmpfs", 0, "size=300m,mode=700"); err != nil {
		t.Skipf("making a small disk: %v", err)
	}
	t.Cleanup(func() { must(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	a := newDevice(t, proctest.New(t), "laptop")
	must(t, os.Symlink(disk, a.Home))
	a.Init()
	a.up()
	a.sh(`echo whole > given-up; echo whole > retried; sync given-up retried`)
	var space unix.Statfs_t
	must(t, unix.Statfs(disk, &space))
	must(t, unix.Mount("", disk, "", unix.MS_REMOUNT, fmt.Sprint("nr_blocks=", space.Blocks-space.Bfree)))
	want := noise(40 << 20) // more than the editor keeps in memory
	givenUp, retried := a.open("given-up", os.O_WRONLY|os.O_TRUNC), a.open("retried", os.O_WRONLY|os.O_TRUNC)
	_, first := givenUp.Write(want)
	done, second := retried.Write(want)
	if !errors.Is(first, unix.ENOSPC) || !errors.Is(second, unix.ENOSPC) {
		t.Fatalf("the writes gave %v and %v", first, second)
	}
	must(t, unix.Mount("", disk, "", unix.MS_REMOUNT, "size=300m"))
	a.world.Eventually("the write is made good", func() error {
		n, err := retried.Write(want[done:])
		done += n
		return err
	})
	must(t, retried.Close())
	if err := givenUp.Close(); !errors.Is(err, unix.ENOSPC) {
		t.Errorf("closing the file that lacks a write gave %v", err)
	}
	a.eventually("given-up", "whole\n")
	if got := a.Cat("retried"); got != string(want) || strings.Contains(a.Run("ls"), "(") {
		t.Errorf("the other file has %d bytes, among %s", len(got), a.Run("ls"))
	}
}
