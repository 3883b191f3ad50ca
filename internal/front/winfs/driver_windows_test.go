package winfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"lockbox/internal/base/must"
	"lockbox/internal/front/mount"
	"lockbox/internal/front/place"
)

func TestDeviceRunsWithoutWinFsp(t *testing.T) {
	if loadWinFsp() == nil {
		t.Skip("this machine has WinFsp")
	}
	d, opts := newDevice(t)
	m := must.Get(mount.Start("L:", d.Files(), opts))
	defer m.Close()
	if err := m.Err(); !errors.Is(err, errNoWinFsp) {
		t.Errorf("the mount says: %v", err)
	}
}

func TestMountPoints(t *testing.T) {
	home, dir := t.TempDir(), t.TempDir()
	if got := must.Get(Driver{}.Prepare(`l:\`, home)); got != "L:" {
		t.Errorf("the drive is %q", got)
	}
	if _, err := (Driver{}).Prepare(filepath.Join(home, "in"), home); err == nil {
		t.Error("a directory in the home was taken")
	}
	file := filepath.Join(dir, place.File)
	must.Get(0, os.WriteFile(file, place.Place{Home: home, Path: "/"}.Marshal(), 0o600))
	if at, _ := place.Of(dir); at != nil {
		t.Error("a plain directory was taken for a mount")
	}
	for _, taken := range []string{"C:", file, dir} {
		if err := vacate(taken); !errors.As(err, new(mount.Obstacle)) {
			t.Errorf("%s: %v", taken, err)
		}
	}
	must.Get(0, errors.Join(os.Remove(file), vacate(dir), vacate(dir)))
	if _, err := os.Lstat(dir); err == nil {
		t.Error("the empty directory is still in WinFsp's way")
	}
}
