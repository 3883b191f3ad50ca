package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lockbox/internal/base/pace"
	"lockbox/internal/base/text"
	"lockbox/internal/fleet/admin"
)

type adminEventsCmd struct {
	Follow bool   `help:"Keep printing events as they happen."`
	Cursor string `help:"Start after the event that had this cursor."`
}

func (c *adminEventsCmd) Run(ctx context.Context, e *env) error {
	return e.asAdmin(func(a *admin.Admin) error {
		err := c.read(ctx, e, a)
		if errors.Is(err, admin.ErrCursor) {
			return usageError(err)
		} else if !e.json && c.Cursor != "" {
			e.notef("To go on from here: --cursor %s", c.Cursor)
		}
		if c.Follow && ctx.Err() != nil {
			return nil
		}
		return err
	})
}

// read keeps the cursor at the last event that it has printed.
func (c *adminEventsCmd) read(ctx context.Context, e *env, a *admin.Admin) error {
	for absent := []string(nil); ctx.Err() == nil; {
		page, err := a.Feed.Events(ctx, c.Cursor, admin.MaxEvents)
		if err != nil {
			return err
		}
		for _, event := range page.Events {
			if err := e.printAdminEvent(event); err != nil {
				return err
			}
			c.Cursor = event.Cursor
		}
		switch {
		case page.More:
			continue
		case !c.Follow && page.Absent != nil:
			return waitError(unreadHubs(page.Absent))
		case !c.Follow:
			return nil
		case slices.Equal(absent, page.Absent):
		case page.Absent == nil:
			e.notef("Every hub has been read again.")
		default:
			e.notef("lockbox: %v", unreadHubs(page.Absent))
		}
		absent = page.Absent
		pace.Sleep(ctx, admin.EventsEvery)
	}
	return ctx.Err()
}

func unreadHubs(addrs []string) error {
	return fmt.Errorf("out of reach, or too old to keep a record: %s; events that no other hub saw are missing for now", strings.Join(addrs, ", "))
}

func (e *env) printAdminEvent(event admin.Event) error {
	if e.json {
		return json.NewEncoder(e.stdout).Encode(event)
	}
	words := []string{event.Target, "by " + event.Actor}
	if !event.Until.IsZero() {
		words = append(words, "until "+text.Time(event.Until.Local()))
	}
	if event.Detail != "" {
		words = append(words, "("+event.Detail+")")
	}
	e.printf("%s  %-16s  %s", text.Time(event.Time.Local()), event.Action, strings.Join(words, " "))
	return e.unwritten
}
