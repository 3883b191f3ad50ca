package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
	"lockbox/internal/front/checkout"
	"lockbox/internal/front/transfer"
)

type getCmd struct {
	Path  string `arg:"" folder:"" help:"A file or directory in the folder."`
	Local string `arg:"" help:"Where to write it. Files of the same name there are replaced, and set aside first unless the folder has had their bytes."`
}

func (c *getCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	if c.Local == "-" {
		return e.copyOut(ctx, client, c.Path, "", e.stdout)
	}
	if isStream(c.Local) {
		f, err := os.OpenFile(c.Local, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		return errors.Join(e.copyOut(ctx, client, c.Path, "", f), f.Close())
	}
	go smallHeap.Keep(ctx)
	size := func(ctx context.Context) (total int64) {
		entries, _ := client.List(ctx, c.Path, true) // Without a total there is only no bar.
		for _, entry := range entries {
			total += entry.Size
		}
		return total
	}
	return e.extract(ctx, c.Local, size, func(x *transfer.Extraction) error {
		return e.getTree(ctx, client, x, c.Path, c.Local)
	})
}

// getTree writes out what is at a path, and tells the device.
func (e *env) getTree(ctx context.Context, client *api.Client, x *transfer.Extraction, from, local string) error {
	states, over := map[string]string{}, map[string]string{}
	x.Wrote = func(it *transfer.Item) {
		if it.Path == "." && !it.Mode.IsDir() {
			local = it.Local
		}
		if states[it.Path] = it.State; it.OtherAttrs {
			mode, xattrs, _ := transfer.Attrs(it.Local) // What cannot be read cannot be put either.
			states[it.Path] = checkout.WithOtherAttrs(it.State, uint32(mode), xattrs)
		}
		if it.Over || it.Path == "." && !it.Mode.IsDir() { // The next get to that name may be of another file.
			over[it.Path] = it.State
		}
	}
	tree := local
	x.Edited = func(at, name string, file transfer.Tree) (edited, ignored bool) {
		if name != "." {
			at = tree
		}
		edited, ignored, err := client.Edited(ctx, from, checkoutName(at), name, file)
		if err != nil {
			return true, true
		}
		placeholder := ignored && transfer.HoldsNothing(filepath.Join(at, name))
		return edited && !placeholder, ignored
	}
	x.Origin = originOf(ctx, client, from, local)
	x.Removed = func(name string) { states[name] = checkout.GoneToken }
	x.Untouched = func(part transfer.Tree, withAttrs bool) bool {
		same, err := client.Untouched(ctx, from, checkoutName(local), part, withAttrs)
		return same && err == nil
	}
	err := x.Run(client.GetTree(ctx, from), local, path.Base(from))
	if len(states) > 0 {
		e.noteGot(ctx, client, from, checkoutName(local), states)
	}
	if len(over) > 0 {
		_ = client.GotOver(context.WithoutCancel(ctx), from, checkoutName(local), over) // At worst a later get keeps a spare copy.
	}
	return err
}

// extract has run write to the local disk, and reports on that.
func (e *env) extract(ctx context.Context, local string, size func(context.Context) int64, run func(*transfer.Extraction) error) error {
	if local == "" {
		return usageError(errors.New("the local path is empty"))
	}
	x := transfer.Extraction{Warn: func(message string) { e.notef("lockbox: %s", message) }}
	stop := e.showProgress(ctx, copyGauge(&x.Progress, size, nil))
	err := run(&x)
	stop()
	if err != nil {
		return err
	}
	files, bytes := x.Files.Load(), x.Bytes.Load()
	return e.result(map[string]int64{"files": files, "bytes": bytes}, func() {
		e.printf("%s, %s: written to %s.", text.Count(int(files), "file"), text.Bytes(bytes), local)
	})
}

func isDir(local string) bool {
	info, err := os.Stat(local)
	return err == nil && info.IsDir()
}

// isStream reports whether a local path is to be written to, and not replaced:
// a device, a pipe, or a name such as /dev/stdout wherever it leads.
func isStream(local string) bool {
	info, err := os.Stat(local)
	dir := filepath.Dir(local)
	return err == nil && !info.IsDir() && (!info.Mode().IsRegular() || dir == "/dev" || dir == "/dev/fd")
}

type catCmd struct {
	Path    string `arg:"" folder:"" help:"A file in the folder."`
	Version string `placeholder:"ID" help:"Print this version from the file's history."`
}

func (c *catCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	return e.copyOut(ctx, client, c.Path, c.Version, e.stdout)
}

func (e *env) copyOut(ctx context.Context, client *api.Client, path, version string, to io.Writer) error {
	content, err := client.Open(ctx, path, version)
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = io.CopyBuffer(struct{ io.Writer }{to}, content, make([]byte, 256<<10))
	if err == nil && version == "" {
		e.noteGot(ctx, client, path, "", map[string]string{".": content.State})
	}
	return err
}

// noteGot tells the device what has been copied out, even after an interruption.
func (e *env) noteGot(ctx context.Context, client *api.Client, path, local string, states map[string]string) {
	if err := client.Got(context.WithoutCancel(ctx), path, local, states); err != nil {
		e.notef("lockbox: a later put may not know what this copy started from: %v", err)
	}
}

// checkoutName returns the one name of a local path, however it is spelt.
func checkoutName(local string) string {
	if absolute, err := disk.Abs(local); err == nil {
		local = absolute
	}
	if resolved, err := filepath.EvalSymlinks(local); err == nil {
		local = resolved
	}
	return filepath.ToSlash(local)
}
