package cli

import (
	"context"
	"encoding/json"

	"lockbox/internal/front/api"
	"lockbox/internal/rules/news"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/notify"
)

type eventsCmd struct {
	After    uint64 `placeholder:"ID" help:"Leave out the events up to this one."`
	NoFollow bool   `help:"Print the recent events, and do not wait for more."`
}

func (c *eventsCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	err := client.Events(ctx, c.After, !c.NoFollow, func(event api.Event) error {
		if e.json {
			return json.NewEncoder(e.stdout).Encode(event)
		}
		e.printf("%d  %s  %s: see `%s`", event.ID, localTime(event.Time), event.Title, event.Command)
		return e.unwritten
	})
	if ctx.Err() != nil { // That is how a stream is ended.
		err = nil
	}
	return err
}

// tellDesktop shows a device's events until ctx ends. It logs no failure, since a server has no desktop.
func tellDesktop(ctx context.Context, d *device.Device) {
	d.Events().Announce(ctx, func(e news.Event) error {
		event := api.EventOf(d, e)
		return notify.Show(ctx, event.Title, event.Advice)
	})
}
