package main

import (
	"context"
	"errors"
	"os"
	"strings"

	"lockbox/test/figures"
)

type figuresCommand struct {
	Programs       []figures.Program `arg:"" help:"Directories that each have one commit's lockbox and lockbox-lab, the newest first."`
	Out            string            `required:"" placeholder:"DIR" help:"Where each run's report goes."`
	Part           []string          `help:"Measure only these parts."`
	Round          []int             `default:"1,2,3" help:"Run only these rounds."`
	Syncthing      string            `placeholder:"PROGRAM" help:"The Syncthing to compare with."`
	SyncthingLarge string            `placeholder:"PROGRAM" help:"Another Syncthing for large files."`
	Workloads      string            `default:"test/workloads" placeholder:"DIR" help:"Where the workloads are."`
	Page           string            `placeholder:"FILE" help:"Write the tables of this page from all the reports in --out."`
	NoRun          bool              `help:"Only write the page, as after gathering reports from several machines."`
}

// Help adds the names of the parts to the command's help.
func (figuresCommand) Help() string { return "Parts: " + strings.Join(figures.Parts(), ", ") + "." }

func (c figuresCommand) Run(ctx context.Context) (failure error) {
	if !c.NoRun {
		failure = figures.Measure(ctx, figures.Options{
			Programs: c.Programs, Syncthing: []string{"--syncthing=" + c.Syncthing, "--syncthing-large=" + c.SyncthingLarge},
			Workloads: c.Workloads, Parts: c.Part, Rounds: c.Round, Out: c.Out, Progress: os.Stderr,
		})
	}
	if c.Page == "" {
		return failure
	}
	old, err := os.ReadFile(c.Page)
	if err != nil {
		return errors.Join(failure, err)
	}
	page, err := figures.Fill(string(old), os.DirFS(c.Out), c.Programs)
	if err == nil {
		err = os.WriteFile(c.Page, []byte(page), 0o644)
	}
	return errors.Join(failure, err)
}
