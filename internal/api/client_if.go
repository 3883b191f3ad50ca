package api

import (
	"context"
	"errors"
	"net/http"
	"net/url"
)

// If returns a client whose changes are made only if that version is at their
// path or, if it is empty, nothing is. IsStale recognises the refusal.
func (c *Client) If(version string) *Client {
	conditional := *c
	conditional.condition = http.Header{"If-Match": {`"` + version + `"`}}
	if version == "" {
		conditional.condition = http.Header{"If-None-Match": {"*"}}
	}
	return &conditional
}

// IsStale reports whether a change failed the condition that If gave it.
func IsStale(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.status == http.StatusPreconditionFailed
}

// MoveOver is Move onto a file, and replaces only the given version of it. Any
// other survives, as a conflict copy.
func (c *Client) MoveOver(ctx context.Context, from, to, version string, wait Wait) (Change, error) {
	return c.write(ctx, http.MethodPost, at("move", from), url.Values{"to": {to}, "replaces": {version}}, wait, nil)
}
