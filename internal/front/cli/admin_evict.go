package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
)

type adminEvictCmd struct {
	User    string        `arg:"" optional:"" help:"The device's owner or, alone, its id."`
	Device  string        `arg:"" optional:"" help:"The device's name, or its id."`
	Serial  string        `placeholder:"NUMBER" help:"Evict the device that has reported this serial number."`
	From    string        `placeholder:"CSV" help:"Evict every row of this file, by its 'user' and 'device' columns."`
	Since   string        `placeholder:"TIME" help:"When it was lost, such as 3h or '2027-01-05 14:30'. What it has admitted since then is evicted too, be it a standby."`
	Standby bool          `help:"Evict the user's standby, in place of a device. They then cannot be rescued."`
	Forgo   bool          `help:"With --standby, give up the files of a user who has no device left."`
	Yes     bool          `help:"Do not ask for confirmation."`
	DryRun  bool          `help:"Say what would happen, and sign nothing."`
	Wait    bool          `help:"Return when every online member has rewrapped."`
	Timeout time.Duration `default:"10m" help:"How long --wait waits."`

	since time.Time
}

func (c *adminEvictCmd) Run(ctx context.Context, e *env) (err error) {
	if c.Standby && (c.User == "" || c.Device+c.Serial+c.From+c.Since != "" || c.Wait) {
		return usageError(errors.New("--standby takes a user, and no device, list, time or wait"))
	} else if c.Forgo && !c.Standby {
		return usageError(errors.New("--forgo goes with --standby"))
	} else if c.Standby {
		return e.asAdminOrDry(c.DryRun, func(a *admin.Admin) error { return c.evictStandbys(ctx, e, a) })
	} else if c.Since != "" && c.From != "" {
		return usageError(errors.New("--since is for one device, and not for a list"))
	} else if c.since, err = lostAt(c.Since); err != nil {
		return err
	}
	if c.Device == "" && c.Serial == "" && admin.IsID(c.User) {
		c.User, c.Device = "", c.User
	}
	if c.From == "" && (c.Device == "") == (c.Serial == "") || c.From != "" && c.User+c.Device+c.Serial != "" {
		return usageError(errors.New("give either a user and a device, or a list with --from, or a device's id, or --serial"))
	} else if err := c.clue().Check(); c.From == "" && err != nil {
		return usageError(err)
	}
	return e.asAdminOrDry(c.DryRun, func(a *admin.Admin) error {
		if c.From != "" {
			return c.batch(a).run(ctx, e)
		}
		return c.evictOne(ctx, e, a)
	})
}

func (c *adminEvictCmd) clue() admin.Clue {
	return admin.Clue{User: c.User, Device: c.Device, Serial: c.Serial, Since: c.since, Patient: c.DryRun}
}

func (c *adminEvictCmd) evictOne(ctx context.Context, e *env, a *admin.Admin) error {
	preview, err := a.Evictor.Identify(ctx, c.clue())
	if err != nil {
		return err
	}
	d := preview.Target
	about := fmt.Sprintf("%s's %s (%.16s, last contact: %s)", d.User, d.Name, d.ID, hubContact(d.Online, d.LastContact))
	for _, warning := range preview.Warnings {
		e.notef("%s", warning)
	}
	if c.DryRun {
		return cmp.Or(e.result(preview, func() { e.printf("This would evict %s.", about); bullets(e.printf, preview.Consequences) }), preview.Partial.Err())
	}
	if !c.Yes {
		bullets(e.notef, preview.Consequences)
	}
	if err := e.confirm(c.Yes, "Evict "+about+"?"); err != nil {
		return err
	}
	if !c.Yes {
		if err := a.Evictor.Recheck(ctx, preview); err != nil {
			return err
		}
	}
	eviction, err := a.Evictor.EvictShown(ctx, preview)
	if err != nil {
		return err
	}
	eviction.Doubtful = eviction.Doubtful || preview.Doubtful
	also, alsoErr := a.Evictor.EvictSuspects(ctx, preview)
	if alsoErr != nil && !admin.IsWaiting(alsoErr) {
		alsoErr = fmt.Errorf("%s is evicted, but NOT all that it has admitted since that time: %w", d.Name, alsoErr)
	}
	waitErr := c.settle(ctx, a, []*admin.Eviction{&eviction})
	for _, other := range also { // They were still members when the device was evicted.
		eviction.Members = slices.DeleteFunc(eviction.Members, func(m admin.Progress) bool { return m.ID == other.DeviceID })
		eviction.WaitingFor = slices.DeleteFunc(eviction.WaitingFor, func(label string) bool { return label == other.DeviceLabel })
	}
	return errors.Join(cmp.Or(alsoErr, waitErr), e.result(struct {
		admin.Eviction
		Also []admin.Eviction `json:"also,omitempty"`
	}{eviction, also}, func() {
		defer func() {
			for _, other := range also {
				e.printf("Also evicted: %s.", other.DeviceLabel)
			}
			if len(also) > 0 {
				e.printf("%s", admin.PhraseKnown)
			}
		}()
		switch {
		case eviction.Doubtful:
			e.printf("The hubs in reach know %s as %s already. If another device has that name now, it has NOT been evicted.", about, d.State)
			return
		case eviction.State == admin.NoMembers:
			e.printf("%s's %s is evicted.", d.User, d.Name)
		default:
			e.printf("The eviction of %s's %s is %s.", d.User, d.Name, eviction.State)
		}
		if files := eviction.Aftermath(); files != "" {
			e.printf("%s", files)
		}
		if short := shortfall(eviction); short != "" {
			e.printf("%s", short)
		}
		if len(eviction.WaitingFor) > 0 {
			e.printf("Still to rewrap: %s. `lockbox admin evictions` follows it.", awaited(eviction))
		}
	}))
}

