//go:build linux || darwin

package place

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// readAttr returns nothing for a directory that is in no mount, and fs.ErrNotExist for
// what is not a directory.
func readAttr(dir string) ([]byte, error) {
	info, err := os.Lstat(dir)
	if err == nil && !info.IsDir() || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ENAMETOOLONG) || errors.Is(err, fs.ErrNotExist) {
		return nil, fs.ErrNotExist
	}
	value := make([]byte, 64<<10) // the most that an attribute holds
	switch n, err := unix.Lgetxattr(dir, Attr, value); err {
	case nil:
		return value[:n], nil
	case unix.ENOTCONN, unix.ENXIO, unix.ESTALE, unix.ECONNABORTED:
		return nil, ErrStale
	}
	return nil, nil
}
