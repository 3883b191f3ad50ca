package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"lockbox/test/lab/check"
	"lockbox/test/lab/record"
	"lockbox/test/lab/report"
)

type judgeCommand struct {
	Records []string `arg:"" type:"existingfile" help:"The record of each shard. The report is written beside the first."`
	Judging judging  `embed:""`
}

func (c *judgeCommand) Run() error { return c.Judging.judge(c.Records, filepath.Dir(c.Records[0])) }

// judging has the flags that run and judge share.
type judging struct {
	JSON bool `help:"Print the report as JSON."`

	Destroyed int           `group:"Faults made from outside" help:"How many machines, other than shard 0's, may be destroyed during the load."`
	Cut       []int         `group:"Faults made from outside" and:"cut" placeholder:"SHARD" help:"Shards that are cut off from the others for a time."`
	CutFrom   time.Duration `group:"Faults made from outside" and:"cut" help:"When the cut begins, counted from the start of the load."`
	CutTo     time.Duration `group:"Faults made from outside" and:"cut" help:"When it ends."`
}

var errCheckFailed = errors.New("a check failed")

// judge prints the report on some records, and writes it to dir as JSON and as a page.
func (j judging) judge(records []string, dir string) error {
	shards, err := record.Merge(records)
	if err != nil {
		return err
	}
	outside := check.Outside{Destroyed: j.Destroyed, Cut: j.Cut, From: j.CutFrom, To: j.CutTo}
	verdict, err := check.Judge(shards, outside)
	if err != nil {
		return err
	}
	r := report.New(verdict, shards, outside)
	var page bytes.Buffer
	encoded, err := json.MarshalIndent(r, "", "  ")
	if err = errors.Join(err, r.WritePage(&page)); err != nil {
		return err
	}
	if j.JSON {
		fmt.Printf("%s\n", encoded)
	} else {
		fmt.Print(r.Table())
	}
	err = errors.Join(os.WriteFile(filepath.Join(dir, "report.json"), encoded, 0o600), os.WriteFile(filepath.Join(dir, "report.html"), page.Bytes(), 0o600))
	if !r.Passed() {
		return errors.Join(errCheckFailed, err)
	}
	return err
}
