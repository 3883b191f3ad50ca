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

type adminUsersCmd struct {
	Text  []string `arg:"" optional:"" help:"Parts of the name."`
	Limit int      `default:"50" help:"List at most this many, up to 1000."`
}

func (c *adminUsersCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		users, err := a.Fleet.Search(ctx, strings.Join(c.Text, " "), c.Limit)
		return e.listing(users, err, []string{"USER", "DEVICES"}, func() (rows [][]string) {
			for _, u := range users {
				rows = append(rows, []string{u.Name, fmt.Sprint(u.Members)})
			}
			return rows
		})
	})
}

type adminDevicesCmd struct {
	User      string   `arg:"" optional:"" help:"Only this user's."`
	NotSeen   *float64 `placeholder:"DAYS" help:"Only members that no hub has heard from for this many days."`
	Unsynced  bool     `help:"Only members that have reported unsynced files. Ignored files are not counted."`
	AtRisk    bool     `help:"Only members with files that are neither synced nor deposited, the oldest first."`
	Unsealed  bool     `help:"Only members whose files an eviction would not seal."`
	Outdated  bool     `help:"Only members that are too old to sync, or not known to run the least version that the policy requires."`
	NoStandby bool     `help:"Only members of circles that could not be rescued, or should have a new standby, and why. A circle with no member shows its former ones."`
}

func (c *adminDevicesCmd) Run(ctx context.Context, e *env) error {
	if inRange := c.NotSeen == nil || *c.NotSeen >= 0 && *c.NotSeen <= maxDays; !inRange {
		return usageError(fmt.Errorf("--not-seen takes 0 to %d days", maxDays))
	}
	return e.asAdmin(func(a *admin.Admin) error {
		devices, err := a.Fleet.Devices(ctx, c.User)
		unready := map[string]string{}
		if _, failure := admin.SplitPartial(err); c.NoStandby && failure == nil {
			var more error
			if unready, more = whyNoRescue(ctx, a, c.User); more != nil {
				err = more
			}
		}
		bounds, peopled := a.Operator.KnownBounds(), map[string]bool{}
		for _, d := range devices {
			peopled[d.Circle] = peopled[d.Circle] || d.State == "member"
		}
		devices = slices.DeleteFunc(devices, func(d admin.Device) bool {
			return c.NotSeen != nil && !d.UnseenFor(time.Duration(*c.NotSeen*float64(day))) || c.Unsynced && !d.HasUnsynced() || c.Unsealed && !d.Exposed() ||
				c.Outdated && !d.Below(bounds) || c.AtRisk && !d.AtRisk() || c.NoStandby && (d.State != "member" && peopled[d.Circle] || unready[d.Circle] == "")
		})
		if c.Unsynced || c.AtRisk {
			e.notef("%s", admin.Uncounted)
		}
		header := []string{"USER", "DEVICE", "ID", "STATE", "LAST CONTACT", "SPONSOR", "CIRCLE", "VERSION", "SYSTEM", "UNSYNCED"}
		if c.AtRisk {
			admin.SortByRisk(devices)
			header = append(header, "OLDEST", "SIZE", "DEPOT")
		}
		policy := a.Locking.HasPolicy()
		if policy {
			header = append(header, "DISK")
		}
		serials := c.User != "" && slices.ContainsFunc(devices, func(d admin.Device) bool { return d.Serial != "" })
		if serials {
			header = append(header, "SERIAL")
		}
		return e.listing(devices, err, header, func() (rows [][]string) {
			for _, d := range devices {
				if c.NoStandby {
					d.Reason = unready[d.Circle]
				} else if !d.Asked.IsZero() {
					d.Reason = "asks for a new phrase"
				} else if d.TooOld() {
					d.Reason = "too old to sync"
				}
				row := []string{
					d.User, d.Name, d.ID[:16], d.State, hubContact(d.Online, d.LastContact), d.SponsorName, d.Circle[:8],
					cmp.Or(d.Version, "?"), cmp.Or(d.System, "?"), unsyncedCell(d),
				}
				if c.AtRisk {
					row = append(row, riskCells(d)...)
				}
				if policy {
					row = append(row, d.SealLabel())
				}
				if serials {
					row = append(row, cmp.Or(d.Serial, "?"))
				}
				rows = append(rows, append(row, d.Reason))
			}
			return rows
		})
	})
}

func unsyncedCell(d admin.Device) string {
	if d.Unsynced == nil {
		return "?"
	} else if d.InDepot() > 0 {
		return fmt.Sprintf("%d (+%d deposited)", d.OnlyCopies(), d.InDepot())
	}
	return fmt.Sprint(d.OnlyCopies())
}

func riskCells(d admin.Device) []string {
	if d.AtRiskSince.IsZero() {
		return []string{"?", "?", "?"}
	}
	return []string{text.Ago(d.AtRiskSince, time.Now()), text.Bytes(d.AtRiskBytes), cmp.Or(d.Depot, "unused")}
}

func hubContact(online bool, last time.Time) string {
	if online {
		return "online"
	} else if last.IsZero() {
		return "none on record" // The hubs may have lost it.
	}
	return text.Ago(last, time.Now())
}

type adminApproveCmd struct {
	User   string `arg:"" help:"Who asked. Make sure that it was they, since a thief can ask too."`
	Code   string `help:"The eight digits that their device showed, as they read them out. Asked for if left out."`
	Device string `placeholder:"NAME_OR_ID" help:"Approve only a request from this device."`
	Yes    bool   `help:"Do not ask for confirmation."`
}

func (c *adminApproveCmd) Run(ctx context.Context, e *env) (err error) {
	if c.Code, err = e.callersCode(c.Code, "lockbox phrase --forgotten"); err != nil {
		return err
	}
	return e.asAdmin(func(a *admin.Admin) error {
		request, err := a.Phrases.FindRequest(ctx, c.User, c.Device, c.Code)
		if err != nil {
			return err
		}
		if len(request.Others) > 0 {
			e.notef("Also asking: %s. Evict any device that the user did not ask from.", strings.Join(request.Others, ", "))
		}
		err = e.confirm(c.Yes, fmt.Sprintf("Whoever holds %s (%.16s) will own %s's circle, and can evict all its other devices. A thief who holds it has the code too. Are you sure who is calling?",
			request.Device, request.DeviceID, request.User))
		if err != nil {
			return err
		}
		accepted, err := a.Phrases.Approve(ctx, request)
		if err != nil {
			return err
		}
		err = e.result(request, func() {
			e.printf("Approved the new phrase that %s chose on %s (%.16s).", request.User, request.Device, request.DeviceID)
		})
		if err == nil && !accepted {
			return admin.ErrPending
		}
		return err
	})
}

// callersCode returns the code that a command has shown to a user, and asks for it unless it was given.
func (e *env) callersCode(given, command string) (code string, err error) {
	if code = given; code == "" {
		code, err = e.askLine("The code that the caller reads out: ")
	}
	if errors.Is(err, errNoTerminal) {
		err = usageError(fmt.Errorf("give the code that `%s` showed the caller, with --code", command))
	}
	return strings.TrimSpace(code), err
}
