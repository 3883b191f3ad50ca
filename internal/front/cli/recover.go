package cli

import (
	"context"
	"errors"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
)

type recoverCmd struct {
	Device  string `arg:"" name:"name-or-id" help:"The device that was removed."`
	Before  string `xor:"what" placeholder:"TIME" help:"Take only what it dated before this, such as 3h, 2d or '2027-01-05 14:30'."`
	Discard bool   `xor:"what" help:"Take nothing, and have the depot drop it all for good."`
	DryRun  bool   `help:"Only list it."`
	Yes     bool   `short:"y" help:"Do not ask for confirmation."`
}

func (c *recoverCmd) Run(ctx context.Context, e *env, client *api.Client) (err error) {
	var before time.Time
	if c.Before != "" {
		if before, err = parseTime(c.Before, time.Now()); err != nil {
			return usageError(err)
		} else if before.IsZero() {
			return usageError(errors.New("nothing is dated before " + c.Before))
		}
	}
	left, err := client.Legacy(ctx, c.Device, before)
	if err != nil {
		return err
	}
	if c.DryRun || len(left.Changes) == 0 {
		return e.result(left, func() { listLegacy(e, left) })
	}
	if !e.json {
		listLegacy(e, left)
	}
	act, question := client.Recover, "Take that into the folder?"
	if c.Discard {
		act, question = client.Discard, "Drop that for good?"
	}
	if err := e.confirm(c.Yes, question); err != nil {
		return err
	}
	stop := e.showProgress(ctx, timeGauge("waiting for the depot"))
	done, err := act(ctx, left)
	if stop(); err != nil {
		return err
	}
	return e.result(done, func() {
		id := text.ShortID(done.Device.ID)
		if c.Discard {
			e.printf("Dropped %s.", text.Count(done.Discarded, "change"))
			return
		}
		e.printf("Took %s. `lockbox restore --device %s --since TIME` can undo that.", text.Count(done.Taken, "change"), id)
		if rest := len(done.Changes) + done.Later - done.Taken; rest > 0 {
			e.printf("The depot keeps the other %d until you recover them too, or run `lockbox recover %s --discard`.", rest, id)
		}
	})
}

func listLegacy(e *env, left api.Legacy) {
	rows, show := make([][]string, 0, len(left.Changes)), pathPrinter()
	for _, c := range left.Changes {
		what := c.Type
		if c.Type == "file" {
			what = text.Bytes(c.Size)
		}
		rows = append(rows, []string{localTime(c.Time), what, show(c.ExactPath())})
		for _, path := range c.Takes {
			rows = append(rows, []string{"", "takes away", show(path)})
		}
	}
	e.table(nil, rows)
	switch count := text.Count(len(left.Changes), "change"); {
	case left.Later > 0:
		e.printf("%s left %s dated before that time, and %d after.", left.Device.Label, count, left.Later)
	case len(rows) == 0:
		e.printf("The depot has nothing from %s that this device lacks and can open.", left.Device.Label)
	default:
		e.printf("%s left %s.", left.Device.Label, count)
	}
	if len(rows) > 0 {
		e.printf("The times are by its own clock, which a thief can set.")
	}
	if left.HubNotAsked {
		e.printf("%s", left.Caveat())
	}
}
