// Package cli is the lockbox command line.
//
// A command is a struct with kong tags and a method Run(*env) error, which may
// also ask for a context.Context that ends on SIGINT or SIGTERM, and for the
// *api.Client of the device in the home.
package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"reflect"
	"strings"
	"syscall"

	"github.com/alecthomas/kong"

	"lockbox/internal/base/wipe"
	"lockbox/internal/front/api"
	"lockbox/internal/front/service"
)

// commonFlags are the flags of every command.
type commonFlags struct {
	Home string `help:"The device's, hub's or admin's home." env:"LOCKBOX_HOME" placeholder:"DIR"`
	JSON bool   `help:"Print one JSON value on standard output."`
}

// root is the tree of commands.
type root struct {
	Common commonFlags `embed:""`

	Open    openCmd    `cmd:"" group:"Setting up" help:"Open Lockbox in a browser, to set it up, start it, unlock it or use it."`
	Init    initCmd    `cmd:"" group:"Setting up" help:"Found a circle, with this as its first device."`
	Up      upCmd      `cmd:"" group:"Setting up" help:"Run the device until it is told to stop."`
	Down    downCmd    `cmd:"" group:"Setting up" help:"Save what is open, and stop the device."`
	Invite  inviteCmd  `cmd:"" group:"Setting up" help:"Print a one-time code with which another device can join."`
	Join    joinCmd    `cmd:"" group:"Setting up" help:"Join a circle with an invite code."`
	Rescue  rescueCmd  `cmd:"" group:"Setting up" help:"Get back into your circle on a new machine, with no other device on."`
	Adopt   adoptCmd   `cmd:"" group:"Setting up" help:"Have the circle use a personal hub, or none."`
	Service serviceCmd `cmd:"" group:"Setting up" help:"Start the device at login."`

	RecoveryKey recoveryKeyCmd `cmd:"" group:"Setting up" help:"Print a secret that opens a backup of this home."`

	Put       putCmd       `cmd:"" group:"Files" help:"Save a file or a tree in the folder."`
	Get       getCmd       `cmd:"" group:"Files" help:"Write a file or a tree out to the local disk."`
	Cat       catCmd       `cmd:"" group:"Files" help:"Print a file."`
	Ls        lsCmd        `cmd:"" group:"Files" help:"List files."`
	Mv        mvCmd        `cmd:"" group:"Files" help:"Move or rename."`
	Rm        rmCmd        `cmd:"" group:"Files" help:"Delete."`
	Mkdir     mkdirCmd     `cmd:"" group:"Files" help:"Make a directory."`
	Pin       pinCmd       `cmd:"" group:"Files" help:"Fetch a file or tree, and keep it on this device."`
	Unpin     unpinCmd     `cmd:"" group:"Files" help:"Let a pinned file or tree leave the cache again."`
	Unignore  unignoreCmd  `cmd:"" group:"Files" help:"Sync the ignored files that no rule covers any more."`
	History   historyCmd   `cmd:"" group:"Files" help:"List a path's versions."`
	Restore   restoreCmd   `cmd:"" group:"Files" help:"Bring back a version, or undo what a device changed."`
	Conflicts conflictsCmd `cmd:"" whole:"" group:"Files" help:"List the conflict copies."`
	Export    exportCmd    `cmd:"" group:"Files" help:"Write the files out of a home, with no daemon and no network."`

	Status  statusCmd  `cmd:"" whole:"" group:"Checking" help:"Say whether it is safe to close the lid."`
	Sync    syncCmd    `cmd:"" whole:"" group:"Checking" help:"Collect from the depot, and wait until this device and those online hold the same files."`
	Events  eventsCmd  `cmd:"" group:"Checking" help:"Print conflicts, evictions, mass changes and work with one copy, as the desktop is told of them."`
	Inspect inspectCmd `cmd:"" group:"Checking" help:"Show who can read a file and who holds it."`
	Verify  verifyCmd  `cmd:"" whole:"" group:"Checking" help:"Check every stored byte, and repair damage from peers."`
	Doctor  doctorCmd  `cmd:"" group:"Checking" help:"Explain why a member or a hub cannot be reached, or check a mount."`

	Pause   pauseCmd   `cmd:"" group:"Transfers" help:"Stop all transfers, and keep the folder open."`
	Resume  resumeCmd  `cmd:"" group:"Transfers" help:"Let transfers go on."`
	Metered meteredCmd `cmd:"" group:"Transfers" help:"Say whether to fetch only what is read."`
	Limit   limitCmd   `cmd:"" group:"Transfers" help:"Show or change the limits on upload and download."`

	Devices devicesCmd `cmd:"" group:"Devices" help:"List the circle's devices."`
	Lock    lockCmd    `cmd:"" group:"Devices" help:"Save what is open, and clear this device's keys and files from memory."`
	Unlock  unlockCmd  `cmd:"" group:"Devices" help:"Bring a locked device back."`
	Evict   evictCmd   `cmd:"" group:"Devices" help:"Remove a lost device."`
	Recover recoverCmd `cmd:"" group:"Devices" help:"Take the last work of a removed device from the depot."`
	Leave   leaveCmd   `cmd:"" group:"Devices" help:"Take this device out of its circle."`
	Phrase  phraseCmd  `cmd:"" group:"Devices" help:"Replace the owner phrase."`
	Standby standbyCmd `cmd:"" group:"Devices" help:"Make or remove the key that a rescue needs."`
	Log     logCmd     `cmd:"" group:"Devices" help:"Show the membership history."`

	Hub   hubCmd   `cmd:"" group:"Organisations" help:"Run an organisation's hub, or a personal one, in the foreground."`
	Admin adminCmd `cmd:"" group:"Organisations" help:"Enrol users, evict lost devices and run the hubs."`

	UI         uiCmd         `cmd:"" name:"ui" group:"Tools" help:"Serve a web page for this device: its status, devices, conflicts and history."`
	Demo       demoCmd       `cmd:"" group:"Tools" help:"Play a day apart, a lost laptop, a stale writer and a rescue on real processes, and check the outcome."`
	Completion completionCmd `cmd:"" group:"Tools" help:"Print a shell's completion script."`
	Version    versionCmd    `cmd:"" group:"Tools" help:"Print this program's version."`
	Complete   completeCmd   `cmd:"" hidden:""`
	Manual     manualCmd     `cmd:"" hidden:""`

	Errand      errandCmd      `cmd:"" hidden:""`
	Signer      signerCmd      `cmd:"" hidden:""`
	MountHelper mountHelperCmd `cmd:"" hidden:""`
}

