package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path"
	"runtime"
	"slices"

	"golang.org/x/term"

	"lockbox/internal/front/api"
	"lockbox/internal/front/checkout"
	"lockbox/internal/front/service"
	"lockbox/internal/front/transfer"
	"lockbox/internal/rules/ignore"
	"lockbox/internal/shell/device"
)

// deviceConfig returns what every use of a device's home starts from.
func (e *env) deviceConfig() (device.Config, error) {
	home, err := e.home(deviceRole)
	cfg := device.Config{Home: home, Version: version(), Secret: e.secret(), Reseal: resealMount, Logger: slog.New(slog.DiscardHandler)}
	if !e.daemon { // Only a short-lived process may hold the phrase.
		cfg.Phrase = e.ownerPhrase
	}
	return cfg, err
}

// joined is the result of init and join.
type joined struct {
	Circle string `json:"circle"`
	Device string `json:"device"`
	Phrase string `json:"phrase,omitempty"`
	// Standby says that a new circle can be rescued.
	Standby bool `json:"standby,omitempty"`
}

func (e *env) showNextStep(m device.Membership, cfg device.Config) {
	e.showSeal(m, cfg.Secret)
	if m.Kept {
		e.printf("The files whose content was in this home are kept.")
	}
	if runtime.GOOS == "windows" {
		e.printf("Start the device with `lockbox up --mount L:`.")
	} else {
		e.printf("Start the device with `lockbox up --mount ~/Lockbox`.")
	}
}

// confirmLoss warns, and asks if there is a terminal. Without one it goes on, since
// the old circle's members keep what they have.
func (e *env) confirmLoss(warning string) error {
	e.notef("Warning: %s", warning)
	return e.confirm(!term.IsTerminal(int(e.stdin.Fd())), "Go on without them?")
}

type initCmd struct {
	Name      string  `required:"" help:"What to call this device."`
	Enrol     string  `placeholder:"FILE" xor:"enrol" help:"The enrolment that your organisation gave you."`
	Org       *string `placeholder:"HOST" xor:"enrol" help:"Enrol by signing on, in a browser, at your organisation's server."`
	NoEnrol   bool    `xor:"enrol" help:"Found the circle outside the organisation that this home was in."`
	NewCircle bool    `help:"Found a circle even though this home is in one, and take its files and history along. For when the phrase is lost."`
}

func (c *initCmd) Run(ctx context.Context, e *env) error {
	e.hadPhrase = true
	cfg, err := e.deviceConfig()
	if err != nil {
		return err
	}
	var enrolment []byte
	if c.Enrol != "" {
		if enrolment, err = os.ReadFile(c.Enrol); err != nil {
			return fmt.Errorf("read the enrolment: %w", err)
		}
	}
	cfg.LeaveOrg, cfg.Confirm = c.NoEnrol, e.confirmLoss
	var m device.Membership
	var phrase string
	switch {
	case c.Org != nil:
		m, phrase, err = device.SignOn{Host: *c.Org, Name: c.Name, EvenIfMember: c.NewCircle, Browse: e.browseOrShow}.Found(ctx, cfg)
	case c.NewCircle:
		m, phrase, err = device.Refound(cfg, c.Name, enrolment)
	default:
		m, phrase, err = device.Init(cfg, c.Name, enrolment)
	}
	if err != nil {
		return err
	}
	service.ForgetLock(cfg.Home)
	survivePipe()
	err = e.result(joined{m.Circle.String(), m.Device.String(), phrase, m.Standby}, func() {
		if c.Org != nil {
			e.printf("Signed on as %s.", m.User)
		}
		e.printf("Founded a circle, with %s as its first device.\n", c.Name)
		e.showPhrase(phrase)
		if m.Standby {
			e.printf("If you lose your devices, it gets you back in: see `lockbox rescue --help`.")
		}
		e.printf("")
		e.showNextStep(m, cfg)
	})
	if m.NoStandby != nil {
		e.notef("%s", api.NoStandby(m.NoStandby))
	}
	if err = cmp.Or(err, e.delivered()); err != nil {
		return fmt.Errorf("the circle's phrase could not be written, so run this again with --new-circle: %w", err)
	}
	return nil
}

