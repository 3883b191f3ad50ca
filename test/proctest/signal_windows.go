package proctest

import "syscall"

// Windows cannot pause a process by signal, and refuses these.
const (
	pauseSignal  = syscall.Signal(19)
	resumeSignal = syscall.Signal(18)
)
