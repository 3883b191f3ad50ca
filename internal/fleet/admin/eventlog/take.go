package eventlog

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"lockbox/internal/rules/event"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// clockSlack is how far back a hub's clock may go when its disk is restored.
const clockSlack = 24 * time.Hour

// A Mark says how far one hub's record has been read.
type Mark struct {
	Place  []byte `cbor:"1,keyasint"`
	Serial uint64 `cbor:"2,keyasint"` // of a list that has the hub
	Heard  int64  `cbor:"3,keyasint"` // that of the last event
	// Known is set while a record is read again from its start. What was heard before it has been taken.
	Known int64 `cbor:"4,keyasint,omitempty"`
}

// A Batch is what one hub has after a place.
type Batch struct {
	Hub   string
	After []byte
	Page  wire.Events
	Last  bool // the record has no more
}

// Marks returns them by the hubs' addresses.
func (l *Log) Marks() (marks map[string]Mark, err error) {
	err = l.transact(func(t *txn) error { marks = t.Marks; return nil })
	return marks, err
}

// Take enters what is new among some notices' events and some listed hubs' batches. It leaves out
// a batch if another reader has moved that hub's mark meanwhile, and then reports that there may be more.
func (l *Log) Take(list *org.HubList, notices []event.Event, batches []Batch, now time.Time) (more bool, err error) {
	err = l.transact(func(t *txn) error {
		offered := t.follow(list, now)
		for _, e := range notices {
			offered = append(offered, &Entry{Event: e})
		}
		for _, b := range batches {
			if mark, listed := t.Marks[b.Hub]; !bytes.Equal(mark.Place, b.After) {
				more = true
			} else if listed {
				offered = append(offered, t.advance(b, now)...)
			}
		}
		slices.SortStableFunc(offered, func(a, b *Entry) int { return cmp.Compare(a.Event.Heard, b.Event.Heard) })
		news, err := t.untold(offered, l.Keep)
		if err != nil || len(news) == 0 {
			return err
		}
		// Trimming comes first, so that the caller can read all that it has brought.
		t.changed, err = true, trim(t.entries, l.Keep)
		for _, e := range news {
			t.Last = Cursor{Log: t.Last.Log, Number: t.Last.Number + 1, Nonce: rand.Uint32()}
			e.Cursor = t.Last
			err = cmp.Or(err, put(t.entries, key(t.Last.Number), seal(e)))
		}
		return err
	})
	return more, err
}

func gap(hub, detail string, since int64, now time.Time) *Entry {
	if since != 0 {
		detail += "; the last that was read is of " + time.UnixMilli(since).UTC().Format(time.RFC3339)
	}
	return &Entry{Event: event.AtHub(hub, event.Gap, detail, now), Hub: hub}
}

// follow gives each listed hub a mark, and returns a gap for each that has left the list.
func (t *txn) follow(list *org.HubList, now time.Time) (gaps []*Entry) {
	for _, hub := range list.Hubs {
		if mark := t.Marks[hub.Addr]; mark.Serial < list.Serial {
			mark.Serial = list.Serial
			t.Marks[hub.Addr], t.changed = mark, true
		}
	}
	for addr, mark := range t.Marks {
		if mark.Serial < list.Serial {
			delete(t.Marks, addr)
			gaps, t.changed = append(gaps, gap(addr, "this hub has been removed, with any events that were not read", mark.Heard, now)), true
		}
	}
	return gaps
}

// advance moves a hub's mark past a batch, and returns its events.
func (t *txn) advance(b Batch, now time.Time) (entries []*Entry) {
	mark := t.Marks[b.Hub]
	t.changed = t.changed || b.Page.Restart || len(b.Page.Events) > 0 || mark.Known != 0
	if b.Page.Restart {
		entries = append(entries, gap(b.Hub, "this hub has lost or dropped events that may not have been read", mark.Heard, now))
		entries[0].Event.Heard = 0 // So it sorts ahead of what follows it.
		mark.Place, mark.Known = nil, min(mark.Heard, now.UnixMilli())-clockSlack.Milliseconds()
	}
	for _, p := range b.Page.Events {
		// A hub's record may go back further than the ids here do.
		if mark.Place = p.Place; mark.Known == 0 || p.Event.Heard >= mark.Known || p.Event.Action == event.Gap {
			entries, mark.Heard = append(entries, &Entry{Event: p.Event, Hub: b.Hub}), cmp.Or(p.Event.Heard, mark.Heard)
		}
	}
	if b.Last {
		mark.Known = 0
	}
	t.Marks[b.Hub] = mark
	return entries
}
