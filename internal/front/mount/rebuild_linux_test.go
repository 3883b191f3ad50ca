package mount_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestMountGivesErrorsWhileTheIndexIsRebuilt(t *testing.T) {
	const files = 2000
	a, _ := pair(t)
	for i := range files {
		a.world.WriteFile(fmt.Sprint("docs/", i), "text")
	}
	a.Run("put", a.world.Path("docs"), "docs")
	a.Put("work/f", "text")
	a.Stop()
	a.up()
	dirs, _ := filepath.Glob(filepath.Join(a.Home, "store", "index-*"))
	// Only a start opens this file, and a lease holds it up there.
	before := filepath.Join(dirs[0], "before")
	// It is never opened to write, since another test's child could inherit that, and the lease be refused.
	lease, err := os.OpenFile(before, os.O_RDONLY|os.O_CREATE, 0o600)
	must(t, err)
	defer lease.Close()
	_, err = unix.FcntlInt(lease.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	must(t, err)

	inside := a.start(`cd work; exec sh -e`)
	inside.do(`exec 3< f`)
	var mount, mountAfter unix.Statx_t
	must(t, unix.Statx(0, a.dir, 0, unix.STATX_MNT_ID_UNIQUE, &mount))

	a.Pause() // or it might merge the runs meanwhile
	runs, _ := filepath.Glob(filepath.Join(dirs[0], "table-*.run"))
	for _, name := range runs {
		run, err := os.OpenFile(name, os.O_WRONLY, 0)
		must(t, err)
		info, err := run.Stat()
		must(t, err)
		_, err = run.Write(make([]byte, info.Size()))
		must(t, errors.Join(err, run.Close()))
	}
	a.Resume()
	a.world.Eventually("the rebuild has begun", func() error {
		if held, err := unix.FcntlInt(lease.Fd(), unix.F_GETLEASE, 0); err != nil || held == unix.F_UNLCK {
			return err
		}
		_, err := os.ReadDir(a.path("docs")) // This finds the damage.
		return errors.Join(errors.New("it has not"), err)
	})
	if names, err := os.ReadDir(a.dir); err == nil {
		t.Errorf("during the rebuild, the folder lists as %v", names)
	}
	must(t, lease.Close())
	a.world.Eventually("the folder is back", func() error {
		names, err := os.ReadDir(a.path("docs"))
		if err == nil && len(names) != files {
			t.Fatalf("it has %d files", len(names))
		}
		return err
	})
	must(t, unix.Statx(0, a.dir, 0, unix.STATX_MNT_ID_UNIQUE, &mountAfter))
	if mount.Mnt_id != mountAfter.Mnt_id {
		t.Error("the folder was unmounted meanwhile")
	}
	inside.do(`if cat <&3; then exit 1; fi; exec 3<&-; cp f g`)
	a.expect("work/g", "text")
	if a.Stop(); a.mounted() {
		t.Error("a mount is left")
	}
}