// grammarFor returns a new root, cut down to the named command if there is one.
// Reading the tags of all the others would be a quarter of a short command's time.
func grammarFor(command string) (grammar any, common *commonFlags) {
	t := reflect.TypeFor[root]()
	if field, ok := t.FieldByNameFunc(func(name string) bool { return strings.ToLower(name) == command }); ok && field.Index[0] > 0 {
		t = reflect.StructOf([]reflect.StructField{t.Field(0), field})
	}
	value := reflect.New(t)
	return value.Interface(), value.Elem().Field(0).Addr().Interface().(*commonFlags)
}

func newParser(grammar any, options ...kong.Option) *kong.Kong {
	return kong.Must(grammar, append(options,
		kong.Name("lockbox"),
		kong.Description("Keeps one folder encrypted and in step on all your machines."),
		kong.KindMapper(reflect.String, kong.MapperFunc(exactString)),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
	)...)
}

// exactString stands in for kong's own decoder, which passes arguments through
// JSON and so alters file names that are not UTF-8.
func exactString(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("string")
	target.SetString(token.String())
	return err
}

// Main runs one command and returns the exit status. One that has had the owner phrase
// ends the process itself, by wipe.Exit.
func Main(args []string, stdin *os.File, stdout, stderr io.Writer) int {
	e := &env{stdin: stdin, stdout: stdout, stderr: stderr}
	status := e.runCommand(args)
	if e.hadPhrase {
		wipe.Exit(status)
	}
	return status
}

func (e *env) runCommand(args []string) int {
	if len(args) == 0 {
		args = []string{"--help"}
	} else if args[0] == "--version" { // It cannot be a flag of the root, since cat and restore have their own.
		args = append([]string{"version"}, args[1:]...)
	}
	honourZone()
	grammar, common := grammarFor(args[0])
	parsed, err := newParser(grammar, kong.Writers(e.stdout, e.stderr)).Parse(args)
	if err != nil {
		e.notef("lockbox: %v\nRun `lockbox --help` or `lockbox COMMAND --help` to see the usage.", err)
		return exitUsage
	}
	e.homeFlag, e.json, e.daemon = common.Home, common.JSON, parsed.Command() == "up"

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	e.interrupted = ctx.Done()
	parsed.BindTo(ctx, (*context.Context)(nil))

	if err = errors.Join(parsed.BindSingletonProvider(e.client), e.resolvePaths(ctx, parsed.Selected())); err == nil {
		err = parsed.Run(e)
	}
	if err = cmp.Or(err, e.unwritten); err == nil {
		return 0
	}
	if failure, ok := errors.AsType[*api.Error](err); ok {
		for _, path := range failure.Lost {
			e.notef("Lost: %s", path)
		}
	}
	e.notef("lockbox: %v", err)
	if e.daemon {
		service.NoteFailure(err)
	}
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.status
	}
	if api.OnlySaved(err) {
		return exitWaiting
	}
	return exitFailed
}
