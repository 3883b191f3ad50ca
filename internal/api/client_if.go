package api

import (
	"errors"
	"net/http"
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
