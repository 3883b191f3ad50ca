package admin

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"lockbox/internal/fleet/admin/eventlog"
	"lockbox/internal/rules/event"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

const (
	// eventsInRound bounds what all the hubs together are asked for at once.
	eventsInRound = 32 << 10
	// registerWait is enough to fetch and verify a large fleet's register.
	registerWait = time.Minute
)

// pull takes a page from each hub that answers, and the notices of the same time.
func (f *Feed) pull(ctx context.Context) (more bool, unread []string, err error) {
	select {
	case f.pulling <- struct{}{}:
		defer func() { <-f.pulling }()
	case <-ctx.Done():
		return false, nil, ctx.Err()
	}
	marks, err := f.log.Marks()
	if err != nil {
		return false, nil, err
	}
	f.pool.deliverActs(ctx)
	limit := min(wire.MaxEvents, eventsInRound/len(f.lists.Hubs().Hubs))
	replies, err := f.readHubs(ctx, marks, limit)
	if err != nil {
		return false, nil, err
	}
	replies = slices.DeleteFunc(replies, func(r reply[wire.Events]) bool { return f.pullNotices(ctx, r) != nil })
	var batches []eventlog.Batch
	for _, r := range replies {
		batches = append(batches, eventlog.Batch{Hub: r.addr, After: marks[r.addr].Place, Page: *r.value, Last: len(r.value.Events) < limit})
	}
	list, until := f.lists.Hubs(), inStep(batches)
	if partial := absent(list, replies); partial != nil {
		unread = partial.Absent
	}
	notices := f.noticesUntil(until)
	if more, err = f.log.Take(list, slices.Concat(notices, f.unreadHubs(list, marks)), batches, time.Now()); err == nil && len(notices) > 0 {
		f.waiting = slices.Clone(f.waiting[len(notices):])
	}
	return more || until != math.MaxInt64, unread, err
}

// unreadHubs returns a gap for each hub that has been removed before this home had a mark for it. The log tells of the others.
func (f *Feed) unreadHubs(list *org.HubList, marks map[string]eventlog.Mark) (gaps []event.Event) {
	var followed uint64
	for _, mark := range marks {
		followed = max(followed, mark.Serial)
	}
	for _, change := range f.self.register.Changes() {
		for _, key := range change.Retired {
			name := f.self.register.NameOf(key)
			_, marked := marks[name]
			marked = marked || followed > 0 && name == key.String() // Only the first list had its address.
			if _, unlisted := findHub(list, name); unlisted != nil && !marked && followed < change.List.Serial && change.List.Serial <= list.Serial {
				gap := event.AtHub(name, event.Gap, "this hub was removed before its events were read", time.Now())
				gap.ID = event.IDOf("gap", key)
				gaps = append(gaps, gap)
			}
		}
	}
	return gaps
}

// readHubs fails only if this admin is refused, or ctx ends.
func (f *Feed) readHubs(ctx context.Context, marks map[string]eventlog.Mark, limit int) ([]reply[wire.Events], error) {
	asking, cancel := context.WithTimeout(ctx, 2*wire.Silence)
	defer cancel()
	for {
		links := f.pool.connect()
		replies, failures := roundOf(asking, links, everyHub, 1, func(ctx context.Context, l *hubLink) reply[wire.Events] {
			return call(ctx, l, func(ctx context.Context, hub *wire.Caller) (*wire.Events, error) {
				return wire.Call[wire.Events](ctx, hub, &wire.ReadEvents{After: marks[l.hub.Addr].Place, Limit: limit})
			})
		})
		if asking.Err() == nil && f.pool.outgrown(links) {
			continue
		}
		if denied := slices.IndexFunc(failures, func(err error) bool { return wire.Refused(err, wire.Denied) }); len(replies) == 0 && denied >= 0 {
			return nil, failures[denied]
		}
		return replies, ctx.Err()
	}
}

func (f *Feed) pullNotices(ctx context.Context, r reply[wire.Events]) error {
	if sum := r.value.Register; sum == f.compared[r.addr] || sum == f.self.register.Sum() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, registerWait)
	defer cancel()
	err := f.self.register.Pull(ctx, r.caller)
	if err == nil {
		f.compared[r.addr] = r.value.Register
	}
	_ = f.self.register.Save() // The hubs have them.
	return err
}

// noticesUntil returns the waiting events of notices, up to a time in Unix milliseconds.
func (f *Feed) noticesUntil(until int64) []event.Event {
	if sum := f.self.register.Sum(); sum != f.knownSum {
		f.knownSum = sum
		for _, n := range f.self.register.Arrivals(f.known) {
			f.known[n.ID] = true
			for _, e := range event.OfNotice(n.Notice, f.self.register.NameOf) {
				e.Heard = 1000 * max(0, min(cmp.Or(n.Time, n.Heard), n.Heard))
				f.waiting = append(f.waiting, e)
			}
		}
		slices.SortStableFunc(f.waiting, func(a, b event.Event) int { return cmp.Compare(a.Heard, b.Heard) })
	}
	if end := slices.IndexFunc(f.waiting, func(e event.Event) bool { return e.Heard > until }); end >= 0 {
		return f.waiting[:end]
	}
	return f.waiting
}

// inStep ends the batches where the first full one does, so that a backlog is told in order of time.
// It returns that time, or the end of time if none is full.
// It looks from the batches' ends, or one misdated event would hold back all that follow it.
func inStep(batches []eventlog.Batch) int64 {
	until := int64(math.MaxInt64)
	for _, b := range batches {
		if !b.Last {
			until = min(until, b.Page.Events[len(b.Page.Events)-1].Event.Heard)
		}
	}
	for i := range batches {
		b := &batches[i]
		for n := len(b.Page.Events); n > 0 && b.Page.Events[n-1].Event.Heard > until; n-- {
			b.Page.Events, b.Last = b.Page.Events[:n-1], false
		}
	}
	return until
}
