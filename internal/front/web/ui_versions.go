package web

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/unit"
)

// A past is the history of a path.
type past struct {
	Path      string
	Revisions []api.Revision
	// Now is what stands at the path. It is zero if nothing does.
	Now api.Revision
	For string
}

func (u ui) pastOf(ctx context.Context, file string) (past, error) {
	revisions, err := u.client.History(ctx, file)
	p, current := past{Path: file, Revisions: revisions}, []string{}
	for _, r := range revisions {
		if !r.Current {
			continue
		}
		if current = append(current, r.Version); r.Type != "deleted" && r.ExactPath() == file && !p.Now.Current {
			p.Now = r
		}
	}
	p.For = mark(current...)
	return p, err
}

func (u ui) pastAt(r *http.Request) (past, error) {
	file, err := u.at(r)
	if err != nil {
		return past{}, err
	}
	return u.pastOf(r.Context(), file)
}

// goneFrom returns the start of what was deleted under a directory, and a mark of all of it.
func (u ui) goneFrom(ctx context.Context, dir string) (api.Found, string, error) {
	gone, err := u.client.Deleted(ctx, dir, 0)
	facts := []string{strconv.Itoa(gone.Total)}
	for _, e := range gone.Entries { // They are the newest, so a deletion changes these or the count.
		facts = append(facts, e.ExactPath(), e.Version)
	}
	return gone, mark(facts...), err
}

func (u ui) history(r *http.Request) (page, error) {
	p, err := u.pastAt(r)
	data := struct {
		past
		Trail   []string
		Deleted bool
		// Back is the version that brings a deleted file back, if a directory had the name later.
		Back string
		// GoneFor is set if what can come back is a directory's content.
		GoneFor string
		Gone    int
		Window  window[api.Revision]
	}{past: p, Trail: trail(path.Dir(p.Path)), Window: windowOf(r, "from", p.Revisions)}
	isDir := err == nil && u.isDir(r.Context(), p.Path)
	data.Deleted = !isDir && !p.Now.Current && len(p.Revisions) > 0 && p.Revisions[0].Type == "deleted"
	file := slices.IndexFunc(p.Revisions, func(v api.Revision) bool { return v.Type == "file" || v.Type == "symlink" })
	if isDir || data.Deleted && file < 0 {
		var gone api.Found
		gone, data.GoneFor, err = u.goneFrom(r.Context(), p.Path)
		data.Gone = gone.Total
	} else if data.Deleted && slices.ContainsFunc(p.Revisions[:file], func(v api.Revision) bool { return v.Type == "dir" }) {
		data.Back = p.Revisions[file].Version
	}
	return show("history", data), err
}

func (u ui) restore(r *http.Request) (string, error) {
	if r.URL.Query().Has("all") {
		return u.restoreAll(r)
	}
	p, err := u.pastAt(r)
	if err = cmp.Or(err, drawnFor(r, p.For)); err != nil {
		return "", err
	}
	if p.Now.Ignored { // It steps aside for the synced file.
		p.Now.Version = ""
	}
	_, err = u.client.Change(saved).If(p.Now.Version).Restore(r.Context(), p.Path, r.URL.Query().Get("version"))
	return address("history", "at", u.hide(p.Path), "done", "restored"), asStale(err)
}

// restoreAll brings back what was deleted under a directory, which replaces nothing.
func (u ui) restoreAll(r *http.Request) (string, error) {
	dir, err := u.at(r)
	if err != nil {
		return "", err
	}
	_, marked, err := u.goneFrom(r.Context(), dir)
	if err = cmp.Or(err, drawnFor(r, marked)); err != nil {
		return "", err
	}
	if _, err = u.client.Change(saved).Restore(r.Context(), dir+"/", ""); api.HasCode(err, "not-directory") {
		return "", fmt.Errorf("a file has taken the name of %s, or of a directory above it: rename that file first", dir)
	} else if err != nil {
		return "", err
	}
	if left, _, err := u.goneFrom(r.Context(), dir); err == nil && left.Total > 0 {
		return address("deleted", "at", u.hide(dir), "done", "restored-some"), nil
	}
	return address("history", "at", u.hide(dir), "done", "restored"), nil
}

// isDir reports whether a directory stands at a path. One that only its contents keep
// there has no current version in its history.
func (u ui) isDir(ctx context.Context, dir string) bool {
	entries, err := u.client.List(ctx, dir, false)
	return err == nil && (len(entries) != 1 || entries[0].ExactPath() != dir)
}

// asStale explains a change that arrived between the check of a form and its action.
func asStale(err error) error {
	if api.IsStale(err) {
		return errStale
	}
	return err
}

