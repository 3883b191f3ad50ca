package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
)

type adminOffboardCmd struct {
	User   string `arg:"" optional:"" help:"Who is leaving."`
	From   string `placeholder:"CSV" help:"Offboard everyone in the 'user' column of this file."`
	Yes    bool   `help:"Do not ask for confirmation."`
	DryRun bool   `help:"Say what would happen, and sign nothing."`
}

func (c *adminOffboardCmd) Run(ctx context.Context, e *env) error {
	if (c.User == "") == (c.From == "") {
		return usageError(errors.New("give either a user, or a list with --from"))
	}
	return e.asAdminOrDry(c.DryRun, func(a *admin.Admin) error {
		if c.From != "" {
			return c.batch(a).run(ctx, e)
		}
		return c.offboardOne(ctx, e, a)
	})
}

func (c *adminOffboardCmd) offboardOne(ctx context.Context, e *env, a *admin.Admin) error {
	l, err := a.Staff.PreviewOffboarding(ctx, c.User)
	if err != nil {
		return err
	}
	for _, d := range l.Devices {
		e.notef("To be evicted: %s (%.16s, last contact: %s)", d.Name, d.ID, hubContact(d.Online, d.LastContact))
	}
	for _, warning := range l.Warnings {
		e.notef("%s", warning)
	}
	work := fmt.Sprintf("evict %s of %s, and end all their enrolments", text.Count(len(l.Devices), "device"), l.User)
	if c.DryRun {
		return cmp.Or(e.result(l, func() { e.printf("This would %s.", work); bullets(e.printf, l.Consequences) }), l.Partial.Err())
	}
	if !c.Yes && !l.Signed {
		bullets(e.notef, l.Consequences)
	}
	if err := e.confirm(c.Yes || l.Signed, "This will "+work+". Go ahead?"); err != nil {
		return err
	}
	if !c.Yes {
		if err := a.Staff.Recheck(ctx, l); err != nil {
			return err
		}
	}
	if err = a.Staff.Offboard(ctx, l); err != nil && !admin.IsWaiting(err) {
		return err
	}
	return cmp.Or(e.result(l, func() {
		e.printf("Evicted %s of %s, whose enrolments are ended.", text.Count(len(l.Evictions), "device"), l.User)
		if err != nil {
			e.printf("Any other circle of theirs is closed once its hub has heard of this.")
		}
	}), err)
}

func (c *adminOffboardCmd) batch(a *admin.Admin) batch {
	return batch{
		from: c.From, yes: c.Yes, dryRun: c.DryRun, done: "offboarded", question: admin.OffboardingMany + " Go ahead?",
		columns: []string{"DEVICES", "RESULT"},
		row: func(o admin.Outcome) []string {
			if o.Leaver == nil {
				return []string{"", o.Result}
			}
			return []string{fmt.Sprint(len(o.Leaver.Devices)), o.Result}
		},
		plan: a.Staff.PlanOffboarding, recheck: a.Staff.RecheckAll, carryOut: a.Staff.OffboardAll,
	}
}
