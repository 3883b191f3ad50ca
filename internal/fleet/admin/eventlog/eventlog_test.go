package eventlog

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/event"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

var (
	hubs  = &org.HubList{Serial: 1, Hubs: []org.Hub{{Addr: "a"}, {Addr: "b"}}}
	today = time.Unix(1_800_000_000, 0)
)

func newLog(t *testing.T, keep uint64) *Log {
	return &Log{Path: filepath.Join(t.TempDir(), "events.db"), Keep: keep}
}

func numbered(source string, n int, at time.Time) event.Event {
	return event.Event{ID: event.IDOf(source, n), Source: source, Time: at.Unix(), Heard: at.UnixMilli(), Action: fmt.Sprint(source, n)}
}

func batchOf(l *Log, hub string, events ...event.Event) Batch {
	b := Batch{Hub: hub, After: must.Get(l.Marks())[hub].Place, Last: true}
	for _, e := range events {
		b.Page.Events = append(b.Page.Events, wire.Placed{Place: e.ID[:], Event: e})
	}
	return b
}

func take(l *Log, batches ...Batch) (more bool) { return must.Get(l.Take(hubs, nil, batches, today)) }

func expect(t *testing.T, l *Log, after Cursor, want ...string) Cursor {
	t.Helper()
	entries, next, _, err := l.Read(after, len(want)+1, today)
	var got []string
	for _, e := range entries {
		got = append(got, e.Event.Action)
	}
	if err != nil || !slices.Equal(got, want) {
		t.Fatalf("read %q and %v, want %q", got, err, want)
	}
	return next
}

func TestKeepersWhoseClocksDifferTellOneUnlock(t *testing.T) {
	l := newLog(t, 100)
	take(l, batchOf(l, "a", numbered("hub", 1, today), numbered("hub", 2, today)))
	take(l, batchOf(l, "b", numbered("hub", 1, today.Add(-9*time.Minute)), numbered("hub", 2, today.Add(9*time.Minute))))
	at := expect(t, l, Cursor{}, "hub1", "hub2")
	take(l, batchOf(l, "a", numbered("hub", 1, today.Add(time.Hour)))) // A device cannot hide behind an old unlock's name.
	expect(t, l, at, "hub1")
}

func TestABatchThatAnotherReaderHasOvertakenIsLeftOut(t *testing.T) {
	l := newLog(t, 100)
	slow, second := batchOf(l, "a", numbered("hub", 1, today)), numbered("hub", 2, today)
	take(l, batchOf(l, "a", numbered("hub", 1, today), second))
	if !take(l, slow) || !bytes.Equal(must.Get(l.Marks())["a"].Place, second.ID[:]) {
		t.Fatal("the mark went back")
	}
}

func TestTheFileStopsGrowingAndASlowReaderIsTold(t *testing.T) {
	l := newLog(t, 500)
	var sizes []int64
	var slow Cursor
	for round := range 60 {
		var events []event.Event
		for i := range 250 {
			at := today.Add(time.Duration(round) * time.Hour)
			events = append(events, numbered("hub", 250*round+i, at), numbered("log", 250*round+i, at))
		}
		if take(l, batchOf(l, "a", events...), batchOf(l, "b", events...)); round == 0 {
			_, slow, _, _ = l.Read(Cursor{}, 1, today)
		}
		sizes = append(sizes, must.Get(os.Stat(l.Path)).Size())
	}
	if sizes[59] > sizes[15] {
		t.Errorf("the file grew as %v", sizes)
	}
	entries, _, _, err := l.Read(slow, 2000, today)
	if err != nil || len(entries) != 1001 || entries[0].Event.Action != event.Gap || !strings.Contains(entries[0].Event.Detail, "28999") {
		t.Fatalf("read %d entries and %v, from %+v", len(entries), err, entries[0])
	}
	if rest, _, _, err := l.Read(entries[0].Cursor, 2000, today); err != nil || len(rest) != 1000 {
		t.Fatalf("after the gap come %d entries and %v", len(rest), err)
	}
}

func TestARestoredHubDoesNotRepeatWhatIsTooOldToKnow(t *testing.T) {
	l := newLog(t, 1)
	var events []event.Event
	var at Cursor
	for week := range 5 {
		events = append(events, numbered("hub", week, today.AddDate(0, 0, 7*week-35)))
		take(l, batchOf(l, "a", events[week]))
		at = expect(t, l, at, events[week].Action)
	}
	again := batchOf(l, "a", events[0], events[1], numbered("hub", 9, today))
	again.Page.Restart = true
	take(l, again)
	at = expect(t, l, at, "gap", "hub9")
	take(l, batchOf(l, "a", numbered("hub", 10, today.AddDate(-1, 0, 0)))) // Its clock has gone wrong since.
	expect(t, l, at, "hub10")
}

func TestARestoredHomeRefusesLaterCursors(t *testing.T) {
	l := newLog(t, 100)
	take(l, batchOf(l, "a", numbered("hub", 1, today)))
	early, backup := expect(t, l, Cursor{}, "hub1"), must.Get(os.ReadFile(l.Path))
	take(l, batchOf(l, "a", numbered("hub", 2, today)))
	late := expect(t, l, early, "hub2")
	must.Get(0, os.WriteFile(l.Path, backup, 0o600))
	take(l, batchOf(l, "b", numbered("hub", 3, today)))
	if _, _, _, err := l.Read(late, 1, today); !errors.Is(err, ErrCursor) {
		t.Fatalf("the later cursor gives %v", err)
	}
	expect(t, l, early, "hub3")
}

func TestDamageIsAnErrorAndNeverAWrongEvent(t *testing.T) {
	l := newLog(t, 1000)
	var events []event.Event
	for i := range 200 {
		events = append(events, numbered("hub", i, today))
	}
	take(l, batchOf(l, "a", events...))
	whole, failures := must.Get(os.ReadFile(l.Path)), 0
	for page := 2 * os.Getpagesize(); page < len(whole); page += os.Getpagesize() { // The first two stand in for each other.
		for _, from := range []int{page, page + 1000} {
			data, damaged := bytes.Clone(whole), newLog(t, 1000)
			clear(data[from : from+500])
			must.Get(0, os.WriteFile(damaged.Path, data, 0o600))
			for range 2 { // The first must not leave it locked.
				entries, _, _, err := damaged.Read(Cursor{}, 1000, today)
				if err != nil && strings.Contains(err.Error(), "is damaged") {
					failures++
				} else if !slices.EqualFunc(entries, events, func(a Entry, b event.Event) bool { return a.Event.ID == b.ID && a.Event.Action == b.Action }) {
					t.Fatalf("damage at %d gives %d entries and %v", from, len(entries), err)
				}
			}
		}
	}
	if failures == 0 {
		t.Fatal("no damage was noticed")
	}
}

func FuzzParseCursor(f *testing.F) {
	f.Add(Cursor{Log: 1, Number: 2, Nonce: 3}.String())
	f.Fuzz(func(t *testing.T, s string) {
		if c, err := ParseCursor(s); err == nil && s != "" && c.String() != s || err != nil && !errors.Is(err, ErrCursor) {
			t.Fatalf("%q parses as %v, %v", s, c, err)
		}
	})
}
