package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"lockbox/internal/admin"
	"lockbox/internal/text"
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
	return e.asAdmin(func(a *admin.Admin) error {
		if c.From != "" {
			return c.offboardAll(ctx, e, a)
		}
		return c.offboardOne(ctx, e, a)
	})
}

const offboardWarning = "The devices keep the files that they hold, and Lockbox stops serving them there."

func (c *adminOffboardCmd) offboardOne(ctx context.Context, e *env, a *admin.Admin) error {
	l, err := a.PreviewOffboarding(ctx, c.User)
	if err != nil {
		return err
	}
	for _, d := range l.Devices {
		e.notef("To be evicted: %s (%.16s, last contact: %s)", d.Name, d.ID, hubContact(d.Online, d.LastContact))
	}
	work := fmt.Sprintf("evict %s of %s, and end all their enrolments", text.Count(len(l.Devices), "device"), l.User)
	if c.DryRun {
		return cmp.Or(e.result(l, func() { e.printf("This would %s.", work) }), l.Partial.Err())
	}
	if err := e.confirm(c.Yes || l.Already, "This will "+work+". "+offboardWarning+" Go ahead?"); err != nil {
		return err
	}
	if err = a.Offboard(ctx, l); err != nil && !admin.IsWaiting(err) {
		return err
	}
	return cmp.Or(e.result(l, func() {
		e.printf("Evicted %s of %s, whose enrolments are ended.", text.Count(len(l.Evictions), "device"), l.User)
		if err != nil {
			e.printf("Run this again when every hub answers.")
		}
	}), err)
}

func (c *adminOffboardCmd) offboardAll(ctx context.Context, e *env, a *admin.Admin) error {
	list, err := os.Open(c.From)
	if err != nil {
		return err
	}
	defer list.Close()
	plan, err := a.PlanOffboarding(ctx, list)
	if err != nil {
		return fmt.Errorf("%s: %w", c.From, err)
	}
	if err = plan.Partial.Err(); !c.DryRun {
		if !c.Yes && slices.ContainsFunc(plan.Outcomes, func(o admin.Outcome) bool { return o.Result == admin.Planned }) {
			_ = badRows(e, c.From, plan.Outcomes) // Shown before the question, and returned at the end.
			if err := e.confirm(false, tally(plan.Outcomes, "offboarded")+". "+offboardWarning+" Go ahead?"); err != nil {
				return err
			}
		}
		err = a.OffboardAll(ctx, plan)
	}
	printErr := e.result(plan.Outcomes, func() {
		var rows [][]string
		for _, o := range plan.Outcomes {
			devices := ""
			if o.Leaver != nil {
				devices = fmt.Sprint(len(o.Leaver.Devices))
			}
			rows = append(rows, []string{fmt.Sprint(o.Line), o.User, devices, o.Result})
		}
		e.table([]string{"LINE", "USER", "DEVICES", "RESULT"}, rows)
		e.printf("%s.", tally(plan.Outcomes, "offboarded"))
	})
	if bad := badRows(e, c.From, plan.Outcomes); bad != nil && err != nil {
		e.notef("%v", err)
		return bad
	} else if bad != nil {
		return bad
	}
	return cmp.Or(printErr, err)
}
