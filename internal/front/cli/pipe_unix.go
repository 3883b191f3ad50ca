//go:build unix

package cli

import (
	"os"
	"os/signal"
	"syscall"
)

// takePendingSignals returns once no SIGINT or SIGTERM waits in the kernel for a thread that has yet
// to run. The kernel gives out the lowest number first, so it is enough to wait for a higher one.
func takePendingSignals() {
	last := make(chan os.Signal, 1)
	signal.Notify(last, syscall.SIGWINCH)
	defer signal.Stop(last)
	if syscall.Kill(os.Getpid(), syscall.SIGWINCH) == nil {
		<-last
	}
}
