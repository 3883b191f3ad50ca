//go:build linux || darwin

package mount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// prepare returns the absolute path of an empty directory to mount on.
func prepare(dir, home string) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	if target, err := os.Readlink(dir); err == nil { // fusermount3 will not unmount through a link
		if dir = filepath.Join(filepath.Dir(dir), target); filepath.IsAbs(target) {
			dir = target
		}
	}
	var space syscall.Statfs_t
	if errors.Is(syscall.Statfs(dir, &space), syscall.ENOTCONN) {
		if err := detach(dir); err != nil {
			return "", fmt.Errorf("cannot clear the dead mount on %s: %w", dir, err)
		}
	}
	if home, err := filepath.Abs(home); err == nil && strings.HasPrefix(dir, home+"/") {
		return "", fmt.Errorf("%s is inside the device's home: choose a directory outside it", dir)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", fmt.Errorf("cannot mount: %w", err)
	}
	if isMountPoint(dir) {
		return "", fmt.Errorf("something is already mounted on %s: unmount it, or choose another directory", dir)
	}
	d, err := os.Open(dir)
	if err != nil {
		return "", fmt.Errorf("cannot mount: %w", err)
	}
	defer d.Close()
	if _, err := d.Readdirnames(1); err != io.EOF {
		return "", fmt.Errorf("%s is not empty, and a mount would hide what is in it: "+
			"move those files away, or choose another directory", dir)
	}
	return dir, nil
}

func isMountPoint(dir string) bool {
	var inner, outer syscall.Stat_t
	return syscall.Stat(dir, &inner) == nil && syscall.Stat(dir+"/..", &outer) == nil && inner.Dev != outer.Dev
}
