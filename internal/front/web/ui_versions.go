package web

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strconv"

	"lockbox/internal/base/text"
	"lockbox/internal/front/api"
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

func (u ui) history(r *http.Request) (page, error) {
	p, err := u.pastAt(r)
	var gone api.Found
	isDir := err == nil && u.isDir(r.Context(), p.Path)
	if isDir {
		gone, err = u.client.Deleted(r.Context(), p.Path, 0)
	}
	return show("history", struct {
		past
		Trail   []string
		Deleted bool
		Gone    int
		Window  window[api.Revision]
	}{p, trail(path.Dir(p.Path)), !isDir && !p.Now.Current && len(p.Revisions) > 0 && p.Revisions[0].Type == "deleted", gone.Total, windowOf(r, "from", p.Revisions)}), err
}

func (u ui) restore(r *http.Request) (string, error) {
	p, err := u.pastAt(r)
	if err = cmp.Or(err, drawnFor(r, p.For)); err != nil {
		return "", err
	}
	change, version := u.client.Change(saved), r.URL.Query().Get("version")
	if p.Now.Ignored { // It steps aside for the synced file.
		p.Now.Version = ""
	}
	if version != "" || !u.isDir(r.Context(), p.Path) { // Filling a directory replaces nothing.
		change = change.If(p.Now.Version)
	}
	_, err = change.Restore(r.Context(), p.Path, version)
	return address("history", "at", u.hide(p.Path), "done", "restored"), asStale(err)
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
}

// For marks the conflict as it is shown.
func (c conflict) For() string { return mark(c.Version, c.Kept.Version) }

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
		shown.Rows[i].Kept = p.Now
	}
	return show("conflicts", shown), nil
}

// resolve drops a conflict copy, or puts it in its file's place.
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
	c := conflict{copies[i], p.Now}
	switch err = cmp.Or(err, drawnFor(r, c.For())); {
	case err != nil:
	case query.Get("keep") != "copy":
		_, err = u.client.Change(saved).If(c.Version).Remove(ctx, c.ExactPath(), false)
	case u.isDir(ctx, p.Path):
		err = errors.New("a directory has that name; rename the directory first")
	default:
		_, err = u.client.Change(saved).If(c.Version).MoveOver(ctx, c.ExactPath(), p.Path, c.Kept.Version)
	}
	if err != nil {
		return "", fmt.Errorf("the conflict of %s: %w", p.Path, asStale(err))
	}
	return address("conflicts", "from", strconv.Itoa(start(r, "from")), "done", "resolved"), nil
}
