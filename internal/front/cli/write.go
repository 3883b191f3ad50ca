package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"path/filepath"
	"strings"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
	"lockbox/internal/front/place"
	"lockbox/internal/front/transfer"
	"lockbox/internal/replica"
	"lockbox/internal/rules/localname"
)

// waitFlags are the flags of every command that changes the folder.
type waitFlags struct {
	Wait    string         `enum:",saved,deposited,synced,all" default:"" placeholder:"LEVEL" help:"Wait until it is saved (on this disk), deposited (also in a hub's depot), synced (on two devices; the default) or on all online devices."`
	Timeout *time.Duration `placeholder:"30s" help:"Give up waiting after this long without progress."`
}

func (f waitFlags) Validate() error {
	if f.Timeout != nil && *f.Timeout < 0 {
		return errors.New("--timeout must not be negative")
	}
	return nil
}

func (f waitFlags) wait() api.Wait { return api.Wait{Level: f.Wait, Timeout: f.Timeout} }

// changed reports a write, which has happened even if the wait for others failed.
func (e *env) changed(change api.Change, err error, forPeople func()) error {
	if err != nil && !api.OnlySaved(err) {
		return err
	}
	if printErr := e.result(change, forPeople); printErr != nil {
		return printErr
	}
	return err
}

// changeEach writes to each path in turn, and is silent on success as a shell is.
func (f waitFlags) changeEach(ctx context.Context, e *env, client *api.Client, paths []string,
	write func(path string, wait api.Wait) (api.Change, error),
) error {
	var total api.Change
	var waiting, failed error
	wait := f.wait()
	stop := e.showProgress(ctx, syncGauge(client))
	for _, path := range paths {
		change, err := write(path, wait)
		total.Ignored += change.Ignored
		total.Files, total.Version, total.Level = total.Files+change.Files, change.Version, change.Level
		if api.HasCode(err, api.CodeWaiting) {
			waiting, wait = err, api.Wait{Level: api.Saved}
		} else if api.OnlySaved(err) {
			waiting = err
		} else if failed = err; failed != nil {
			break
		}
	}
	stop()
	if failed != nil {
		return failed
	}
	return e.changed(total, waiting, func() {})
}

type putCmd struct {
	Local   string `arg:"" help:"A local file or directory, or - for standard input."`
	Path    string `arg:"" folder:"" help:"Its path in the folder. A file goes inside a path that ends in /."`
	Replace bool   `help:"Overwrite the version that is here, even if nothing here has read it."`
	waitFlags
}

func (c *putCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	var progress transfer.Progress
	var change api.Change
	var err error
	stop := e.showProgress(ctx, copyGauge(&progress, c.size, syncGauge(client)))
	if c.Local == "-" {
		input, done := wholeInput(e.stdin)
		defer done()
		change, err = client.Change(c.wait()).Put(ctx, c.Path, io.TeeReader(input, &progress))
	} else {
		change, err = c.putLocal(ctx, e, client, &progress)
	}
	stop()
	if change.Skipped > 0 {
		e.notef("lockbox: left alone: %s changed in the folder, and not edited here. `lockbox get` fetches the changes, and `put --replace` overwrites them.", text.Count(change.Skipped, "file"))
	}
	if change.Conflicts > 0 {
		e.notef("lockbox: %s had changed in the folder too, and both versions are kept: see `lockbox conflicts`.", text.Count(change.Conflicts, "file"))
	}
	return e.changed(change, err, func() {
		e.printf("%s, %s: %s%s.", text.Count(change.Files, "file"), text.Bytes(change.Bytes), levelInWords[change.Level], exceptIgnored(change))
	})
}

// putLocal saves the file or tree.
func (c *putCmd) putLocal(ctx context.Context, e *env, client *api.Client, progress *transfer.Progress) (api.Change, error) {
	local, target, err := c.ends(ctx, client)
	if err != nil {
		return api.Change{}, err
	}
	go smallHeap.Keep(ctx)
	local, target = orDatabase(local, target)
	from := api.Checkout{Local: checkoutName(local), Replace: c.Replace}
	change, origin := client.Change(c.wait()), originOf(ctx, client, target, local)
	var recall transfer.Recall
	if !c.Replace && isDir(local) && transfer.GivesStamps(local) {
		if had, _ := origin.Had("."); had { // The put meets any failure.
			recall = change.Recall(ctx, target, from.Local)
		}
	}
	return change.PutTree(ctx, target, transfer.ScanChanged(local, origin, e.ownDirectory, recall), from, progress)
}

