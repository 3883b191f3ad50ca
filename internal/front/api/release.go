package api

import (
	"errors"
	"net/http"
	"net/url"
	"strings"
)

// A command names its release in front of each path, and a device names its own in each
// answer. Every release refuses a path that it does not know, so a device does nothing
// for another release's command, even if it is older than this check.
const (
	releasePrefix = "/release/"
	releaseHeader = "Lockbox-Release"
)

// ErrOtherRelease reports a device that runs another release than its client.
var ErrOtherRelease = errors.New("the device runs another release of Lockbox than this command, so nothing was done. " +
	"Restart the device: stop `lockbox up` and start it again, or restart its service")

// ForRelease makes the client fail with ErrOtherRelease, and do nothing, unless the device
// runs that release. It returns the client, which must not be in use yet.
func (c *Client) ForRelease(release string) *Client {
	c.release = url.QueryEscape(release)
	return c
}

func (c *Client) roundTripFor(req *http.Request) (*http.Response, error) {
	req = req.Clone(req.Context())
	req.URL.Path, req.URL.RawPath = releasePrefix+c.release+req.URL.Path, ""
	resp, err := c.transport.RoundTrip(req)
	if err != nil || resp.Header.Get(releaseHeader) == c.release {
		return resp, err
	}
	_ = resp.Body.Close() // It is a refusal.
	return nil, ErrOtherRelease
}

// asRelease serves paths that name this release, and those that name none.
func asRelease(release string, next http.Handler) http.Handler {
	release = url.QueryEscape(release)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(releaseHeader, release)
		if path, ours := strings.CutPrefix(r.URL.Path, releasePrefix+release+"/"); ours {
			r.URL.Path, r.URL.RawPath = "/"+path, ""
		}
		next.ServeHTTP(w, r)
	})
}
