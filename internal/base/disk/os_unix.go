//go:build unix

package disk

import (
	"errors"
	"os"
	"syscall"
)

// noRoom has the errors, besides ENOSPC, that mean a full disk.
var noRoom = []error{syscall.EDQUOT}

// badBlock has those, besides EIO, that mean a block which cannot be read.
var badBlock = []error{syscall.EBADMSG}

func syncDir(path string) error {
	f, err := openFile(path, os.O_RDONLY)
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

// openFile spares the five system calls with which os.OpenFile finds out that a file cannot be polled.
func openFile(path string, flag int) (*os.File, error) {
	for {
		fd, err := syscall.Open(path, flag|syscall.O_CLOEXEC, 0o600)
		if err == nil {
			return os.NewFile(uintptr(fd), path), nil
		} else if !errors.Is(err, syscall.EINTR) {
			return nil, &os.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

func rename(from, to string) error          { return os.Rename(from, to) }
func remove(path string) error              { return os.Remove(path) }
func truncate(f *os.File, size int64) error { return f.Truncate(size) }
