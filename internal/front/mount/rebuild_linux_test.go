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
	if _, err := os.ReadDir(a.path("docs")); err == nil {
		t.Fatal("the damage was not found")
	}
	a.world.Eventually("the folder is back", func() error {
		names, err := os.ReadDir(a.path("docs"))
		if err == nil && len(names) != files || errors.Is(err, os.ErrNotExist) {
			t.Fatalf("it has %d files: %v", len(names), err)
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
