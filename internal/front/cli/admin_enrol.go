package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
)

const (
	day     = 24 * time.Hour
	maxDays = 3650
)

type adminEnrolCmd struct {
	User   string  `arg:"" optional:"" help:"The user's name, such as their e-mail address."`
	From   string  `placeholder:"CSV" help:"Enrol everyone in the 'user' column of this file."`
	Out    string  `required:"" placeholder:"FILE" help:"The file to write, or with --from the directory."`
	Days   float64 `default:"30" placeholder:"N" help:"How many days the enrolment can found a circle for. Default: 30."`
	DryRun bool    `help:"With --from: check the rows, and write nothing."`
}

func (c *adminEnrolCmd) Run(ctx context.Context, e *env) error {
	if (c.User == "") == (c.From == "") || c.DryRun && c.From == "" {
		return usageError(errors.New("give either a user, or a list with --from (which --dry-run needs)"))
	}
	if inRange := c.Days > 0 && c.Days <= maxDays; !inRange {
		return usageError(fmt.Errorf("--days must be over 0, and %d at most", maxDays))
	}
	lifetime := time.Duration(c.Days * float64(day))
	return e.asAdminOrDry(c.DryRun, func(a *admin.Admin) error {
		if c.From != "" {
			return c.enrolAll(ctx, e, a, lifetime)
		}
		consultHubs(ctx, e, a)
		err := streamPrivate(c.Out, func(w io.Writer) error { // Nobody is enrolled unless the file can be made.
			file, err := a.Staff.EnrolFor(c.User, lifetime)
			if err == nil {
				_, err = w.Write(file)
			}
			return err
		})
		if err != nil {
			return err
		}
		announceEnrolments(ctx, e, a)
		if a.Staff.IsSuspended(c.User) {
			e.notef("%s is suspended: see `lockbox admin suspended`.", c.User)
		}
		expires := time.Now().Add(lifetime)
		return e.result(map[string]string{"user": c.User, "file": c.Out, "expires": expires.UTC().Format(time.RFC3339)}, func() {
			e.printf("Give %s to %s, who runs `lockbox init --name NAME --enrol FILE` and `lockbox up` on their first device by %s.",
				c.Out, c.User, expires.Format("2 Jan 2006 15:04 MST"))
		})
	})
}

// consultHubs brings word of the unlock policy, which an enrolment carries, and of who has left.
func consultHubs(ctx context.Context, e *env, a *admin.Admin) {
	if unheard := a.Operator.Announce(ctx); unheard != nil && unheard.All {
		e.notef("No hub answers, so this goes by what this home last heard of the unlock policy, and of who has been offboarded.")
	}
}

// announceEnrolments does not fail, since enrolling needs no hub.
func announceEnrolments(ctx context.Context, e *env, a *admin.Admin) {
	if !tryHubs(ctx, a) {
		e.notef("No hub answers, and hubs enforce an expiry only once they have heard of it. The next admin command that reaches one passes it on.")
	}
}

func (c *adminEnrolCmd) enrolAll(ctx context.Context, e *env, a *admin.Admin, lifetime time.Duration) error {
	outcomes, err := readBatch(c.From, func(list io.Reader) ([]admin.Outcome, error) {
		consultHubs(ctx, e, a)
		return a.Staff.EnrolAll(ctx, list, c.Out, lifetime, c.DryRun)
	})
	if err != nil {
		return err
	}
	if warnRows(e, c.From, outcomes); !c.DryRun {
		announceEnrolments(ctx, e, a)
	}
	// Scripts hand out what is listed, so list each user with a file, once.
	enrolled := []admin.Outcome{}
	for _, o := range outcomes {
		if o.Result != admin.Bad && o.Result != admin.Repeated {
			enrolled = append(enrolled, o)
		}
	}
	return errors.Join(e.result(enrolled, func() { e.printf("%s.", tally(outcomes, "enrolled")) }), badRows(e, c.From, outcomes))
}

type adminEnrolmentsCmd struct {
	List enrolmentsListCmd `cmd:"" default:"withargs" help:"List enrolments."`
	End  enrolmentsEndCmd  `cmd:"" help:"Stop a user's enrolments from founding circles. Those that they have keep working."`
}

type enrolmentsListCmd struct {
	User         string `arg:"" optional:"" help:"Only this user's."`
	NeverStarted bool   `help:"Only those of people none of whose devices is known to have reached a hub."`
}

func (c *enrolmentsListCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		enrolments := a.Staff.Enrolments
		if c.NeverStarted {
			enrolments = a.Staff.NeverStarted
		}
		list, err := enrolments(ctx, c.User)
		date := func(t time.Time, otherwise string) string {
			if t.IsZero() {
				return otherwise
			}
			return t.Local().Format("2 Jan 2006")
		}
		return e.listing(list, err, []string{"USER", "ID", "BY", "WHEN", "EXPIRES", "STATE", "STARTED"}, func() (rows [][]string) {
			for _, one := range list {
				started := "no"
				if one.Started {
					started = "yes"
				} else if one.Unknown {
					started = "unknown"
				}
				rows = append(rows, []string{one.User, one.ID[:16], one.By, date(one.Time, "unknown"), date(one.Expires, "never"), one.State, started})
			}
			return rows
		})
	})
}

type enrolmentsEndCmd struct {
	User string `arg:"" help:"Whose enrolments."`
	ID   string `help:"Only the one with this id."`
}

func (c *enrolmentsEndCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		ending, err := a.Staff.EndEnrolments(ctx, c.User, c.ID)
		var lost error
		if errors.Is(err, admin.ErrForgotten) {
			lost, err = err, nil
		}
		return answered(err, func() error {
			printErr := e.result(ending, func() {
				older := ", and any that an older Lockbox wrote"
				if c.ID != "" {
					older = ""
				}
				e.printf("Ended %s of %s%s. Still working: %s.", text.Count(ending.Known, "listed enrolment"), c.User, older, text.Count(ending.Kept, "circle"))
				if err != nil {
					e.printf("A circle that only the absent hubs know is shut out. Run this again when they are back.")
				}
			})
			if unheard := a.Operator.Announce(ctx); unheard != nil {
				return cmp.Or[error](printErr, unheard)
			}
			return cmp.Or(printErr, lost)
		})
	})
}
