//go:build linux || darwin

package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// A read or write of a regular file never gives EAGAIN. Programs take that for "no bytes just
// now" and not for a failure: Python ends a copy there, and Go waits for a poll.

func (fs *fileSystem) Read(interrupted <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	result, status := fs.fileIO.Read(interrupted, in, buf)
	return result, asFailure(status)
}

func (fs *fileSystem) Writev(interrupted <-chan struct{}, in *fuse.WriteIn, parts [][]byte) (uint32, fuse.Status) {
	written, status := fs.fileIO.Writev(interrupted, in, parts)
	return written, asFailure(status)
}

func asFailure(status fuse.Status) fuse.Status {
	if status == fuse.EAGAIN {
		return fuse.Status(syscall.EHOSTDOWN)
	}
	return status
}
