//go:build !linux

package cli

import (
	"os"
	"os/signal"
	"syscall"
)

// dieOfSignals has SIGINT and SIGTERM end the process at once.
func dieOfSignals() { signal.Reset(os.Interrupt, syscall.SIGTERM) }
