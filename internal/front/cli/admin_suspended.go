package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
)

type adminSuspendedCmd struct {
	All bool `help:"Include those who have been offboarded since, or had never enrolled."`
}

var suspensionColumns = []string{"USER", "SUSPENDED", "STATE", "OFFBOARDING"}

func suspensionRows(list []admin.Suspension) (rows [][]string) {
	for _, s := range list {
		due := "-"
		if !s.Due.IsZero() {
			due = text.Time(s.Due.Local())
		}
		rows = append(rows, []string{s.User, text.Time(s.Since.Local()), s.State, due})
	}
	return rows
}

func (c *adminSuspendedCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		list, err := a.Staff.Suspensions(ctx)
		if !c.All {
			list = slices.DeleteFunc(list, admin.Suspension.Settled)
		}
		if len(list) > 0 && !a.Staff.SuspensionLocks() {
			e.notef("Their devices still unlock, since the policy is local: see `lockbox admin policy --unlock hub`.")
		}
		return e.listing(list, err, suspensionColumns, func() [][]string { return suspensionRows(list) })
	})
}

type adminReinstateCmd struct {
	Users  []string `arg:"" optional:"" name:"user" help:"Whose suspension was a mistake."`
	Since  string   `placeholder:"TIME" help:"Reinstate everyone who was suspended since then, such as 3h, 2d or '2027-01-05 14:30'."`
	Yes    bool     `help:"Do not ask for confirmation of --since."`
	DryRun bool     `help:"Say who would be reinstated, and sign nothing."`
}

func (c *adminReinstateCmd) Run(ctx context.Context, e *env) (err error) {
	var since time.Time
	if (len(c.Users) == 0) == (c.Since == "") {
		return usageError(errors.New("give either some users, or --since"))
	} else if c.Since != "" {
		if since, err = parseTime(c.Since, time.Now()); err != nil {
			return usageError(err)
		}
	}
	return e.asAdminOrDry(c.DryRun, func(a *admin.Admin) error {
		list, partial := a.Staff.Suspensions(ctx)
		if _, err := admin.SplitPartial(partial); err != nil {
			return err
		}
		for _, user := range c.Users {
			if a.Staff.Standing(user).Notice == nil {
				return errors.Join(fmt.Errorf("%q is not suspended, so nothing was changed: see `lockbox admin suspended`", user), partial)
			} else if !a.Staff.IsSuspended(user) {
				e.notef("%s has been reinstated already.", user)
			}
		}
		if named := a.Staff.ReinstatedWith(c.Users...); c.Since == "" {
			list = slices.DeleteFunc(list, func(s admin.Suspension) bool { return !named(s.User) })
		} else {
			list = a.Staff.SuspendedSince(list, since)
		}
		if c.DryRun {
			return e.listing(list, partial, suspensionColumns, func() [][]string { return suspensionRows(list) })
		} else if err := a.Staff.MayOffboard(1); err != nil {
			return err
		} else if err := e.confirm(c.Yes || c.Since == "" || len(list) == 0, "This lets "+text.Count(len(list), "user")+" unlock again. Go ahead?"); err != nil {
			return err
		}
		return reinstate(ctx, e, a, list)
	})
}

func reinstate(ctx context.Context, e *env, a *admin.Admin, list []admin.Suspension) error {
	var rulings []admin.Ruling
	for _, s := range list {
		rulings = append(rulings, admin.Ruling{User: s.User})
	}
	err := a.Staff.Rule(ctx, rulings...)
	if admin.IsWaiting(err) {
		return fmt.Errorf("they may still be offboarded, so run this again: %w", err)
	} else if err != nil {
		return err
	}
	saved, late := []string{}, []string{}
	for _, s := range list {
		if a.Staff.IsOffboarded(s.User) {
			late = append(late, s.User)
			err = fmt.Errorf("too late for %s: their devices stay evicted, and they can now enrol again", text.Count(len(late), "user"))
		} else {
			saved = append(saved, s.User)
		}
	}
	return cmp.Or(e.result(map[string][]string{"reinstated": saved, "offboarded": late}, func() {
		if e.printf("Reinstated %s.", text.Count(len(saved), "user")); len(saved) > 0 {
			e.printf("Make them active in the directory too, or it cannot tell Lockbox when they do leave.")
		}
		for _, user := range late {
			e.printf("%s has been offboarded already.", user)
		}
	}), err)
}
