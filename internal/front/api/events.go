package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"lockbox/internal/shell/device"
)

// An Event is something that the user is told of. It names no file.
type Event struct {
	ID   uint64    `json:"id"`
	Time time.Time `json:"time"`
	// Kind is "conflict", "eviction", "at-risk", "unsent", "one-copy" or "mass-change".
	Kind   string `json:"kind"`
	Title  string `json:"title"`
	Advice string `json:"advice"`
	// Command is the next step at a terminal. It changes nothing.
	Command string `json:"command"`
	// Device and Name are of the one that was evicted, or made a mass change.
	Device string    `json:"device,omitempty"`
	Name   string    `json:"name,omitempty"`
	Count  int       `json:"count,omitempty"`
	Since  time.Time `json:"since,omitzero"`
	// Undone is set for a mass change that an undo has covered since.
	Undone bool `json:"undone,omitempty"`
}

// serveEvents sends a line of JSON for each event.
func serveEvents(d *device.Device) handler {
	return handler(func(w http.ResponseWriter, r *http.Request) error {
		after, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("after"), "0"), 10, 64)
		if err != nil {
			return badRequest("after must be the id of an event")
		}
		w.Header().Set("Content-Type", "application/x-ndjson")
		for out := json.NewEncoder(w); ; {
			events, added := d.Events().After(after)
			for _, e := range events {
				after, _ = e.ID, out.Encode(EventOf(d, e)) // It fails only if the client has gone.
			}
			if !flag(r, "follow") {
				return nil
			}
			_ = http.NewResponseController(w).Flush() // So does this.
			select {
			case <-added:
			case <-r.Context().Done():
				return nil
			}
		}
	}).taking("after", "follow")
}

// Events passes each kept event that follows an id to visit. With follow it goes on with new
// ones, until ctx ends or the device stops.
func (c *Client) Events(ctx context.Context, after uint64, follow bool, visit func(Event) error) error {
	query := url.Values{"after": {strconv.FormatUint(after, 10)}, "follow": {strconv.FormatBool(follow)}}
	resp, err := c.send(request(ctx, http.MethodGet, "events", query, nil))
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	for in := json.NewDecoder(resp.Body); ; {
		var e Event
		if err := in.Decode(&e); errors.Is(err, io.EOF) && !follow {
			return nil
		} else if err != nil {
			return cmp.Or(ctx.Err(), errors.New("the device has stopped or locked"))
		} else if err := visit(e); err != nil {
			return err
		}
	}
}
