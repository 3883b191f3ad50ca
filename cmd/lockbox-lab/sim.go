package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"

	"lockbox/test/sim"
)

type simCommand struct {
	Seed        uint64 `default:"1" help:"The first seed."`
	Seeds       uint64 `default:"1000" help:"How many seeds to run."`
	Scene       string `help:"Play this written scene. A seed then decides only how long things take."`
	EveryWrite  bool   `help:"Run each seed again for each of its disk changes, with a power cut there."`
	Workers     int    `help:"Schedules to run at once. Default: one for each core."`
	MaxFailures int    `default:"20" help:"Stop after this many failures; 0 for no limit."`
	Only        string `hidden:"" help:"Report failures of this check alone."`
	JSON        bool   `name:"json" xor:"output" help:"Print the report as JSON."`
	Digests     bool   `xor:"output" help:"Print each schedule's digest as it ends. Builds that behave alike give equal ones."`
	Trace       bool   `help:"Replay the first seed alone, and print all that happens."`
	CrashAt     int    `help:"Replay the first seed alone, with a power cut at this disk change."`
}

func (c *simCommand) Run(ctx context.Context) error {
	if c.Scene != "" && (c.Scene != sim.AllTight || c.Trace) && !slices.Contains(sim.Scenes(), c.Scene) {
		return fmt.Errorf("no scene is called %q: choose from %q", c.Scene, sim.Scenes())
	}
	if c.Trace || c.CrashAt > 0 {
		r := sim.Run(sim.Schedule{Seed: c.Seed, Scene: c.Scene, CrashAt: c.CrashAt}, os.Stdout)
		if fmt.Printf("digest %016x\n", r.Digest); r.Failure != nil {
			return r.Failure
		}
		return nil
	}
	// A schedule leaves nothing behind, so the heap is tiny and the collector
	// would otherwise run all the time.
	debug.SetGCPercent(1000)
	sweep := sim.Sweep{
		Scene: c.Scene, First: c.Seed, Seeds: c.Seeds, Workers: cmp.Or(c.Workers, runtime.GOMAXPROCS(0)),
		EveryWrite: c.EveryWrite, MaxFailures: c.MaxFailures, Only: sim.Check(c.Only),
	}
	if c.Digests {
		sweep.Each = func(s sim.Schedule, r sim.Result) { fmt.Printf("digest %016x %s\n", r.Digest, s.Name()) }
	}
	report := sweep.Run(ctx)
	if c.JSON {
		if err := json.NewEncoder(os.Stdout).Encode(report); err != nil {
			return err
		}
	} else {
		for _, what := range slices.Sorted(maps.Keys(report.Counts)) {
			fmt.Printf("%12d  %s\n", report.Counts[what], what)
		}
		for _, f := range report.Failures {
			fmt.Println(f)
		}
		fmt.Printf("%d schedules, %d failed\n", report.Schedules, len(report.Failures))
	}
	if len(report.Failures) > 0 {
		return fmt.Errorf("a check failed: replay it with lockbox-lab sim %s", report.Failures[0].Flags())
	}
	return ctx.Err()
}