type joinCmd struct {
	Code    string `arg:"" optional:"" help:"What 'lockbox invite' printed on a member. Leave it out to be asked: other users of this machine can see a command line."`
	Name    string `required:"" help:"What to call this device."`
	KeepKey bool   `help:"On a removed or held device, keep its key. Only do so if it was never out of your hands."`
}

func (c *joinCmd) Run(ctx context.Context, e *env) error {
	cfg, err := e.deviceConfig()
	if err != nil {
		return err
	}
	if c.Code == "" {
		if c.Code, err = e.inviteCode(); err != nil {
			return err
		}
	}
	cfg.Confirm = e.confirmLoss
	m, err := device.Join(ctx, cfg, c.Code, c.Name, c.KeepKey)
	if err != nil {
		return err
	}
	service.ForgetLock(cfg.Home)
	return e.result(joined{Circle: m.Circle.String(), Device: m.Device.String()}, func() {
		e.printf("%s has joined the circle.", c.Name)
		e.showNextStep(m, cfg)
	})
}

type exportCmd struct {
	Local     string `arg:"" help:"The directory to write the files to, in the clear."`
	Path      string `default:"/" folder:"" help:"Export only this part of the folder."`
	TrueNames bool   `help:"Write ignored files under their own names. Bring those back only with 'lockbox put', or they may be sent."`
}

func (c *exportCmd) Run(ctx context.Context, e *env) error {
	cfg, err := e.deviceConfig()
	if err != nil {
		return err
	}
	d, err := device.OpenForExport(cfg)
	if errors.Is(err, device.ErrInUse) {
		if s, _ := api.NewClient(cfg.Home).Status(ctx); s.State == "member" {
			err = fmt.Errorf("%w; while it runs, `lockbox get` does the same", err)
		}
	}
	if err != nil {
		return err
	}
	unknownSize := func(context.Context) int64 { return 0 }
	tree, done := transfer.WithDrafts(ctx, transfer.FromFolder(ctx, d.Files(), c.Path), d.Drafts(), c.Path)
	fallbackName := path.Base(c.Path)
	if !c.TrueNames {
		tree = transfer.Marked(tree, fallbackName)
		if top, _ := d.Files().Stat(ctx, c.Path); top.Ignored { // The tree reports a failure.
			fallbackName = ignore.Exported(fallbackName)
		}
	}
	err = e.extract(ctx, c.Local, unknownSize, func(x *transfer.Extraction) error {
		known := checkout.Put{Ledger: api.OpenCheckouts(d), Folder: d.Files(), Local: checkoutName(c.Local)}
		x.Untouched = func(part transfer.Tree, withAttrs bool) bool {
			stream := transfer.Stream(transfer.Unmarked(part))
			defer stream.Close()
			same, err := known.Untouched(ctx, c.Path, stream, withAttrs)
			return same && err == nil
		}
		// An export leaves no note, so only a file that history has is known to have no edits. Any other may have been ignored.
		x.Edited = func(local, _ string, file transfer.Tree) (edited, ignored bool) {
			return !transfer.HoldsNothing(local) && !x.Untouched(file, false), true
		}
		var ignored []*transfer.Item
		x.Wrote = func(it *transfer.Item) {
			if it.Ignored {
				ignored = append(ignored, &transfer.Item{Path: it.Path, Mode: it.Mode})
			}
		}
		err := x.Run(tree, c.Local, fallbackName)
		if !c.TrueNames && slices.ContainsFunc(ignored, func(it *transfer.Item) bool { return !ignore.IsLitter(it.Path) }) {
			x.Warn("ignored files are written as " + ignore.Exported("NAME") + ", so that no copy of them is sent: `lockbox put` turns that back, and --true-names leaves it out")
		}
		list, unlisted := transfer.KeepIgnored(c.Local, ignored)
		if list != "" {
			x.Warn(list + " names the ignored files that no rule there covers, so that `lockbox put` does not send them")
		}
		return errors.Join(err, unlisted)
	})
	done()
	if err := errors.Join(err, d.Shortfall(c.Path)); err != nil {
		return errors.Join(err, d.Close())
	}
	if released, err := d.EndRelease(); err != nil {
		e.notef("The files are exported, but the admin's release cannot be erased from this home: %v", err)
	} else if released {
		e.notef("That has used up the admin's release. To open this home again, try to, and ask for another once it is refused.")
	}
	return d.Close()
}
