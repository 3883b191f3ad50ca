package cli

import (
	"context"
	"fmt"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
)

type inspectCmd struct {
	Path string `arg:"" folder:"" help:"A file in the folder."`
}

func (c *inspectCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	found, err := client.Inspect(ctx, c.Path)
	if err != nil {
		return err
	}
	devices, err := client.Devices(ctx)
	if err != nil {
		return err
	}
	return e.result(found, func() {
		e.table(nil, [][]string{
			{"Version", found.Version},
			{"Epoch", found.Epoch},
			{"Readable by", namesOf(found.Recipients, devices)},
			{"Held by", namesOf(found.Holders, devices)},
		})
	})
}

type verifyCmd struct{}

func (verifyCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	stop := e.showProgress(ctx, timeGauge("checking every stored byte"))
	report, err := client.Verify(ctx)
	stop()
	if err != nil {
		return err
	}
	err = e.result(report, func() {
		e.printf("Checked %s: %d damaged, %d repaired, %d not yet rewrapped.",
			text.Count(report.Checked, "object"), report.Damaged, report.Repaired, report.StaleEnvelopes)
		if report.Flawed && report.Damaged == 0 {
			e.printf("A file of the store has a damaged record. No version needed it, and that file is being written again.")
		}
		show := pathPrinter()
		for _, path := range report.Unreadable {
			e.printf("Still damaged: %s", show(path))
		}
		for _, path := range report.UnsoundUnits {
			e.printf("Not as its last writer had it: %s", show(path))
		}
		if report.Damaged > 0 && report.Poll != nil {
			e.printf("%s", pollInWords(report.Poll, "What copies they have is unknown."))
		}
	})
	if err == nil && report.Damaged > report.Repaired {
		err = fmt.Errorf("could not repair %s: bring another device online, and verify again",
			text.Count(report.Damaged-report.Repaired, "object"))
	} else if n := len(report.UnsoundUnits); err == nil && n > 0 {
		err = fmt.Errorf("%s may not be whole: sync with all devices on, and verify again. If that does not help, "+
			"copy the directory to a new name on a device where it is sound, and delete the old one", text.Count(n, "unit"))
	}
	return err
}
