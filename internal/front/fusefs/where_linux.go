package fusefs

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// follow returns where a mount point is now, until stop is called. It cannot be
// renamed itself, but a directory above it can, and takes the mount along.
func follow(dir string) (where func() string, stop func(), _ error) {
	parent, err := unix.Open(filepath.Dir(dir), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, nil, fmt.Errorf("cannot mount on %s: %w", dir, err)
	}
	where = func() string {
		now, err := os.Readlink(fmt.Sprint("/proc/self/fd/", parent))
		if err != nil {
			return dir
		}
		return filepath.Join(now, filepath.Base(dir))
	}
	return where, func() { _ = unix.Close(parent) }, nil
}
