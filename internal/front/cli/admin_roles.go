package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
)

const defaultTermDays, maxTermDays = 365, 3650

// termFlag is how long a certificate with a role lasts.
type termFlag struct {
	Days *int `placeholder:"365" help:"In how many days a certificate with a role expires."`
}

func (f termFlag) until() (time.Time, error) {
	days := defaultTermDays
	if f.Days != nil {
		days = *f.Days
	}
	if days < 1 || days > maxTermDays {
		return time.Time{}, usageError(fmt.Errorf("--days must be from 1 to %d", maxTermDays))
	}
	return time.Now().UTC().AddDate(0, 0, days).Truncate(time.Second), nil
}

func (c *adminAddCmd) add(ctx context.Context, e *env, a *admin.Admin) error {
	deliver := func(file []byte) error { return writePrivate(c.Out, file) }
	if c.Role == nil && c.Days != nil {
		return usageError(errors.New("--days needs --role"))
	} else if c.Role == nil {
		tryHubs(ctx, a) // A restored home may have yet to hear that its root key has been replaced.
		err := a.Colleagues.Add(c.Name, deliver)
		if err == nil {
			e.notef("With no --role, this key has no limit and never expires.")
		}
		return err
	}
	role, err := org.ParseRole(*c.Role)
	if err != nil {
		return usageError(err)
	}
	until, err := c.until()
	if err != nil {
		return err
	}
	return a.Colleagues.Appoint(ctx, c.Name, role, until, deliver)
}

type adminRenewCmd struct {
	Name string `arg:"" help:"Whose certificate to renew."`
	termFlag
}

func (c *adminRenewCmd) Run(ctx context.Context, e *env) error {
	until, err := c.until()
	if err != nil {
		return err
	}
	return e.asAdmin(func(a *admin.Admin) error {
		tryHubs(ctx, a)
		if err := a.Colleagues.Renew(c.Name, until); err != nil {
			return err
		} else if unheard := a.Operator.Announce(ctx); unheard != nil {
			return unheard
		}
		return e.result(map[string]any{"admin": c.Name, "expires": until}, func() {
			e.printf("%s can go on with the same key until %s.", c.Name, until.Format(time.DateOnly))
		})
	})
}

type adminApprovalsCmd struct{}

func (adminApprovalsCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		all, err := a.Approvals.List(ctx)
		return e.listing(all, err, []string{"ID", "BY", "WHEN", "REQUEST", "STATE", "ANSWERED BY"}, func() (rows [][]string) {
			for _, r := range all {
				state := r.StateLabel()
				if r.Unconfirmed {
					state += ", not confirmed"
				}
				rows = append(rows, []string{r.ID, r.By, text.Ago(r.Time, time.Now()), r.Summary(), state, r.AnsweredBy})
			}
			return rows
		})
	})
}

type adminSecondCmd struct {
	ID     string `arg:"" help:"The request's id, from 'admin approvals'."`
	Yes    bool   `help:"Do not ask for confirmation."`
	DryRun bool   `help:"Show every row, and sign nothing."`
}

func (c *adminSecondCmd) Run(ctx context.Context, e *env) error {
	return e.asAdminOrDry(c.DryRun, func(a *admin.Admin) error {
		r, err := a.Approvals.Find(ctx, c.ID, org.Approved)
		if err != nil {
			return err
		}
		e.notef("%s asks to %s.", r.By, r.Summary())
		b := (&adminEvictCmd{}).batch(a)
		if r.Offboards {
			b = (&adminOffboardCmd{}).batch(a)
		}
		b.from, b.yes, b.dryRun = "the request", c.Yes, c.DryRun
		b.carryOut = func(ctx context.Context, plan *admin.Plan) error {
			if err := a.Approvals.CarryOut(ctx, r, plan); err != nil {
				return err
			}
			return new(adminEvictCmd).settleAll(ctx, a, plan.Outcomes)
		}
		plan, err := a.Approvals.Plan(ctx, r)
		if err != nil {
			return err
		}
		return b.runPlan(ctx, e, plan)
	})
}

type adminRefuseCmd struct {
	ID string `arg:"" help:"The request's id, from 'admin approvals'."`
}

func (c *adminRefuseCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		r, err := a.Approvals.Find(ctx, c.ID, org.Refused)
		if err != nil {
			return err
		} else if err := a.Approvals.Answer(ctx, r, org.Refused); err != nil {
			return err
		}
		return e.result(map[string]string{"refused": r.ID}, func() { e.printf("Refused the request by %s to %s.", r.By, r.Summary()) })
	})
}
