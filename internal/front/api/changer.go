package api

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// A Changer makes changes to the folder, each with the same wait and condition.
type Changer struct {
	client    *Client
	wait      Wait
	condition http.Header
}

// Change returns a Changer whose calls return once they have waited as given.
func (c *Client) Change(wait Wait) Changer { return Changer{client: c, wait: wait} }

// If has changes made only if that version is at their path or, if it is empty,
// nothing is. IsStale recognises the refusal.
func (c Changer) If(version string) Changer {
	if c.condition = (http.Header{"If-Match": {`"` + version + `"`}}); version == "" {
		c.condition = http.Header{"If-None-Match": {"*"}}
	}
	return c
}

// IsStale reports whether a change failed the condition that If gave it.
func IsStale(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.status == http.StatusPreconditionFailed
}

// write makes a change. With an error of CodeWaiting it still returns the change.
func (c Changer) write(ctx context.Context, method, route string, query url.Values, body io.Reader) (Change, error) {
	if query == nil {
		query = url.Values{}
	}
	if c.wait.Level != "" {
		query.Set("wait", c.wait.Level)
	}
	if c.wait.Timeout != nil {
		query.Set("timeout", c.wait.Timeout.String())
	}
	req := request(ctx, method, route, query, body)
	maps.Copy(req.Header, c.condition)
	change, err := call[Change](c.client, req)
	if failure, ok := errors.AsType[*Error](err); ok && failure.Saved != nil {
		change = *failure.Saved
	}
	return change, err
}

// Put saves a file, making its parents.
func (c Changer) Put(ctx context.Context, path string, content io.Reader) (Change, error) {
	return c.write(ctx, http.MethodPut, at("files", path), nil, content)
}

// Remove deletes a file or link, or if recursive a whole directory.
func (c Changer) Remove(ctx context.Context, path string, recursive bool) (Change, error) {
	return c.write(ctx, http.MethodDelete, at("files", path), url.Values{"recursive": {strconv.FormatBool(recursive)}}, nil)
}

// RemoveAny is Remove that accepts a path which is gone already. It still waits for that to be synced.
func (c Changer) RemoveAny(ctx context.Context, path string, recursive bool) (Change, error) {
	query := url.Values{"recursive": {strconv.FormatBool(recursive)}, "force": {"true"}}
	return c.write(ctx, http.MethodDelete, at("files", path), query, nil)
}

// Mkdir makes a directory.
func (c Changer) Mkdir(ctx context.Context, path string, parents bool) (Change, error) {
	return c.write(ctx, http.MethodPost, at("mkdir", path), url.Values{"parents": {strconv.FormatBool(parents)}}, nil)
}

// Move renames from, or moves it into to if that is a directory.
func (c Changer) Move(ctx context.Context, from, to string) (Change, error) {
	return c.write(ctx, http.MethodPost, at("move", from), url.Values{"to": {to}}, nil)
}

// Restore brings back a version. With none it undeletes the path, or else
// brings back the version before the current one.
func (c Changer) Restore(ctx context.Context, path, version string) (Change, error) {
	return c.RestoreWith(ctx, path, Restoring{Version: version})
}

// Restoring qualifies a restore.
type Restoring struct {
	Version string
	// At, in place of a Version, makes the path what it was then.
	At     time.Time
	DryRun bool
	// Listing, if set, is that of a dry run with the same At.
	Listing string
}

// RestoreWith is Restore with more choices.
func (c Changer) RestoreWith(ctx context.Context, path string, how Restoring) (Change, error) {
	query := url.Values{"version": {how.Version}}
	if !how.At.IsZero() {
		query.Set("at", how.At.Format(time.RFC3339Nano))
	}
	if how.DryRun {
		query.Set("dry_run", "true")
	}
	if how.Listing != "" {
		query.Set("listing", how.Listing)
	}
	return c.write(ctx, http.MethodPost, at("restore", path), query, nil)
}

// Undo puts back everything that a device has changed since a time.
func (c Changer) Undo(ctx context.Context, device string, since time.Time, dryRun bool) (Change, error) {
	query := url.Values{"device": {device}, "since": {since.Format(time.RFC3339Nano)}, "dry_run": {strconv.FormatBool(dryRun)}}
	return c.write(ctx, http.MethodPost, "undo", query, nil)
}

// Sync returns when the device's changes have a level, and it lacks nothing
// that an online member has.
func (c Changer) Sync(ctx context.Context) (Change, error) {
	return c.write(ctx, http.MethodPost, "sync", nil, nil)
}

// MoveOver is Move onto a file, and replaces only the given version of it. Any
// other survives, as a conflict copy.
func (c Changer) MoveOver(ctx context.Context, from, to, version string) (Change, error) {
	return c.write(ctx, http.MethodPost, at("move", from), url.Values{"to": {to}, "replaces": {version}}, nil)
}
