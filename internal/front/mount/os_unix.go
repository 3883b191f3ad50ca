//go:build linux || darwin

package mount

import (
	"errors"
	"syscall"
)

func lifeOf(id uint32, started uint64) life {
	const digests = 1<<(32-idBits) - 1
	return life(id) | life(1+started%digests)<<idBits
}

func hasExited(id uint32) bool { return errors.Is(syscall.Kill(int(id), 0), syscall.ESRCH) }

// isFull reports whether a directory's disk is known to have no room for a large write.
func isFull(dir string) bool {
	var space syscall.Statfs_t
	return syscall.Statfs(dir, &space) == nil && space.Blocks > 0 && space.Bavail*uint64(space.Bsize) < 1<<20
}