// ownDirectory refuses the device's mount and its home, which grow with what is put.
func (e *env) ownDirectory(local string) error {
	home, err := e.home(deviceRole)
	if err != nil {
		return err
	} else if sameFile(local, home) {
		return errors.New("it is this device's home")
	} else if at, _ := place.Of(local); at != nil && at.Path == "/" && sameFile(at.Home, home) {
		return errors.New("it is the folder itself")
	}
	return nil
}

func exceptIgnored(change api.Change) string {
	switch {
	case change.Ignored == 0:
		return ""
	case change.Level == api.Saved:
		return " (" + text.Count(change.Ignored, "ignored file") + ")"
	}
	return ", apart from " + text.Count(change.Ignored, "ignored file") + " on this device alone"
}

var levelInWords = map[string]string{
	api.Saved:     "saved on this device",
	api.Deposited: "deposited",
	api.Synced:    "synced",
	api.All:       "on every online device",
}

// ends returns the local path, spelt as get wrote it, and the path in the folder.
func (c *putCmd) ends(ctx context.Context, client *api.Client) (local, target string, err error) {
	if !strings.HasSuffix(c.Path, "/") || isDir(c.Local) {
		return c.Local, c.Path, nil
	}
	dir, base := filepath.Split(c.Local)
	name, err := transfer.OwnName(originOf(ctx, client, c.Path, cmp.Or(dir, ".")), c.Local)
	if !localname.MayBeAlias(base) && base != "" {
		base = name
	}
	return dir + base, c.Path + name, err
}

// size estimates the bytes to be saved. What it cannot read, put reports.
func (c *putCmd) size(ctx context.Context) (total int64) {
	_ = filepath.WalkDir(c.Local, func(_ string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			if info, err := d.Info(); err == nil {
				total += info.Size()
			}
		}
		return ctx.Err()
	})
	return total
}

type mvCmd struct {
	Paths []string `arg:"" name:"path" folder:"" help:"What to move, and then its new name or a directory to move it into."`
	waitFlags
}

func (c *mvCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	if len(c.Paths) < 2 {
		return usageError(errors.New("mv needs a path to move and a path to move it to"))
	}
	sources, to := c.Paths[:len(c.Paths)-1], c.Paths[len(c.Paths)-1]
	to, err := e.throughAbsoluteLink(ctx, client, to)
	if err != nil {
		return err
	} else if len(sources) > 1 {
		to += "/." // It must be a directory, or each would replace the last.
	}
	moved := map[string]string{}
	for _, from := range sources {
		name := path.Base(path.Clean(from))
		if other, taken := moved[name]; taken {
			return usageError(fmt.Errorf("%s and %s would both be called %s there: move one under another name", other, from, name))
		}
		moved[name] = from
	}
	return c.changeEach(ctx, e, client, sources, func(from string, wait api.Wait) (api.Change, error) {
		return client.Change(wait).Move(ctx, from, to)
	})
}

type rmCmd struct {
	Paths     []string `arg:"" name:"path" folder:"" help:"What to delete."`
	Recursive bool     `short:"r" help:"Delete directories, with all that they hold."`
	Force     bool     `short:"f" help:"Ignore paths that do not exist."`
	waitFlags
}

func (c *rmCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	return c.changeEach(ctx, e, client, c.Paths, func(path string, wait api.Wait) (api.Change, error) {
		if c.Force {
			return client.Change(wait).RemoveAny(ctx, path, c.Recursive)
		}
		return client.Change(wait).Remove(ctx, path, c.Recursive)
	})
}

type mkdirCmd struct {
	Paths   []string `arg:"" name:"path" folder:"" help:"The directories to make."`
	Parents bool     `short:"p" help:"Make parents too, and accept a directory that exists."`
	waitFlags
}

func (c *mkdirCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	return c.changeEach(ctx, e, client, c.Paths, func(path string, wait api.Wait) (api.Change, error) {
		return client.Change(wait).Mkdir(ctx, path, c.Parents)
	})
}

type syncCmd struct {
	waitFlags
}

func (c *syncCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	stop := e.showProgress(ctx, syncGauge(client))
	change, err := client.Change(c.wait()).Sync(ctx)
	stop()
	return e.changed(change, err, func() {
		if err != nil {
			if change.Poll != nil {
				e.printf("%s", pollInWords(change.Poll, unknownChanges(change.Poll)))
			}
			if s, err := client.Status(ctx); err == nil {
				e.table(nil, s.Headway())
			}
			return
		}
		e.printf("%s", syncVerdict(change, func() string {
			// A sync waits neither for what only offline members have, nor for what does not fit here.
			if s, err := client.Status(ctx); err != nil {
				return "`lockbox status` says whether all the others' are."
			} else if s.AbsentUnsynced > 0 || s.State == replica.CatchingUp {
				return s.Verdict
			}
			return ""
		}))
	})
}
