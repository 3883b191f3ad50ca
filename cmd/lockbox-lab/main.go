// Command lockbox-lab puts Lockbox under load and faults, and measures it.
// Fault hooks and seeded keys live here and never in the product.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands is the root of the command tree. A command's Run method may take a
// context.Context, which ends on an interrupt.
type commands struct {
	Sim        simCommand        `cmd:"" help:"Check the promises on a fake clock, network and disk."`
	Mutate     mutateCommand     `cmd:"" help:"Break the product on purpose, and see that the simulator notices."`
	Run        runCommand        `cmd:"" help:"Run a workload with its faults, and check every promise."`
	Judge      judgeCommand      `cmd:"" help:"Check the records of a run again."`
	Play       playCommand       `cmd:"" hidden:""`
	Swarm      swarmCommand      `cmd:"" help:"Measure hubs under a fleet of clients without files, through a sweep, a freeze and a blackout."`
	Census     censusCommand     `cmd:"" help:"Time the admin commands and console on a large fleet with a history."`
	Outside    outsideCommand    `cmd:"" help:"Check the promises from outside, as a client of the lockbox program under faults."`
	Bench      benchCommand      `cmd:"" help:"Time the lockbox program beside Syncthing and the bare machine."`
	BenchMount benchMountCommand `cmd:"" help:"Time the mount beside gocryptfs."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parser := kong.Must(&commands{},
		kong.Name("lockbox-lab"),
		kong.Description("Load, faults and benchmarks for Lockbox."),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	command, err := parser.Parse(os.Args[1:])
	if err != nil {
		parser.Errorf("%v; see lockbox-lab --help", err)
		parser.Exit(2)
	}
	parser.FatalIfErrorf(command.Run())
}
