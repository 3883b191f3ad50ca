package cli

import (
	"cmp"
	"context"
	"io"
	"strconv"
	"time"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
)

type lsCmd struct {
	Path      string `arg:"" optional:"" default:"." folder:"" help:"A directory or file. By default the current directory of the mount, or else the whole folder."`
	Recursive bool   `short:"R" help:"List subdirectories too."`
	Long      bool   `short:"l" help:"Show sizes, times, how many devices hold a copy, and whether this one does."`
}

func (c *lsCmd) Run(ctx context.Context, e *env, client *api.Client) error {
	listing, err := client.ListJSON(ctx, c.Path, c.Recursive)
	if api.HasCode(err, api.CodeCatchingUp) && !e.json { // On a full disk the user must see what there is to delete.
		listing, _ = client.ListOutdated(ctx, c.Path, c.Recursive) // The first error stands.
	}
	if listing == nil {
		return err
	}
	defer listing.Close()
	return cmp.Or(c.show(e, listing), err)
}

func (c *lsCmd) show(e *env, listing io.Reader) error {
	if e.json {
		_, err := io.Copy(e.stdout, listing)
		return err
	}
	entries, err := api.ReadEntries(listing)
	if err != nil {
		return err
	}
	var header []string
	if c.Long {
		header = []string{"SIZE", "MODIFIED", "COPIES", "HERE", "PATH"}
	}
	rows, show := make([][]string, len(entries)), pathPrinter()
	for i, entry := range entries {
		if c.Long {
			rows[i] = []string{sizeOf(entry), localTime(entry.MTime), strconv.Itoa(entry.Copies), presence(entry)}
		}
		rows[i] = append(rows[i], show(c.name(entry)))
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

func presence(entry api.Entry) string {
	switch {
	case entry.Ignored:
		return "ignored"
	case entry.Local && entry.Pinned:
		return "pinned"
	case entry.Pinned:
		return "awaited"
	case entry.Type == "dir":
		return "-"
	case entry.Local:
		return "yes"
	}
	return "no"
}

func sizeOf(entry api.Entry) string {
	if entry.Type != "file" {
		return entry.Type
	}
	return text.Bytes(entry.Size)
}

func localTime(t time.Time) string { return text.Time(t.Local()) }
