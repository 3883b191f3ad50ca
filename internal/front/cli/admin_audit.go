package cli

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/rules/org"
)

type adminAuditCmd struct {
	Out   string `placeholder:"FILE" help:"Write it here: as JSON if the name ends in .json, or else as CSV. Default: standard output, as CSV unless --json."`
	Since string `placeholder:"TIME" help:"Only the circles and enrolments that have changed since then, such as 30d or 2027-01-05."`
}

func (c *adminAuditCmd) Run(ctx context.Context, e *env) (err error) {
	var since time.Time
	if c.Since != "" {
		if since, err = parseTime(c.Since, time.Now()); err != nil {
			return err
		} else if since.After(time.Now()) {
			return usageError(fmt.Errorf("%s has yet to come", text.Time(since)))
		}
	}
	var dir string
	if c.Out != "" {
		dir = filepath.Dir(c.Out)
	}
	return e.asAdmin(func(a *admin.Admin) error {
		report, err := a.Fleet.SpoolAudit(ctx, since, dir)
		if report != nil {
			defer report.Close()
		}
		return answered(err, func() error { return c.write(e, report, a.Hubs().CurrentRoot().String()) })
	})
}

func (c *adminAuditCmd) write(e *env, report *admin.SpooledReport, root string) error {
	write := report.WriteCSV
	if c.Out == "" && e.json || strings.EqualFold(filepath.Ext(c.Out), ".json") {
		write = report.WriteJSON
	}
	if c.Out == "" {
		return write(e.stdout)
	}
	if err := streamPrivate(c.Out, write); err != nil {
		return err
	}
	return e.result(map[string]string{"file": c.Out, "root": root}, func() {
		e.printf("Anyone can check it with `lockbox admin check-audit %s --root %s`.", c.Out, root)
	})
}

type adminCheckAuditCmd struct {
	File string `arg:"" help:"The report, as CSV or JSON."`
	Root string `placeholder:"KEY" help:"The organisation's root key, from 'admin status'. Default: that of the admin's home."`
}

func (c *adminCheckAuditCmd) Run(e *env) error {
	roots, err := c.rootKeys(e)
	if err != nil {
		return err
	}
	file, err := os.Open(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	v, err := admin.CheckReport(file, roots...)
	if errors.Is(err, admin.ErrNotAReport) {
		return fmt.Errorf("%s: %w", c.File, err)
	} else if err != nil {
		return fmt.Errorf("%s fails the check: %w", c.File, err)
	}
	err = e.result(v, func() {
		e.printf("The report by %s of %s is genuine: %s, %d complete, with %s.",
			v.By, v.Time, text.Count(v.Evictions, "eviction"), v.Complete, text.Count(v.Confirmations, "signed rewrap"))
		if v.Since != "" {
			e.printf("It has only the circles and enrolments that have changed since %s.", v.Since)
		}
		if v.OldRoot != "" {
			e.printf("It rests on a root key that has been replaced, %s. If that was stolen, trust only a copy from before the theft.", v.OldRoot)
		}
	})
	if err == nil && len(v.Absent) > 0 {
		return waitError(fmt.Errorf("the report is partial: it was made without %s", strings.Join(v.Absent, ", ")))
	} else if err == nil && v.Forgotten != "" {
		return waitError(fmt.Errorf("the report is partial: the hubs had lost their records of before %s, and may have lacked a circle", v.Forgotten))
	}
	return err
}

func (c *adminCheckAuditCmd) rootKeys(e *env) ([]org.Key, error) {
	if c.Root != "" {
		key, err := hex.DecodeString(c.Root)
		if err != nil || len(key) != len(org.Key{}) {
			return nil, usageError(errors.New("--root takes the 64 hexadecimal digits that `lockbox admin status` shows"))
		}
		return []org.Key{org.Key(key)}, nil
	}
	home, err := e.home(adminRole)
	if err != nil {
		return nil, err
	}
	list, err := admin.ReadHubs(home)
	if err != nil {
		return nil, usageError(errors.New("this is not an admin's home, so give the organisation's root key with --root"))
	}
	return list.Roots(), nil
}
