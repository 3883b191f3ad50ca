package winfs

import (
	"syscall"

	"github.com/winfsp/cgofuse/fuse"
	"golang.org/x/sys/windows"
)

// numbers has the C library's number for each of Go's. WinFsp says "access denied" for
// any that it does not know, so those get the nearest that it does.
var numbers = map[syscall.Errno]int{
	0:                    0,
	syscall.EACCES:       fuse.EACCES,
	syscall.EAGAIN:       fuse.EBUSY,
	syscall.EBUSY:        fuse.EBUSY,
	syscall.EDQUOT:       fuse.ENOSPC,
	syscall.EEXIST:       fuse.EEXIST,
	syscall.EFBIG:        fuse.EFBIG,
	syscall.EHOSTDOWN:    fuse.ENETDOWN, // STATUS_HOST_DOWN
	syscall.EINTR:        fuse.EINTR,
	syscall.EINVAL:       fuse.EINVAL,
	syscall.EISDIR:       fuse.EISDIR,
	syscall.ELOOP:        fuse.ELOOP,
	syscall.ENAMETOOLONG: fuse.ENAMETOOLONG,
	syscall.ENOENT:       fuse.ENOENT,
	syscall.ENOSPC:       fuse.ENOSPC,
	syscall.ENOTCONN:     fuse.ENOTCONN,
	syscall.ENOTDIR:      fuse.ENOTDIR,
	syscall.ENOTEMPTY:    fuse.ENOTEMPTY,
	syscall.EPERM:        fuse.EPERM,
	syscall.EROFS:        fuse.EROFS,
	syscall.ESTALE:       fuse.EBUSY,
	syscall.EXDEV:        fuse.EXDEV,

	windows.ERROR_DISK_FULL:           fuse.ENOSPC,
	windows.ERROR_DISK_QUOTA_EXCEEDED: fuse.ENOSPC,
	windows.ERROR_HANDLE_DISK_FULL:    fuse.ENOSPC,
}

func number(errno syscall.Errno) int {
	if n, ok := numbers[errno]; ok {
		return n
	}
	return fuse.EIO
}
