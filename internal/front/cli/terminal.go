package cli

import (
	"context"
	"io"
	"log"
	"os"
	"os/signal"
	"syscall"

	"lockbox/internal/base/outlet"
)

// serverLog returns where a command that serves others writes its log. A reader
// that stalls or goes away costs lines of it, and nothing else.
func (e *env) serverLog() io.Writer {
	survivePipe()
	out := outlet.New(e.stderr)
	log.SetOutput(out) // for libraries
	return out
}

// survivePipe makes a write to a closed pipe fail, where it would kill the process.
func survivePipe() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

// surviveTerminal makes the closing of the terminal an orderly stop, unless nohup is
// in force. That lasts until the process exits, since a shell and the kernel each send a hang-up.
func surviveTerminal(ctx context.Context) (context.Context, context.CancelFunc) {
	if !signal.Ignored(syscall.SIGHUP) {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
		return signal.NotifyContext(ctx, syscall.SIGHUP)
	}
	return context.WithCancel(ctx)
}
