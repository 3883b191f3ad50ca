package cli

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// dieOfSignals leaves SIGINT and SIGTERM to the kernel. After signal.Reset they would still
// go through the runtime's handler, whose thread an execve can end first.
func dieOfSignals() {
	const setSize = 8
	var byDefault [4]uint64 // a struct sigaction
	for _, s := range []unix.Signal{unix.SIGINT, unix.SIGTERM} {
		_, _, _ = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(s), uintptr(unsafe.Pointer(&byDefault)), 0, setSize, 0, 0)
	}
}
