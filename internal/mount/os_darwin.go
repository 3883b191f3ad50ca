package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	installHint  = "install macFUSE"
	capabilities = fuse.CAP_ATOMIC_O_TRUNC
)

// detach unmounts dir even if it is in use.
func detach(dir string) error { return unix.Unmount(dir, unix.MNT_FORCE) }
