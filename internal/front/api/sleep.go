package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"

	"lockbox/internal/shell/device"
	"lockbox/internal/shell/logind"
)

// SleepWarning is a little under the five seconds by which logind delays a sleep.
const SleepWarning = logind.Longest

// BeforeSleep saves what is open, and sends it to a member or the depot until ctx ends. The mount may be nil.
func BeforeSleep(ctx context.Context, d *device.Device, mount Mount) (err error) {
	if mount != nil {
		err = mount.FlushToStop(ctx)
	}
	return errors.Join(err, d.SendLast(ctx))
}

// Sleep warns the device that the machine sleeps within a time. It returns as soon as
// the device has done what it can, with the status that results.
func (c *Client) Sleep(ctx context.Context, within time.Duration) (Status, error) {
	return call[Status](c, request(ctx, http.MethodPost, "sleep", url.Values{"within": {within.String()}}, nil))
}

// Wake tells the device that the machine has woken.
func (c *Client) Wake(ctx context.Context) error {
	_, err := post[struct{}](ctx, c, "wake", nil)
	return err
}

func (s *circleServer) sleep(r *http.Request) (Status, error) {
	within, err := time.ParseDuration(cmp.Or(r.URL.Query().Get("within"), SleepWarning.String()))
	if err != nil || within < 0 {
		return Status{}, badRequest("within must be a duration such as 2s")
	}
	ctx, cancel := context.WithTimeout(r.Context(), within)
	defer cancel()
	_ = BeforeSleep(ctx, s.device, s.mount) // The status says what is left, and why.
	return s.status(r)
}

func (s *circleServer) wake(*http.Request) (struct{}, error) {
	s.device.Woke()
	return struct{}{}, nil
}
