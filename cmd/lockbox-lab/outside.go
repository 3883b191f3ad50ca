package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lockbox/test/judge"
	"lockbox/test/mutate"
	"lockbox/test/outside"
	"lockbox/test/trace"
)

type outsideCommand struct {
	Lockbox string        `required:"" xor:"source" type:"existingfile" help:"The program to check."`
	Clocks  string        `required:"" xor:"source" type:"existingdir" placeholder:"CHECKOUT" help:"Check a program built from this checkout, with each machine's clock set wrong."`
	Record  string        `required:"" xor:"source" type:"existingfile" help:"Judge an earlier run's trace.json again."`
	Seed    uint64        `default:"1" help:"The first seed. Every third seed runs with no hubs."`
	Seeds   uint64        `default:"1" help:"How many seeds to run."`
	Rounds  int           `default:"6" help:"Rounds in each run."`
	Events  []string      `help:"The rounds' main events, in place of the seed's."`
	Step    time.Duration `default:"300ms" help:"Mean time between faults."`
	Mount   bool          `default:"true" negatable:"" help:"Use the mount too, which needs root."`
	Loss    float64       `help:"The share of packets that each device loses, such as 0.02. It needs nftables."`
	Rough   bool          `help:"Give each device a link whose delay, jitter, loss and MTU keep changing. It needs root."`
	Disks   bool          `help:"Give each device and hub a disk that is filled and loses power. It needs root."`
	Shifts  bool          `help:"Add rounds in which the devices are never on together. Every seed then has hubs."`
	Bucket  bool          `help:"Keep the depots in a SeaweedFS that is slow, full and unreachable. It needs root and weed."`
	Caches  bool          `help:"Play the drawn rounds with small caches, where they cost no file both of its copies."`
	From    string        `type:"existingfile" xor:"release" help:"An earlier release, from which hubs and devices upgrade in the first round."`
	Mixed   string        `type:"existingfile" xor:"release" help:"Release 0.3.1, which every other device runs until a rescue."`
	Tight   bool          `help:"Give the rounds in shifts large files, a small quota and a spare that stays off. It implies --shifts."`
	Rescue  bool          `help:"End with a round in shifts in which a new machine is rescued. Every seed then has hubs."`
	Locks   bool          `help:"Lock and unlock devices, as one of the lesser faults."`
	Liar    string        `type:"existingdir" placeholder:"CHECKOUT" help:"Build a program that lies about its copies from this checkout, for one member to run in every other round."`
	Dir     string        `default:"." type:"existingdir" help:"Where a failed run leaves its record and logs."`
	Keep    bool          `help:"Leave those of a run that passes too."`
}

func (c *outsideCommand) Run(ctx context.Context) error {
	if c.Record != "" {
		return c.rejudge()
	}
	if c.Rescue && c.Clocks != "" {
		return errors.New("a rescue is given a time by the lost device's clock: leave out --clocks or --rescue")
	}
	c.Shifts = c.Shifts || c.Tight
	var liar string
	dir, err := os.MkdirTemp("", "lockbox-altered-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	if c.Clocks != "" {
		if c.Lockbox, err = outside.BuildSkewed(ctx, c.Clocks, dir); err != nil {
			return err
		}
	}
	if c.Liar != "" {
		if liar, err = mutate.Liar().Build(ctx, c.Liar, "./cmd/lockbox", dir); err != nil {
			return err
		}
	}
	var verdict error
	for seed := c.Seed; seed < c.Seed+c.Seeds && ctx.Err() == nil; seed++ {
		o := outside.Options{
			Binary: c.Lockbox, Seed: seed, Events: c.Events, Step: c.Step,
			Mount: c.Mount, Loss: c.Loss, Rough: c.Rough, Disks: c.Disks, Locks: c.Locks, From: c.From, Liar: liar,
			Bucket: c.Bucket, Clocks: c.Clocks != "", Mixed: c.Mixed,
		}
		if o.Logs = filepath.Join(c.Dir, fmt.Sprint("outside-", seed)); seed%3 != 0 || c.Shifts || c.Rescue {
			o.Hubs = 3
		}
		if o.Events == nil {
			o.Events = outside.Draw(seed, c.Rounds)
			if c.Caches {
				o.Events = outside.WithCaches(o.Events)
			}
			if liar != "" {
				o.Events = outside.WithLiar(seed, o.Events)
			}
			if c.Shifts {
				o.Events = outside.WithShifts(o, o.Events)
			}
			if c.Rescue {
				o.Events = append(o.Events, []string{"rescue", "rescue", "rescue-all"}[seed%3])
			}
			if c.Tight {
				o.Events = outside.WithTightQuota(o.Events)
			}
			if c.From != "" {
				o.Events = append([]string{[]string{"upgrade", "upgrade-evict"}[seed%2]}, o.Events...)
			}
		}
		if err := os.MkdirAll(o.Logs, 0o700); err != nil {
			return err
		}
		t := outside.Run(ctx, o)
		encoded, err := json.Marshal(t)
		if fmt.Println(o.Events); err != nil {
			return err
		}
		passed := ctx.Err() == nil && passes(t) // A signal to the process group ends the daemons too.
		if !passed {
			verdict = errCheckFailed
		}
		if passed && !c.Keep {
			err = os.RemoveAll(o.Logs)
		} else {
			err = os.WriteFile(filepath.Join(o.Logs, "trace.json"), encoded, 0o600)
		}
		if err != nil {
			return err
		}
	}
	if ctx.Err() != nil {
		return fmt.Errorf("%w: a seed that was under way is not judged", context.Cause(ctx))
	}
	return verdict
}

func (c *outsideCommand) rejudge() error {
	var t trace.Trace
	encoded, err := os.ReadFile(c.Record)
	if err == nil {
		err = json.Unmarshal(encoded, &t)
	}
	switch {
	case err != nil:
		return fmt.Errorf("read the record: %w", err)
	case t.Version != trace.Version:
		return fmt.Errorf("the record has version %d: judge it with the program that made it", t.Version)
	case !passes(&t):
		return errCheckFailed
	}
	return nil
}

// passes prints the verdict on a record.
func passes(t *trace.Trace) bool {
	const shown = 8
	violations := judge.Judge(t)
	deposited := slices.DeleteFunc(slices.Clone(t.Changes), func(c trace.Change) bool { return c.DepositedAt == 0 })
	collected := slices.DeleteFunc(slices.Clone(t.Collections), func(c trace.Collection) bool { return c.Hubs == nil })
	fmt.Printf("seed %d: %d changes, %d deposits, %d collections, %d reads, %d outages, %d disks lost, %d membership changes, %d crossings, %d rescues: %d violations\n",
		t.Seed, len(t.Changes), len(deposited), len(collected), len(t.Reads), len(t.Outages), len(t.Losses), len(t.Memberships),
		len(t.Crossings), len(t.Rescues), len(violations))
	counts := map[judge.Rule]int{}
	for _, v := range violations {
		if counts[v.Rule]++; counts[v.Rule] <= shown {
			fmt.Println("  ", v)
		}
	}
	return len(violations) == 0
}
