package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"time"

	"lockbox/test/lab/swarm"
)

type swarmCommand struct {
	Prepare swarmPrepare `cmd:"" help:"Make the organisation, in --dir."`
	Run     swarmRun     `cmd:"" help:"Play this machine's part."`
	Report  swarmReport  `cmd:"" help:"Print the figures of every machine."`
	Storm   swarmStorm   `cmd:"" help:"Measure what hubs of one core spend on devices that all connect at once. It needs no preparing."`
}

type swarmStorm struct {
	Storm swarm.Storm `embed:""`
}

func (c *swarmStorm) Run(ctx context.Context) error { return c.Storm.Play(ctx, os.Stdout) }

type swarmPrepare struct {
	Setting swarm.Setting `embed:""`
}

func (c *swarmPrepare) Run() error {
	if err := c.Setting.Check(); err != nil {
		return err
	}
	return c.Setting.Prepare()
}

type swarmRun struct {
	Part    swarm.Run `embed:""`
	Process int       `default:"-1" hidden:""`
}

func (c *swarmRun) Run(ctx context.Context) error {
	r := &c.Part
	if err := r.Check(); err != nil {
		return err
	}
	if c.Process >= 0 {
		return r.Devices(ctx, c.Process)
	}
	if r.Start.IsZero() {
		r.Start = time.Now().Add(r.Ramp + 20*r.Step)
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	return r.Play(ctx, func(ctx context.Context, process int) *exec.Cmd {
		child := exec.CommandContext(ctx, self, os.Args[1:]...)
		child.Args = append(child.Args, fmt.Sprint("--process=", process), "--start="+r.Start.Format(time.RFC3339Nano))
		child.Stderr = os.Stderr
		return child
	})
}

type swarmReport struct {
	Dir string `arg:"" type:"existingdir" help:"Holds a copy of each machine's --out."`
}

func (c *swarmReport) Run() error { return swarm.Report(os.Stdout, c.Dir) }
