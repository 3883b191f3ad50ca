package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"time"

	"lockbox/internal/api"
	"lockbox/internal/text"
	"lockbox/internal/transfer"
)

type getCmd struct {
	Path  string `arg:"" help:"A file or directory in the folder."`
	Local string `arg:"" help:"Where to write it. Files of the same name there are replaced."`
}

func (c *getCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	if c.Local == "-" {
		return copyOut(ctx, client, c.Path, "", e.stdout)
	}
	if isStream(c.Local) {
		f, err := os.OpenFile(c.Local, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		return errors.Join(copyOut(ctx, client, c.Path, "", f), f.Close())
	}
	return e.extract(ctx, client.GetTree(ctx, c.Path), c.Path, c.Local, func(ctx context.Context) (total int64) {
		entries, _ := client.List(ctx, c.Path, true) // Without a total there is only no bar.
		for _, entry := range entries {
			total += entry.Size
		}
		return total
	})
}

// extract writes the tree from a path in the folder out to the local disk.
func (e *env) extract(ctx context.Context, tree transfer.Tree, from, local string, size func(context.Context) int64) error {
	if local == "" {
		return usageError(errors.New("the local path is empty"))
	}
	x := transfer.Extraction{Warn: func(message string) { e.notef("lockbox: %s", message) }}
	stop := e.showProgress(ctx, copyGauge(&x.Progress, size, nil))
	err := x.Run(tree, local, path.Base(from))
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
	Path    string `arg:"" help:"A file in the folder."`
	Version string `placeholder:"ID" help:"Print this version from the file's history."`
}

func (c *catCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	return copyOut(ctx, client, c.Path, c.Version, e.stdout)
}

func copyOut(ctx context.Context, client *api.Client, path, version string, to io.Writer) error {
	content, err := client.Open(ctx, path, version)
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = io.CopyBuffer(struct{ io.Writer }{to}, content, make([]byte, 256<<10))
	return err
}

type lsCmd struct {
	Path      string `arg:"" optional:"" help:"A directory or file; the whole folder by default."`
	Recursive bool   `short:"R" help:"List subdirectories too."`
	Long      bool   `short:"l" help:"Show sizes, times, and how many devices hold a copy."`
}

func (c *lsCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	if e.json {
		listing, err := client.ListJSON(ctx, c.Path, c.Recursive)
		if err != nil {
			return err
		}
		defer listing.Close()
		_, err = io.Copy(e.stdout, listing)
		return err
	}
	entries, err := client.List(ctx, c.Path, c.Recursive)
	if err != nil {
		return err
	}
	var header []string
	if c.Long {
		header = []string{"SIZE", "MODIFIED", "COPIES", "PATH"}
	}
	rows := make([][]string, len(entries))
	for i, entry := range entries {
		if c.Long {
			rows[i] = []string{sizeOf(entry), localTime(entry.MTime), strconv.Itoa(entry.Copies)}
		}
		rows[i] = append(rows[i], c.name(entry))
	}
	e.table(header, rows)
	return nil
}

func (c *lsCmd) name(entry api.Entry) string {
	switch {
	case entry.Type == "dir":
		return entry.ExactPath() + "/"
	case entry.Type == "symlink" && c.Long:
		return entry.ExactPath() + " -> " + entry.Target
	}
	return entry.ExactPath()
}

func sizeOf(entry api.Entry) string {
	if entry.Type != "file" {
		return entry.Type
	}
	return text.Bytes(entry.Size)
}

func localTime(t time.Time) string { return t.Local().Format(time.DateTime) }

// short abbreviates an id. Commands take the abbreviation in its place.
func short(id string) string { return id[:min(len(id), 12)] }
