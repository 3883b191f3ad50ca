package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"lockbox/test/lab/plan"
	"lockbox/test/lab/player"
	"lockbox/test/lab/shard"
	"lockbox/test/lab/stage"
)

type runCommand struct {
	Workload string `arg:"" type:"existingfile" help:"A workload file."`
	Dir      string `type:"path" placeholder:"DIR" help:"Keep the homes, the record and the report here. By default they go in a temporary directory, which stays only if the run fails."`

	Seed       *int64        `help:"Use this seed in place of the file's."`
	Rate       float64       `default:"1" help:"Multiply every group's rate of operations by this."`
	Scale      float64       `default:"1" help:"Multiply the number of circles by this, in every group and scene, and the rates too."`
	Processes  bool          `xor:"mode" help:"Give each device a process, and kill and pause it with signals."`
	Mount      bool          `xor:"mode" help:"Do the file operations through each device's mount."`
	PerProcess int           `default:"250" help:"The most devices that share a process."`
	Hubs       int           `default:"3" help:"How many hubs to run, if the workload has no regions."`
	HubCores   int           `placeholder:"N" help:"Hold each hub to this many cores."`
	FreezeHub  time.Duration `placeholder:"TIME" help:"Freeze the first hub for 40 s, this long into the load."`
	AllAtOnce  bool          `help:"After the load, start the devices that have slept through it all at once, and not in turns."`
	Tidy       bool          `help:"Delete the home of each such device once its final state is recorded, to save disk."`
	NoRescues  bool          `help:"Turn rescues off, so that circles have no standby and hubs no inventories."`
	Profile    bool          `help:"Write each process's CPU and heap profiles to --dir."`
	Log        slog.Level    `default:"error" help:"The least level of the product's logs to print: debug, info, warn or error."`

	OnlySetup bool   `group:"Setting up once" xor:"setup" help:"Stop once the circles are set up, and leave them in --dir."`
	From      string `group:"Setting up once" xor:"setup" type:"existingdir" placeholder:"DIR" help:"Start from a copy of what --only-setup has left there, for the same workload, seed, scale and rate."`

	Hosts     []string  `group:"Across machines" placeholder:"HOST:PORT" help:"Every shard's address, in order. A shard also uses one port after its own for each of its processes. Anyone who reaches these can disturb the run."`
	Shard     int       `group:"Across machines" help:"This machine's place in --hosts, from 0. Shard 0 prints the report."`
	Start     time.Time `group:"Across machines" placeholder:"TIME" help:"When the load starts, as in 2030-01-02T15:04:05Z. By default, once every shard's setup is over."`
	HubsApart bool      `group:"Across machines" help:"Give the first shards a hub each and no devices."`

	Judging judging `embed:""`
}

// Validate is called by kong.
func (c *runCommand) Validate() error {
	for _, host := range c.Hosts {
		if _, _, err := net.SplitHostPort(host); err != nil {
			return fmt.Errorf("--hosts: %w", err)
		}
	}
	switch {
	case c.Rate < 0 || c.Scale < 0 || c.PerProcess < 1 || c.Hubs < 1:
		return errors.New("--rate and --scale cannot be negative, and --per-process and --hubs must be 1 or more")
	case c.HubCores < 0:
		return errors.New("--hub-cores cannot be negative")
	case c.OnlySetup && c.Dir == "":
		return errors.New("--only-setup needs a --dir in which to leave it")
	case c.Shard < 0 || c.Shard >= max(1, len(c.Hosts)):
		return errors.New("--shard must be a place in --hosts, counted from 0")
	}
	return nil
}

func (c *runCommand) Run(ctx context.Context) error {
	cfg, err := c.config()
	if err != nil {
		return err
	}
	dir := c.Dir
	if dir == "" {
		if dir, err = os.MkdirTemp("", "lockbox-lab-"); err != nil {
			return err
		}
	}
	cfg.Dir = stage.Dir(dir)
	records, err := shard.Run(ctx, cfg)
	if err == nil && records != nil {
		err = c.Judging.judge(records, dir)
	}
	if err != nil {
		return fmt.Errorf("%w (the run's files are in %s)", err, dir)
	}
	if c.Dir == "" {
		return os.RemoveAll(dir)
	}
	return nil
}

func (c *runCommand) config() (shard.Config, error) {
	data, err := os.ReadFile(c.Workload)
	if err != nil {
		return shard.Config{}, err
	}
	w, err := plan.Parse(data)
	if err == nil {
		w.ScaleFleet(c.Scale)
		w.ScaleRate(c.Rate)
		err = w.Validate()
	}
	if err != nil {
		return shard.Config{}, fmt.Errorf("%s: %w", c.Workload, err)
	}
	if c.FreezeHub < 0 || c.FreezeHub >= w.Duration.Time() {
		return shard.Config{}, fmt.Errorf("--freeze-hub must fall within the load's %v", w.Duration.Time())
	}
	if c.Seed != nil {
		w.Seed = *c.Seed
	}
	if w.HasDays() {
		c.Hubs = 0
		for _, r := range w.Regions {
			c.Hubs += r.Hubs
		}
	}
	if c.HubsApart && len(c.Hosts) <= c.Hubs {
		return shard.Config{}, fmt.Errorf("--hubs-apart needs more hosts than the %d hubs", c.Hubs)
	}
	setting := stage.Setting{Workload: w, Hubs: c.Hubs, HubsApart: c.HubsApart, Freeze: c.FreezeHub, AllAtOnce: c.AllAtOnce, Tidy: c.Tidy, PerProcess: c.PerProcess, Signals: c.Processes, Mount: c.Mount, LogLevel: c.Log, Profile: c.Profile, From: stage.Dir(c.From)}
	if c.Processes {
		setting.PerProcess = 1
	}
	if len(c.Hosts) > 1 {
		setting.Hosts = c.Hosts
	}
	self, err := os.Executable()
	return shard.Config{
		Setting: setting, Shard: c.Shard, Start: c.Start, Destroyed: c.Judging.Destroyed, HubCores: c.HubCores, NoRescues: c.NoRescues, OnlySetup: c.OnlySetup,
		Command: []string{self, "play"}, Progress: os.Stderr,
	}, err
}

// playCommand is one of the processes that run starts.
type playCommand struct{}

func (playCommand) Run(ctx context.Context) error {
	const firstExtraFile = 3
	socket, err := net.FileListener(os.NewFile(firstExtraFile, "socket"))
	packets, packetErr := net.FilePacketConn(os.NewFile(firstExtraFile+1, "packets"))
	if err := errors.Join(err, packetErr); err != nil {
		return fmt.Errorf("only `lockbox-lab run` starts this command: %w", err)
	}
	return player.Play(ctx, socket, packets.(*net.UDPConn), os.Stdin, os.Stdout)
}
