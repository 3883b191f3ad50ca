package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
)

type adminRescueCmd struct {
	User string `arg:"" help:"Who asked. Make sure that it was they, since a thief who has their phrase can ask too."`
	Code string `help:"The eight digits that their new machine shows, as they read them out. Asked for if left out."`
	Yes  bool   `help:"Do not ask for confirmation."`
}

func (c *adminRescueCmd) Run(ctx context.Context, e *env) (err error) {
	if c.Code, err = e.callersCode(c.Code, "lockbox rescue"); err != nil {
		return err
	}
	return e.asAdmin(func(a *admin.Admin) error {
		m, err := a.Rescues.Find(ctx, c.User, c.Code)
		if err != nil {
			return err
		}
		for _, warning := range m.Warnings {
			e.notef("%s", warning)
		}
		if err := e.confirm(c.Yes, fmt.Sprintf("That code is from a machine called %s. %s Are you sure who is calling?", m.Name, admin.RescueRisk)); err != nil {
			return err
		} else if err := a.Rescues.Approve(ctx, m); err != nil {
			return err
		}
		return e.result(m, func() { e.printf("Approved the rescue of %s on %s (%.16s), for a day.", m.User, m.Name, m.DeviceID) })
	})
}

// whyNoRescue returns what is amiss with each circle's standby, if anything, by the circle's id.
func whyNoRescue(ctx context.Context, a *admin.Admin, user string) (map[string]string, error) {
	circles, err := a.Rescues.Readiness(ctx, user)
	why := map[string]string{}
	for _, c := range circles {
		why[c.Circle] = c.Why
	}
	return why, err
}

func (c *adminEvictCmd) evictStandbys(ctx context.Context, e *env, a *admin.Admin) error {
	circles, err := a.Rescues.Readiness(ctx, c.User)
	partial, err := admin.SplitPartial(err)
	if err != nil {
		return err
	}
	ids, err := admin.StandbysOf(c.User, circles)
	if err != nil {
		return errors.Join(err, partial.Err())
	}
	work := fmt.Sprintf("evict %s of %s. %s", text.Count(len(ids), "standby key"), circles[0].User, admin.StandbyLoss)
	losses := admin.LossesOf(circles)
	for _, loss := range losses {
		e.notef("Warning: %s", loss)
	}
	if c.DryRun {
		return cmp.Or(e.result(circles, func() { e.printf("This would %s", work) }), partial.Err())
	} else if len(losses) > 0 && !c.Forgo {
		return fmt.Errorf("%w. With the owner phrase, `lockbox rescue` gets those files back. To give them up instead, add --forgo", admin.ErrLastStandby)
	} else if err := e.confirm(c.Yes, "This will "+work+" Go ahead?"); err != nil {
		return err
	}
	evictions, err := a.Evictor.EvictStandbys(ctx, c.User, ids, c.Forgo)
	if err != nil && !admin.IsWaiting(err) {
		return err
	}
	return cmp.Or(e.result(evictions, func() { e.printf("Evicted %s of %s.", text.Count(len(evictions), "standby key"), circles[0].User) }), err)
}
