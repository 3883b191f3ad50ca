//go:build unix

package disk

import (
	"os"
	"syscall"
)

// noRoom has the errors, besides ENOSPC, that mean a full disk.
var noRoom = []error{syscall.EDQUOT}

// badBlock has those, besides EIO, that mean a block which cannot be read.
var badBlock = []error{syscall.EBADMSG}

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

// MakePrivate makes a directory that only this user can open, unless it is there.
func MakePrivate(dir string) error { return os.MkdirAll(dir, 0o700) }

func openFile(path string, flag int) (*os.File, error) { return os.OpenFile(path, flag, 0o600) }
func rename(from, to string) error                     { return os.Rename(from, to) }
func remove(path string) error                         { return os.Remove(path) }
func truncate(f *os.File, size int64) error            { return f.Truncate(size) }
