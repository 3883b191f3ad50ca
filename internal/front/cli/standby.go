package cli

import (
	"context"

	"lockbox/internal/front/api"
)

type standbyCmd struct {
	State string `arg:"" enum:"on,off" help:"on makes a standby, in place of any other. off removes it."`
	Yes   bool   `short:"y" help:"Do not ask for confirmation."`
}

func (c *standbyCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	if _, err := client.Status(ctx); err != nil {
		return err // Before the user types the phrase for nothing.
	}
	on := c.State == "on"
	if err := e.confirm(on || c.Yes, "Without a standby you cannot be rescued, and the hubs drop the files that they keep for that. Remove it?"); err != nil {
		return err
	}
	phrase, err := e.ownerPhrase()
	if err != nil {
		return err
	}
	change, err := client.SetStandby(ctx, on, phrase)
	if err != nil {
		return err
	}
	return e.result(change, func() {
		switch {
		case on:
			e.printf("The circle has a new standby. With your owner phrase and the helpdesk's approval, `lockbox rescue` now lets a new machine in. %s", whoKnows(change))
		case change.Already:
			e.printf("The circle has no standby, so nothing was signed.")
		default:
			e.printf("The circle has no standby any more. %s", whoKnows(change))
		}
	})
}
