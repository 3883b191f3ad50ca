package cli

import (
	"cmp"
	"context"

	"lockbox/internal/fleet/admin"
)

type hubsVouchCmd struct {
	Yes bool `short:"y" help:"Do not ask for confirmation."`
}

func (c *hubsVouchCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		loss, err := a.Operator.Loss(ctx)
		if err != nil {
			return err
		} else if loss == nil {
			return e.result(map[string]bool{"vouched": false}, func() { e.printf("The hubs' answers are not in doubt.") })
		}
		if !e.json {
			e.printf("Answers are partial because %s.", loss.Doubt())
		}
		if err := e.confirm(c.Yes, "Take the circles that they have now for the whole fleet?"); err != nil {
			return err
		}
		if err = a.Operator.Vouch(ctx, loss); err != nil && !admin.IsWaiting(err) {
			return err
		}
		return cmp.Or(e.result(map[string]bool{"vouched": true}, func() {
			e.printf("They are partial no longer. A circle that connects later is counted from then on.")
		}), err)
	})
}
