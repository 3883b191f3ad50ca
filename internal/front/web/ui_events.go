package web

import (
	"context"
	"time"

	"lockbox/internal/front/api"
	"lockbox/internal/rules/news"
)

// massChanges returns the last few of the past three days that are not undone, which the overview offers to undo.
func (u ui) massChanges(ctx context.Context) (events []api.Event, err error) {
	const few, recent = 3, 72 * time.Hour
	err = u.client.Events(ctx, 0, false, func(e api.Event) error {
		if e.Kind == string(news.MassChange) && e.Device != "" && !e.Undone && time.Since(e.Time) < recent {
			events = append(events, e)
		}
		return nil
	})
	return events[max(0, len(events)-few):], err
}
