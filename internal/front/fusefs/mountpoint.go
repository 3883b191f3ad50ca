//go:build linux || darwin

package fusefs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"lockbox/internal/front/mount"
)

// Prepare returns the absolute path of a directory to mount on.
func (d Driver) Prepare(dir, home string) (string, error) {
	dir, err := mount.Resolve(dir) // fusermount3 will not unmount through a link
	if err != nil {
		return "", fmt.Errorf("cannot mount: %w", err)
	}
	if err := d.ClearDead(dir); err != nil {
		return "", err
	}
	if home, err := mount.Resolve(home); err == nil {
		if err := mount.CheckOutside(dir, home); err != nil {
			return "", err
		}
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", fmt.Errorf("cannot mount: %w", err)
	}
	if isMountPoint(dir) {
		return "", fmt.Errorf("something is already mounted on %s: unmount it, or choose another directory", dir)
	}
	return dir, nil
}

// ClearDead unmounts dir if it has a mount that nothing serves.
func (Driver) ClearDead(dir string) error {
	dir, err := mount.Resolve(dir)
	if err == nil && (isDead(syscall.Statfs(dir, new(syscall.Statfs_t))) || isDead(syscall.Stat(dir, new(syscall.Stat_t)))) {
		err = detach(dir)
	}
	if err != nil {
		return fmt.Errorf("cannot clear the dead mount on %s: %w", dir, err)
	}
	return nil
}

// isDead reports whether an error comes from a mount whose daemon has gone. Linux
// gives the first, and macFUSE the second.
func isDead(err error) bool { return errors.Is(err, syscall.ENOTCONN) || errors.Is(err, syscall.ENXIO) }

// CoverEmpty mounts, and leaves the directory under the mount read-only. A program
// that saves there while the device is down then fails, and leaves no plaintext.
func CoverEmpty(dir string, serve func() error) error {
	bare, err := os.Open(dir)
	if err != nil {
		return fmt.Errorf("cannot mount: %w", err)
	}
	defer bare.Close()
	// fusermount3 wants it writable, and so does whoever must empty it. Another
	// user's directory keeps its mode.
	if info, err := bare.Stat(); err == nil && info.Mode()&0o200 == 0 {
		_ = bare.Chmod(info.Mode() | 0o200)
	}
	if _, err := bare.Readdirnames(1); err != io.EOF {
		return mount.NotEmpty(dir)
	}
	defer func() { _ = bare.Chmod(0o500) }()
	return serve()
}

func isMountPoint(dir string) bool {
	var inner, outer syscall.Stat_t
	return syscall.Stat(dir, &inner) == nil && syscall.Stat(dir+"/..", &outer) == nil && inner.Dev != outer.Dev
}
