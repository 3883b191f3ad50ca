package adminapi

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/admin"
	"lockbox/internal/shell/hub/wire"
)

const (
	usualEvents = 1000
	// longestEventsWait, in seconds, is within the minute that proxies allow.
	longestEventsWait = 50
)

// MountEvents adds the route of the feed.
func (s *Server) MountEvents(feed *admin.Feed) {
	s.Handle("GET /v1/events", Auditor, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		q, bad := parseEventsQuery(r.URL.RawQuery)
		if bad != nil {
			bad.write(w)
		} else if page, err := q.read(r.Context(), feed); err != nil {
			unread(err).write(w)
		} else {
			writeJSON(w, http.StatusOK, page)
		}
	}))
}

// unread explains why the feed or the counts cannot be given.
func unread(err error) *refusal {
	switch {
	case errors.Is(err, admin.ErrCursor):
		return refuse(http.StatusBadRequest, "bad_cursor", "%v", err)
	case errors.Is(err, admin.ErrNoHub) || wire.Refused(err, wire.Denied):
		return refuse(http.StatusServiceUnavailable, "no_hub", "%v", err)
	}
	return refuse(http.StatusInternalServerError, "failed", "%v", err)
}

type eventsQuery struct {
	cursor      string
	limit, wait int
}

// parseEventsQuery refuses what it does not know, since a cursor that is passed over means the start.
func parseEventsQuery(raw string) (eventsQuery, *refusal) {
	q := eventsQuery{limit: usualEvents}
	values, err := url.ParseQuery(raw)
	good := err == nil
	for name, value := range values {
		switch n, err := strconv.Atoi(value[0]); {
		case len(value) > 1:
			good = false
		case name == "cursor":
			q.cursor = value[0]
		case name == "limit" && err == nil && n >= 1 && n <= admin.MaxEvents:
			q.limit = n
		case name == "wait" && err == nil && n >= 0 && n <= longestEventsWait:
			q.wait = n
		default:
			good = false
		}
	}
	if !good {
		return q, refuse(http.StatusBadRequest, "bad_request", "this takes cursor, limit (1 to %d) and wait (0 to %d seconds), each at most once", admin.MaxEvents, longestEventsWait)
	}
	return q, nil
}

func (q eventsQuery) read(ctx context.Context, feed *admin.Feed) (*admin.EventPage, error) {
	for until := time.Now().Add(time.Duration(q.wait) * time.Second); ; {
		page, err := feed.Events(ctx, q.cursor, q.limit)
		if err != nil || len(page.Events) > 0 || page.More || !time.Now().Before(until) || !pace.Sleep(ctx, admin.EventsEvery) {
			return page, err
		}
	}
}
