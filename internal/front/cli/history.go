package cli

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
)

type historyCmd struct {
	Path  string `arg:"" optional:"" folder:"" help:"A path in the folder, even a deleted one."`
	Purge bool   `help:"Forget this device's history of the path and all under it, or of the whole folder, and free its space."`
	Force bool   `help:"With --purge: also forget what a device that is away may have renamed. If that device is lost, so is the file."`
	Yes   bool   `short:"y" help:"With --purge: do not ask for confirmation."`
}

func (c *historyCmd) purge(ctx context.Context, e *env, client *api.Client) error {
	what := c.Path
	if path.Clean("/"+what) == "/" {
		what = "the whole folder"
	}
	question := "Forget the old and deleted versions of " + what + "? This device can then neither restore them nor undo changes to them."
	if err := e.confirm(c.Yes, question); err != nil {
		return err
	}
	purge := client.Purge
	if c.Force {
		purge = client.ForcePurge
	}
	purged, err := purge(ctx, c.Path)
	if err != nil {
		return err
	}
	return e.result(purged, func() {
		e.printf("Forgot %s and freed %s. Other devices keep their own history.", text.Count(purged.Versions, "version"), text.Bytes(purged.Bytes))
		if purged.Spared > 0 {
			e.printf("Kept %s that a file may yet need. Purge again once every device has synced.", text.Count(purged.Spared, "version"))
		}
		if purged.ForOthers > 0 {
			e.printf("A device that is away or removed may have renamed or changed %s. Switch it on, or `lockbox recover` it. --force frees them now, at the risk of losing that work.", text.Count(purged.ForOthers, "version"))
		}
	})
}

func (c *historyCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	if c.Purge {
		return c.purge(ctx, e, client)
	} else if c.Path == "" || c.Yes || c.Force {
		return usageError(errors.New("use either `history PATH` or `history --purge [PATH] [--yes]`"))
	}
	revisions, err := client.History(ctx, c.Path)
	if err != nil {
		return err
	}
	return e.result(revisions, func() {
		rows, show := make([][]string, len(revisions)), pathPrinter()
		for i, r := range revisions {
			rows[i] = []string{text.ShortID(r.Version), localTime(r.Time), r.Device, sizeOf(r.Entry), show(r.ExactPath())}
			if r.Current {
				rows[i] = append(rows[i], "(current)")
			}
		}
		e.table([]string{"VERSION", "SAVED", "ON", "SIZE", "PATH"}, rows)
	})
}

type conflictsCmd struct{}

func (conflictsCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	copies, err := client.Conflicts(ctx)
	if err != nil {
		return err
	}
	status, err := client.Status(ctx)
	if err != nil {
		return err
	}
	return e.result(copies, func() {
		for _, side := range status.AwaitedSides {
			e.printf("%s", side)
		}
		if len(copies) == 0 {
			if status.AwaitedSides == nil {
				e.printf("No conflicts.")
			}
			return
		}
		rows, show := make([][]string, len(copies)), pathPrinter()
		for i, c := range copies {
			rows[i] = []string{show(c.ExactConflictOf()), show(c.ExactPath()), c.Device, localTime(c.MTime)}
		}
		e.table([]string{"FILE", "CONFLICT COPY", "WRITTEN ON", "MODIFIED"}, rows)
		e.printf("\nTo keep a copy, `lockbox mv` it over the file. To drop it, `lockbox rm` it.")
		if slices.ContainsFunc(copies, func(c api.Entry) bool { return c.Type == "dir" }) {
			e.printf("For a directory, `lockbox rm -r` the side that you do not want, and only then rename the other.")
		}
	})
}

type restoreCmd struct {
	Path    string `arg:"" optional:"" folder:"" help:"A deleted file or directory to bring back, or a file to take back one version."`
	Version string `placeholder:"ID" help:"Bring back this version from the path's history."`
	At      string `placeholder:"TIME" help:"Make the path what it was then, such as 3h, 2d or '2027-01-05 14:30'. What is newer goes into history."`
	Device  string `placeholder:"NAME_OR_ID" help:"In place of a path: undo everything that this device changed."`
	Since   string `placeholder:"TIME" help:"With --device: from when, such as 3h, 2d, 2027-01-05 or '2027-01-05 14:30'."`
	DryRun  bool   `short:"n" help:"List what would change, and change nothing."`
	waitFlags
}

func (c *restoreCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	switch {
	case c.Path != "" && c.Device == "" && c.Since == "" && (c.Version == "" || c.At == ""):
		return c.restore(ctx, e, client)
	case c.Path == "" && c.Version == "" && c.At == "" && c.Device != "" && c.Since != "":
		return c.undo(ctx, e, client)
	}
	return usageError(errors.New("use either `restore PATH [--version ID | --at TIME]` or `restore --device NAME --since TIME`"))
}

