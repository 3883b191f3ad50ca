package admin

import (
	"cmp"
	"context"
	"encoding/hex"
	"path/filepath"
	"time"

	"lockbox/internal/fleet/admin/eventlog"
	"lockbox/internal/rules/event"
	"lockbox/internal/rules/org"
)

const (
	eventsFile = "events.db"
	eventsKept = 1_000_000
	// MaxEvents is the most in one page.
	MaxEvents = 10_000
	// EventsEvery is how often a reader that has caught up should ask again.
	EventsEvery = time.Second
	// lastSecond is the end of the year 9999, after which JSON has no dates.
	lastSecond = 253402300799
)

// ErrCursor is wrapped by the refusal of a cursor.
var ErrCursor = eventlog.ErrCursor

// A Feed tells what has happened in the organisation, from the hubs' records and the register.
type Feed struct {
	base
	log *eventlog.Log

	pulling  chan struct{}           // full while the rest is in use
	compared map[string]org.NoticeID // the digest of each hub's register when it was last pulled
	known    map[org.NoticeID]bool   // the notices whose events have been made
	knownSum org.NoticeID            // the digest of the home's register when those were all
	waiting  []event.Event           // those that the log has yet to be offered, oldest first
}

func newFeed(b base, home string) *Feed {
	log := &eventlog.Log{Path: filepath.Join(home, eventsFile), Keep: eventsKept}
	return &Feed{base: b, log: log, pulling: make(chan struct{}, 1), compared: map[string]org.NoticeID{}, known: map[org.NoticeID]bool{}}
}

// An Event is one line of the feed. docs/reference/events.md describes its fields.
type Event struct {
	ID       string    `json:"id"`
	Time     time.Time `json:"time"`
	Heard    time.Time `json:"heard,omitzero"`
	Action   string    `json:"action"`
	Actor    string    `json:"actor"`
	Target   string    `json:"target"`
	User     string    `json:"user,omitempty"`
	Device   string    `json:"device,omitempty"`
	DeviceID string    `json:"device_id,omitempty"`
	Until    time.Time `json:"until,omitzero"`
	Detail   string    `json:"detail,omitempty"`
	Source   string    `json:"source"`
	Hub      string    `json:"hub,omitempty"`
	Cursor   string    `json:"cursor"`
}

// An EventPage is part of the feed.
type EventPage struct {
	Events []Event `json:"events"`
	Cursor string  `json:"cursor"`
	More   bool    `json:"more"` // ask again at once, even if this page is empty
	// Absent names the hubs that could not be read. What only they know comes once they can.
	Absent []string `json:"absent,omitempty"`
}

// Events returns up to limit events from after a cursor, or from the start if that is empty.
// It asks the hubs only if the home has no more than that left.
func (f *Feed) Events(ctx context.Context, cursor string, limit int) (*EventPage, error) {
	after, err := eventlog.ParseCursor(cursor)
	if err != nil {
		return nil, err
	}
	page := &EventPage{Events: []Event{}}
	entries, next, more, err := f.log.Read(after, limit, time.Now())
	if err == nil && !more {
		if page.More, page.Absent, err = f.pull(ctx); err == nil {
			entries, next, more, err = f.log.Read(after, limit, time.Now())
		}
	}
	if err != nil {
		return nil, err
	}
	page.Cursor, page.More = next.String(), page.More || more
	for _, entry := range entries {
		page.Events = append(page.Events, f.show(entry))
	}
	return page, nil
}

func (f *Feed) show(entry eventlog.Entry) Event {
	date := func(unix int64) time.Time { // A device may claim any.
		if unix <= 0 || unix > lastSecond {
			return time.Time{}
		}
		return time.Unix(unix, 0).UTC()
	}
	e := entry.Event
	shown := Event{
		ID: hex.EncodeToString(e.ID[:]), Time: cmp.Or(date(e.Time), date(e.Heard/1000)), Action: e.Action,
		Actor: cmp.Or(e.Actor, "admin:"+f.self.cert.Name), Target: e.Whom(),
		User: e.User, Device: e.Device, DeviceID: hex.EncodeToString(e.Key), Until: date(e.Until), Detail: e.Detail,
		Source: e.Source, Hub: entry.Hub, Cursor: entry.Cursor.String(),
	}
	if entry.Hub != "" {
		shown.Heard = date(e.Heard / 1000)
	}
	return shown
}
