package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/test/bench"
)

type benchCommand struct {
	Rows           []string      `arg:"" optional:"" help:"The rows to run."`
	Lockbox        string        `default:"lockbox" placeholder:"PROGRAM" help:"The lockbox to time, from any commit. Default: the one on the PATH."`
	Syncthing      string        `placeholder:"PROGRAM" help:"The Syncthing to compare with. Default: none."`
	SyncthingLarge string        `placeholder:"PROGRAM" help:"Another Syncthing for the rows with large files."`
	Dir            string        `type:"existingdir" help:"Where homes and data go. Default: the temporary directory."`
	MemoryDir      string        `default:"/dev/shm" placeholder:"DIR" help:"The same for the large row, which one disk would throttle, and for setup."`
	Cores          int           `placeholder:"N" help:"Confine all the timed programs to N cores (needs taskset)."`
	FsyncDelay     time.Duration `placeholder:"5ms" help:"Add this to each of their fsyncs."`
	Scale          float64       `default:"1" help:"Multiply counts and sizes by this."`
	Seed           uint64        `default:"1" help:"Seed of the data."`
	Profile        string        `placeholder:"DIR" help:"Save CPU and heap profiles of the devices here. This slows them a little."`
	JSON           bool          `help:"Print JSON in place of the table."`
}

// Help adds the names of the rows to the command's help.
func (benchCommand) Help() string {
	usual, extra := bench.Rows()
	return fmt.Sprintf("Rows run by default: %s.\n\nOnly when named: %s.", strings.Join(usual, ", "), strings.Join(extra, ", "))
}

func (c benchCommand) Run(ctx context.Context) error {
	report, err := bench.Run(ctx, bench.Options{
		Rows: c.Rows, Lockbox: c.Lockbox, Syncthing: c.Syncthing, SyncthingLarge: c.SyncthingLarge,
		Dir: c.Dir, MemoryDir: c.MemoryDir, Cores: c.Cores, FsyncDelay: c.FsyncDelay,
		Scale: c.Scale, Seed: c.Seed, ProfileDir: c.Profile, Progress: os.Stderr,
	})
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(report)
	} else {
		err = report.WriteTable(os.Stdout)
	}
	if err == nil && len(report.Failed) > 0 {
		err = fmt.Errorf("%s failed", text.Count(len(report.Failed), "row"))
	}
	return err
}
