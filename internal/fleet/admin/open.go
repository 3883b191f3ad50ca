package admin

import (
	"context"
	"slices"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/wire"
)

// Open is Evictions for those that still wait for a hub or a member.
func (ev *Evictor) Open(ctx context.Context, user string) ([]Eviction, error) {
	evictions, _, err := ev.newestOpen(ctx, user, everything)
	return evictions, err
}

// newestOpen is Open for at least so many of the newest. It counts the rest, on the word of all their keepers.
func (ev *Evictor) newestOpen(ctx context.Context, user string, newest int) (evictions []Eviction, rest int, err error) {
	if user == "" {
		evictions, rest, err = ev.mayBeOpen(ctx, newest)
	} else {
		evictions, err = ev.Evictions(ctx, user)
	}
	return slices.DeleteFunc(evictions, func(e Eviction) bool { return !e.Open() }), rest, err
}

// mayBeOpen leaves out a circle only if a quorum has its log, and every hub that holds it has
// the same one and has verified that no member is awaited.
func (ev *Evictor) mayBeOpen(ctx context.Context, newest int) ([]Eviction, int, error) {
	replies, div, err := inquire(ctx, ev.pool, wire.Outline{Evictions: true}, newest, func(ctx context.Context, hub *wire.Caller, div *division) (*wire.Index, error) {
		return readPages(ctx, hub, func(from uint16) wire.Message {
			return &wire.Itemise{Apart: *div.apart[hub], Evictions: true, From: from}
		})
	})
	if err != nil {
		return nil, 0, err
	}
	first, copies, unlike := map[circle.ID]wire.Entry{}, map[circle.ID]int{}, map[circle.ID]bool{}
	for _, r := range replies {
		for _, e := range r.value.Entries {
			if other, listed := first[e.Circle]; !listed {
				first[e.Circle] = e
			} else if other.Digest != e.Digest && len(other.Evictions)+len(e.Evictions) > 0 {
				unlike[e.Circle] = true
			}
			if ev.lists.accepts(e.Circle, r.addr) {
				copies[e.Circle]++
			}
		}
	}
	need := quorum(ev.lists.Hubs())
	for _, r := range replies {
		r.value.Entries = slices.DeleteFunc(r.value.Entries, func(e wire.Entry) bool {
			id := e.Circle
			return div.asked[id] == nil && !unlike[id] && (len(e.Evictions) == 0 || copies[id] >= need)
		})
	}
	views, replies, err := ev.logs.views(ctx, "", replies)
	if err != nil {
		return nil, 0, err
	}
	partial := absent(ev.lists.Hubs(), replies)
	ev.logs.copyNews(ctx, partial) // Many are complete before anyone looks.
	return ev.withUndelivered(ctx, ev.sorted(views), ""), div.passed, partial.Err()
}