func (c *restoreCmd) restore(ctx context.Context, e *env, client *api.Client) (err error) {
	how := api.Restoring{Version: c.Version, DryRun: c.DryRun}
	if c.At != "" {
		if how.At, err = parseTime(c.At, time.Now()); err != nil {
			return usageError(err)
		} else if how.At.IsZero() {
			return usageError(errors.New("no history goes back to " + c.At))
		}
	}
	change, err := client.Change(c.wait()).RestoreWith(ctx, c.Path, how)
	if api.HasCode(err, api.CodeIncomplete) {
		return errors.Join(e.result(change, func() { listUndone(e, change) }), err)
	}
	return e.changed(change, err, func() {
		const screenful = 40
		if n := len(change.Undone); c.DryRun || c.At != "" || n > 1 && n <= screenful || n == 1 && change.Version == "" {
			listUndone(e, change)
		}
		switch {
		case c.At != "" && len(change.Undone) == 0:
			e.printf("%s is already as it was at %s.", c.Path, localTime(how.At))
		case c.DryRun:
			e.printf("That would make %s. Run it again without --dry-run to do so.", countUndone(change))
		default:
			e.printf("Restored %s: %s.", c.Path, levelInWords[change.Level])
		}
		if n := len(change.LeftOut); n > 0 {
			e.printf("Not among them: %s deleted at other times. "+
				"`restore` again goes back one more deletion, and `--at TIME` to a time.",
				text.Count(n, "file"))
		}
	})
}

func countUndone(change api.Change) string {
	count := text.Count(len(change.Undone), "change")
	if n := change.Removals(); n > 0 {
		count += " (" + text.Count(n, "deletion") + ")"
	}
	return count
}

func (c *restoreCmd) undo(ctx context.Context, e *env, client *api.Client) error {
	since, err := parseTime(c.Since, time.Now())
	if err != nil {
		return usageError(err)
	}
	stop := e.showProgress(ctx, syncGauge(client))
	change, err := client.Change(c.wait()).Undo(ctx, c.Device, since, c.DryRun)
	stop()
	if api.HasCode(err, api.CodeIncomplete) {
		return errors.Join(e.result(change, func() { listUndone(e, change) }), err)
	}
	return e.changed(change, err, func() {
		listUndone(e, change)
		switch count := text.Count(len(change.Undone), "change"); {
		case len(change.Undone) == 0:
			e.printf("Nothing that %s changed since %s is left to undo, as far as this device's history shows.", c.Device, localTime(since))
		case c.DryRun:
			e.printf("That would undo %s since %s. Run it again without --dry-run to do so.", count, localTime(since))
		default:
			e.printf("Undid %s since %s: %s.", count, localTime(since), levelInWords[change.Level])
		}
	})
}

func listUndone(e *env, change api.Change) {
	rows, show := make([][]string, len(change.Undone)), pathPrinter()
	for i, step := range change.Undone {
		rows[i] = []string{step.Action, show(step.Path)}
		if step.From != "" {
			rows[i][1] += " (from " + show(step.From) + ")"
		}
	}
	for _, path := range change.Unsure {
		rows = append(rows, []string{"unsure", show(path)})
	}
	e.table(nil, rows)
	if len(change.Unsure) > 0 {
		e.printf("A change marked unsure stays, since it is dated before that time, but it arrived afterwards. If it is not yours, undo from an earlier time.")
	}
}

// parseTime reads a moment in now's time zone, or a span of time before now.
func parseTime(s string, now time.Time) (time.Time, error) {
	if s == "now" {
		return now, nil
	} else if ago, err := time.ParseDuration(s); err == nil && ago >= 0 {
		return now.Add(-ago), nil
	}
	if count, ok := strings.CutSuffix(s, "d"); ok {
		if days, err := strconv.ParseUint(count, 10, 16); err == nil {
			return now.AddDate(0, 0, -int(days)), nil
		}
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05 -07:00", "2006-01-02T15:04 -07:00", "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if t, err := text.ParseTime(layout, strings.Replace(s, " ", "T", 1), now.Location()); err == nil {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a time: write it as 3h, 2d, 2027-01-05 or '2027-01-05 14:30'", s)
}

// lostAt reads the time at which a device was lost. It is zero if none is given.
func lostAt(given string) (time.Time, error) {
	if given == "" {
		return time.Time{}, nil
	}
	t, err := parseTime(given, time.Now())
	if err == nil && (t.Unix() <= 0 || t.After(time.Now())) {
		err = fmt.Errorf("no device was lost at %s: give the last time that its owner had it", given)
	}
	if err != nil {
		return t, usageError(err)
	}
	return t, nil
}
