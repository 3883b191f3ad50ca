//go:build unix

package api

import "syscall"

func descriptorLimit() uint64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for a wrong argument.
	return limit.Cur
}
