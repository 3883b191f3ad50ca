//go:build unix

package disk

import (
	"os"
	"syscall"
)

// noRoom has the errors, besides ENOSPC, that mean a full disk.
var noRoom = []error{syscall.EDQUOT}

func syncDir(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}

// Space implements FS.
func (d Dir) Space() (free, total int64, err error) {
	var s syscall.Statfs_t
	err = syscall.Statfs(string(d), &s)
	return int64(s.Bavail) * int64(s.Bsize), int64(s.Blocks) * int64(s.Bsize), err //nolint:unconvert // the types differ by system
}