// settle waits if asked to, and fails if an eviction is not as far on as asked.
func (c *adminEvictCmd) settle(ctx context.Context, a *admin.Admin, evictions []*admin.Eviction) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	var doubt error
	var sure []*admin.Eviction
	for _, eviction := range evictions {
		if eviction.Doubtful {
			doubt = fmt.Errorf("%s's %s seems to be out already, but the hubs cannot be sure: run this again when all of them answer, and a member has reached them since they last lost their records", eviction.User, eviction.Device)
		} else {
			sure = append(sure, eviction)
		}
	}
	if c.Wait {
		if err := a.Evictor.WaitAll(ctx, sure); err != nil {
			return waitError(err)
		}
	}
	if doubt == nil && slices.ContainsFunc(evictions, func(e *admin.Eviction) bool { return e.State == admin.Pending }) {
		return admin.ErrPending
	}
	return doubt
}

func (c *adminEvictCmd) batch(a *admin.Admin) batch {
	return batch{
		from: c.From, yes: c.Yes, dryRun: c.DryRun, done: "evicted", question: admin.Uncounted + " Go ahead?",
		columns: []string{"DEVICE", "ID", "RESULT", "STATE"},
		row: func(o admin.Outcome) []string {
			return []string{o.Device, fmt.Sprintf("%.16s", o.DeviceID), o.Result, o.State}
		},
		plan: a.Evictor.PlanEvictions, recheck: a.Evictor.RecheckAll,
		carryOut: func(ctx context.Context, plan *admin.Plan) error {
			if err := a.Evictor.EvictAll(ctx, plan); err != nil {
				return err
			}
			return c.settleAll(ctx, a, plan.Outcomes)
		},
	}
}

func (c *adminEvictCmd) settleAll(ctx context.Context, a *admin.Admin, outcomes []admin.Outcome) error {
	var evictions []*admin.Eviction
	for _, o := range outcomes {
		if o.Eviction != nil {
			evictions = append(evictions, o.Eviction)
		}
	}
	err := c.settle(ctx, a, evictions)
	for i, o := range outcomes {
		if o.Eviction != nil {
			outcomes[i].State = o.Eviction.State
		}
	}
	return err
}

// awaited names the members that have not rewrapped.
func awaited(eviction admin.Eviction) string {
	var names []string
	for _, m := range eviction.Members {
		switch m.Name = m.Label; {
		case m.Stage == "rewrapped":
		case !m.Online:
			names = append(names, fmt.Sprintf("%s (offline; last contact: %s)", m.Name, hubContact(false, m.LastContact)))
		case m.Stage == "seen":
			names = append(names, m.Name+" (seen)")
		default:
			names = append(names, m.Name)
		}
	}
	return strings.Join(names, ", ")
}

type adminEvictionsCmd struct {
	User string `arg:"" optional:"" help:"Only this user's."`
	Open bool   `help:"Only those that are not complete."`
}

func (c *adminEvictionsCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		list := a.Evictor.Evictions
		if c.Open {
			list = a.Evictor.Open
		}
		evictions, err := list(ctx, c.User)
		return e.listing(evictions, err, []string{"USER", "DEVICE", "ID", "BY", "WHEN", "STATE", "WAITING FOR"}, func() (rows [][]string) {
			for _, v := range evictions {
				made := ""
				if !v.Time.IsZero() {
					made = text.Ago(v.Time, time.Now())
				}
				notes := []string{awaited(v), shortfall(v), v.LeftBehind()}
				rows = append(rows, []string{v.User, v.Device, v.DeviceID[:16], v.By, made, v.State, strings.Join(slices.DeleteFunc(notes, func(s string) bool { return s == "" }), " ")})
			}
			return rows
		})
	})
}

// shortfall says what an eviction will never achieve, if anything.
func shortfall(eviction admin.Eviction) string {
	if eviction.State == admin.NoMembers {
		return strings.TrimSpace("No member remains. " + eviction.Shortfall())
	}
	return eviction.Shortfall()
}

func bullets(printf func(string, ...any), sentences []string) {
	for _, sentence := range sentences {
		printf("  - %s", sentence)
	}
}
