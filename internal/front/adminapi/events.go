package adminapi

import (
	"errors"
	"net/http"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/admin"
)

const (
	usualEvents = 1000
	// longestEventsWait, in seconds, is within the minute that proxies allow.
	longestEventsWait = 50
)

func (c *call) events() (any, error) {
	for until := time.Now().Add(time.Duration(c.in.number("wait")) * time.Second); ; {
		page, err := c.own.Feed.Events(c.ctx, c.in["cursor"], c.in.number("limit"))
		if errors.Is(err, admin.ErrCursor) {
			return nil, refuse(http.StatusBadRequest, "bad_cursor", "%v", err)
		} else if err != nil {
			return nil, notTheCallers(err)
		} else if len(page.Events) > 0 || page.More || !time.Now().Before(until) || !pace.Sleep(c.ctx, admin.EventsEvery) {
			return page, nil
		}
	}
}
