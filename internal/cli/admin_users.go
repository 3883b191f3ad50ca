package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"lockbox/internal/admin"
	"lockbox/internal/text"
)

type adminEnrolCmd struct {
	User   string `arg:"" optional:"" help:"The user's name, such as their e-mail address."`
	From   string `placeholder:"CSV" help:"Enrol everyone in the 'user' column of this file."`
	Out    string `required:"" placeholder:"FILE" help:"The file to write, or with --from the directory."`
	DryRun bool   `help:"With --from: check the rows, and write nothing."`
}

func (c *adminEnrolCmd) Run(ctx context.Context, e *env) error {
	if (c.User == "") == (c.From == "") || c.DryRun && c.From == "" {
		return usageError(errors.New("give either a user, or a list with --from (which --dry-run needs)"))
	}
	return e.asAdmin(func(a *admin.Admin) error {
		if c.From != "" {
			return c.enrolAll(ctx, e, a)
		}
		file, err := a.Enrol(c.User)
		if err != nil {
			return err
		}
		if err := writePrivate(c.Out, file); err != nil {
			return err
		}
		return e.result(map[string]string{"user": c.User, "file": c.Out}, func() {
			e.printf("Give %s to %s, who runs `lockbox init --name NAME --enrol FILE` on their first device.", c.Out, c.User)
		})
	})
}

func (c *adminEnrolCmd) enrolAll(ctx context.Context, e *env, a *admin.Admin) error {
	list, err := os.Open(c.From)
	if err != nil {
		return err
	}
	defer list.Close()
	outcomes, err := a.EnrolAll(ctx, list, c.Out, c.DryRun)
	if err != nil {
		return fmt.Errorf("%s: %w", c.From, err)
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

// tally sums up what became of a list's rows.
func tally(outcomes []admin.Outcome, done string) string {
	counts := map[string]int{}
	for _, o := range outcomes {
		counts[o.Result]++
	}
	var parts []string
	for _, kind := range [][2]string{
		{admin.Done, done}, {admin.Planned, "to be " + done}, {admin.Already, done + " already"}, {admin.Repeated, "repeated"}, {admin.Bad, "bad"},
	} {
		if n := counts[kind[0]]; n > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", n, kind[1]))
		}
	}
	return strings.TrimSuffix(text.Count(len(outcomes), "row")+": "+strings.Join(parts, ", "), ": ")
}

// badRows names each bad row, and fails if there is one.
func badRows(e *env, file string, outcomes []admin.Outcome) error {
	bad := 0
	for _, o := range outcomes {
		if o.Result == admin.Bad {
			e.notef("%s, line %d: %s", file, o.Line, o.Error)
			bad++
		}
	}
	if bad > 0 {
		return fmt.Errorf("left out %s: fix the file and run this again, which repeats nothing", text.Count(bad, "bad row"))
	}
	return nil
}

type adminUsersCmd struct {
	Text  []string `arg:"" optional:"" help:"Parts of the name."`
	Limit int      `default:"50" help:"List at most this many, up to 1000."`
}

func (c *adminUsersCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		users, err := a.Search(ctx, strings.Join(c.Text, " "), c.Limit)
		return e.listing(users, err, []string{"USER", "DEVICES"}, func() (rows [][]string) {
			for _, u := range users {
				rows = append(rows, []string{u.Name, fmt.Sprint(u.Members)})
			}
			return rows
		})
	})
}

type adminDevicesCmd struct {
	User string `arg:"" optional:"" help:"Only this user's."`
}

func (c *adminDevicesCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		devices, err := a.Devices(ctx, c.User)
		return e.listing(devices, err, []string{"USER", "DEVICE", "ID", "STATE", "LAST CONTACT", "SPONSOR", "CIRCLE"}, func() (rows [][]string) {
			for _, d := range devices {
				rows = append(rows, []string{d.User, d.Name, d.ID[:16], d.State, hubContact(d.Online, d.LastContact), d.SponsorName, d.Circle[:8], d.Reason})
			}
			return rows
		})
	})
}

func hubContact(online bool, last time.Time) string {
	if online {
		return "online"
	}
	return text.Ago(last, time.Now())
}

type adminApproveCmd struct {
	User   string `arg:"" help:"Who asked. Make sure that it was they, since a thief can ask too."`
	Device string `placeholder:"NAME_OR_ID" help:"Approve only a request from this device."`
}

func (c *adminApproveCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		request, err := a.FindRequest(ctx, c.User, c.Device)
		if err != nil {
			return err
		}
		accepted, err := a.Approve(ctx, request)
		if err != nil {
			return err
		}
		err = e.result(request, func() {
			e.printf("Approved the new phrase that %s chose on %s (%.16s).", request.User, request.Device, request.DeviceID)
		})
		if err == nil && !accepted {
			return errPending
		}
		return err
	})
}
