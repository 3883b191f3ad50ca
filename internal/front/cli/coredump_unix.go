//go:build unix

package cli

import (
	"os"
	"syscall"
)

// ForbidCoreDumps keeps a crash from writing the process's keys and plaintext
// to disk.
func ForbidCoreDumps() {
	_ = syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}) // Lowering a limit cannot fail.
	// Linux ignores the limit if it pipes dumps to a program, but obeys this
	// list of the kinds of memory to include. Other systems have neither.
	_ = os.WriteFile("/proc/self/coredump_filter", []byte("0"), 0)
}
