package main

import (
	"context"
	"encoding/json"
	"os"

	"lockbox/test/bench"
)

type benchMountCommand struct {
	Lockbox string  `default:"lockbox" placeholder:"PROGRAM" help:"The lockbox to time. Default: the one on the PATH."`
	Dir     string  `type:"existingdir" help:"Where homes and data go. Default: the temporary directory."`
	Cores   int     `placeholder:"N" help:"Confine all the timed programs to N cores (needs taskset)."`
	Files   int     `default:"20000" help:"How many small files to use."`
	Scale   float64 `default:"1" help:"Multiply their number and the 1 GiB by this."`
	Profile string  `placeholder:"DIR" help:"Save CPU profiles of the devices here. This slows them a little."`
	NPM     string  `name:"npm" type:"existingdir" placeholder:"PROJECT" help:"In place of the rest, time npm ci of this project in an ignored directory."`
	JSON    bool    `help:"Print JSON in place of the table."`
}

func (c benchMountCommand) Run(ctx context.Context) error {
	o := bench.Options{Lockbox: c.Lockbox, Dir: c.Dir, Cores: c.Cores, Scale: c.Scale, ProfileDir: c.Profile, Progress: os.Stderr}
	var report bench.MountReport
	var err error
	if c.NPM != "" {
		report, err = bench.RunIgnored(ctx, o, c.NPM)
	} else {
		report, err = bench.RunMount(ctx, o, c.Files)
	}
	switch {
	case err != nil:
		return err
	case c.JSON:
		return json.NewEncoder(os.Stdout).Encode(report)
	}
	return report.WriteTable(os.Stdout)
}