// A conflict is a copy, and the version that has its file's name.
type conflict struct {
	api.Entry
	Kept api.Revision
	// AgainstDir says that the copy is a file, and that a directory has the name.
	AgainstDir bool
}

func (c conflict) ofRepository() bool {
	return c.Type == "dir" && slices.Contains(unit.Trackers(), path.Base(c.ExactConflictOf()))
}

// Apart returns where the copy goes if both sides are kept. That of a repository leaves its working tree,
// where the next commit would add it, or a clean-up delete it. It is empty if that tree is the whole folder.
func (c conflict) Apart() string {
	dir, name := path.Split(c.ExactPath())
	if i := strings.LastIndex(name, " (conflict from "); i >= 0 {
		name = name[:i] + strings.Replace(name[i:], "conflict ", "", 1)
	} else if whole, ok := strings.CutSuffix(name, folder.IncompleteMark); ok {
		name = whole + " (incomplete copy)"
	}
	switch {
	case !c.ofRepository():
		return dir + name
	case dir == "":
		return ""
	}
	return path.Clean(dir) + name
}

// For marks the conflict as it is shown.
func (c conflict) For() string {
	return mark(c.Version, c.Kept.Version, strconv.FormatBool(c.AgainstDir))
}

func (u ui) conflictOf(ctx context.Context, e api.Entry, p past) conflict {
	return conflict{e, p.Now, e.Type != "dir" && p.Now.Type != "file" && u.isDir(ctx, p.Path)}
}

func (u ui) conflicts(r *http.Request) (page, error) {
	copies, err := u.client.Conflicts(r.Context())
	if err != nil {
		return page{}, err
	}
	all := make([]conflict, len(copies))
	for i, e := range copies {
		all[i].Entry = e
	}
	text.SortNaturally(all, func(c *conflict) string { return c.ExactConflictOf() + " " + c.ExactPath() })
	shown := windowOf(r, "from", all)
	var p past
	for i, c := range shown.Rows {
		if p.Path != c.ExactConflictOf() {
			if p, err = u.pastOf(r.Context(), c.ExactConflictOf()); err != nil {
				return page{}, err
			}
		}
		shown.Rows[i] = u.conflictOf(r.Context(), c.Entry, p)
	}
	status, err := u.client.Status(r.Context())
	return show("conflicts", struct {
		Copies  any
		Awaited []api.AwaitedSide
	}{shown, status.AwaitedSides}), err
}

// resolve drops a conflict copy, puts it in its file's place, or sets it apart.
func (u ui) resolve(r *http.Request) (string, error) {
	ctx, query := r.Context(), r.URL.Query()
	file, err := u.at(r)
	if err != nil {
		return "", err
	}
	copies, err := u.client.Conflicts(ctx)
	if err != nil {
		return "", err
	}
	// A file with several names has the same copy under each.
	i := slices.IndexFunc(copies, func(e api.Entry) bool { return e.Version == query.Get("version") && e.ExactConflictOf() == file })
	if i < 0 {
		return "", errStale
	}
	p, err := u.pastOf(ctx, copies[i].ExactConflictOf())
	c, done := u.conflictOf(ctx, copies[i], p), "resolved"
	switch err = cmp.Or(err, drawnFor(r, c.For())); {
	case err != nil:
	case c.Type == "dir" || query.Get("keep") == "both":
		done, err = "kept-both", u.keepBoth(r, c)
	case query.Get("keep") != "copy":
		_, err = u.client.Change(saved).If(c.Version).Remove(ctx, c.ExactPath(), false)
	case c.AgainstDir:
		err = errStale
	default:
		_, err = u.client.Change(saved).If(c.Version).MoveOver(ctx, c.ExactPath(), p.Path, c.Kept.Version)
	}
	if err != nil {
		return "", fmt.Errorf("the conflict of %s: %w", p.Path, asStale(err))
	}
	return address("conflicts", "from", strconv.Itoa(start(r, "from")), "done", done), nil
}

// keepBoth is the only way to settle a unit's conflict here. The page cannot show what a side alone has.
func (u ui) keepBoth(r *http.Request, c conflict) error {
	if c.Type != "dir" && !c.AgainstDir || c.Apart() == "" || r.URL.Query().Get("keep") != "both" {
		return errStale
	} else if _, err := u.client.List(r.Context(), c.Apart(), false); !api.HasCode(err, api.CodeNotFound) {
		return cmp.Or(err, fmt.Errorf("something is called %s already: rename that first", c.Apart()))
	}
	_, err := u.client.Change(saved).Move(r.Context(), c.ExactPath(), c.Apart())
	return err
}
