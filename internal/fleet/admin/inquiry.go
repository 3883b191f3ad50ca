package admin

// A question about the whole fleet takes two rounds. In the first each hub gives a digest of each cell
// that it keeps. In the second, the circles that the keepers do not agree on, or that some other hub
// holds, are set apart and listed by all who have them. For the rest any one keeper can speak.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

var errReconnected = errors.New("the connection to a hub was lost in the middle of a question")

// An outline is one hub's answer in the first round.
type outline struct {
	wire.Cells
	list *org.HubList
}

// inquire has each hub answer detail under the same division. One that fails counts as absent, and the rest answer again.
func inquire[T any](ctx context.Context, p *hubPool, question wire.Outline, newest int, detail func(context.Context, *wire.Caller, *division) (*T, error)) ([]reply[T], *division, error) {
	for {
		outlines, err := each(ctx, p, everyHub, func(ctx context.Context, hub *wire.Caller) (*outline, error) { return p.outline(ctx, hub, question) })
		if err != nil {
			return nil, nil, err
		}
		for !slices.ContainsFunc(outlines, func(r reply[outline]) bool { return r.value.list != p.lists.Hubs() }) {
			list := outlines[0].value.list
			div := divide(list, outlines, question.Evictions, newest)
			replies, failures := round(ctx, p.present(absent(list, outlines)), everyHub, fullQuorum, func(ctx context.Context, hub *wire.Caller) (*T, error) {
				if div.apart[hub] == nil {
					return nil, errReconnected
				}
				return detail(ctx, hub, div)
			})
			switch {
			case len(replies) == len(outlines):
				return replies, div, nil
			case list != p.lists.Hubs():
			case len(replies) == 0 || ctx.Err() != nil:
				return nil, nil, cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", ErrNoHub, cmp.Or(cmp.Or(failures...), errReconnected)))
			default:
				outlines = slices.DeleteFunc(outlines, func(o reply[outline]) bool {
					return !slices.ContainsFunc(replies, func(r reply[T]) bool { return r.caller == o.caller })
				})
			}
		}
	}
}

func (p *hubPool) outline(ctx context.Context, hub *wire.Caller, question wire.Outline) (*outline, error) {
	for told := false; ; told = true {
		list := p.lists.Hubs()
		question.Roster = wire.RosterOf(list)
		cells, err := wire.Call[wire.Cells](ctx, hub, &question)
		if err == nil {
			return &outline{*cells, list}, nil
		} else if told || !wire.Refused(err, wire.Refilling) {
			return nil, err
		}
		_ = p.lists.syncNotices(ctx, hub) // One of the two has an old list. The next call shows whether it still has.
	}
}

// eachPage calls read with the bucket that it last returned, until that is the end.
func eachPage(read func(from uint16) (next uint16, err error)) error {
	for from := uint16(0); ; {
		next, err := read(from)
		if err != nil || next <= from {
			return err
		}
		from = next
	}
}
