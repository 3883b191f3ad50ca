// Package cli is the lockbox command line.
//
// A command is a struct with kong tags and a method Run(*env) error, which may
// also ask for a context.Context that ends on SIGINT or SIGTERM.
package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// root is the tree of commands.
type root struct {
	Home string `help:"The device's, hub's or admin's home." env:"LOCKBOX_HOME" type:"path" placeholder:"DIR"`
	JSON bool   `help:"Print one JSON value on standard output."`

	Version versionCmd `cmd:"" group:"Setting up" help:"Print this program's version."`

	// Organisations.

	// Tools.
}

// Exit statuses.
const (
	exitFailed  = 1
	exitUsage   = 2
	exitWaiting = 3
)

// exitError gives an error an exit status other than exitFailed.
type exitError struct {
	error
	status int
}

func (e exitError) Unwrap() error { return e.error }

// usageError marks err as a wrong use of a command.
func usageError(err error) error { return exitError{err, exitUsage} }

// waitError marks err as a change that is safe here, but that others have not
// confirmed in time.
func waitError(err error) error { return exitError{err, exitWaiting} }

func newParser(commands *root, options ...kong.Option) *kong.Kong {
	return kong.Must(commands, append(options,
		kong.Name("lockbox"),
		kong.Description("Keeps one folder encrypted and in step on all your machines."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
	)...)
}

// Main runs one command and returns the exit status.
func Main(args []string, stdin *os.File, stdout, stderr io.Writer) int {
	if len(args) == 0 {
		args = []string{"--help"}
	}
	var commands root
	e := &env{stdin: stdin, stdout: stdout, stderr: stderr}
	parsed, err := newParser(&commands, kong.Writers(stdout, stderr)).Parse(args)
	if err != nil {
		e.notef("lockbox: %v\nRun `lockbox --help` or `lockbox COMMAND --help` to see the usage.", err)
		return exitUsage
	}
	e.homeFlag, e.json = commands.Home, commands.JSON

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	e.interrupted = ctx.Done()
	parsed.BindTo(ctx, (*context.Context)(nil))

	if err := parsed.Run(e); err != nil {
		e.notef("lockbox: %v", err)
		if exit, ok := errors.AsType[exitError](err); ok {
			return exit.status
		}
		return exitFailed
	}
	return 0
}
