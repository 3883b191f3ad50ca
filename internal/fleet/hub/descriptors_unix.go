//go:build unix

package hub

import (
	"math"
	"syscall"
)

// descriptors returns how many files and sockets this process may have open.
func descriptors() int {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only on a bad argument.
	return int(min(limit.Cur, 1<<24))
}
