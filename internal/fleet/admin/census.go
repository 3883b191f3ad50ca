package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// A census is every circle that any hub lists. It is on the hubs' word where
// they agree. Where they do not, their logs are fetched and merged.
type census struct {
	mu      sync.Mutex
	circles map[circle.ID]*counted
	hubs    []reply[wire.Done] // of those that have not failed
	partial *Partial
}

type counted struct {
	dossier.Listing
	sources  []*wire.Caller
	disputed []dossier.Listing // those that differ from the first
}

func newCensus() *census { return &census{circles: map[circle.ID]*counted{}} }

func (lib *library) takeCensus(ctx context.Context) (c *census, err error) {
	c = newCensus()
	if c.hubs, err = each(ctx, lib.pool, everyHub, c.read); err != nil {
		return nil, err
	}
	return c, c.settle(ctx, lib)
}

// settle replaces each disputed listing with that of the merged logs.
func (c *census) settle(ctx context.Context, lib *library) error {
	if err := c.fetch(ctx, lib, func(one *counted) bool { return one.disputed != nil }); err != nil {
		return err
	}
	for id, one := range c.circles {
		if d := lib.dossier(id); one.disputed != nil && d.User() != "" {
			told := append(one.disputed, one.Listing)
			one.Listing = d.Listing(nil)
			for _, l := range told {
				one.Include(l)
			}
		}
	}
	return nil
}

// read adds all the pages of one hub's list.
func (c *census) read(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
	return &wire.Done{}, eachPage(func(from uint16) (uint16, error) {
		page, err := wire.Call[wire.Listings](ctx, hub, &wire.List{From: from})
		if err != nil {
			return 0, err
		}
		c.add(hub, page.Circles)
		return page.Next, nil
	})
}

func (c *census) add(hub *wire.Caller, listings []dossier.Listing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range listings {
		l = l.AsOf(time.Now())
		one := c.circles[l.Circle]
		if one == nil {
			one = &counted{Listing: l}
			c.circles[l.Circle] = one
		}
		one.sources = append(one.sources, hub)
		if !slices.EqualFunc(one.Devices, l.Devices, func(a, b dossier.Listed) bool {
			return a.ID == b.ID && a.State == b.State && a.Asked == b.Asked
		}) {
			one.disputed = append(one.disputed, l)
		}
		one.Include(l)
	}
}

// fetch merges every hub's dossier of some circles. It asks the hubs in turn, so
// that each sends only what those before it lacked. One that fails makes the census partial.
func (c *census) fetch(ctx context.Context, lib *library, wanted func(*counted) bool) error {
	var answered []reply[wire.Done]
	var failure error
	for _, r := range c.hubs {
		hub := r.caller
		var have []wire.Have
		for id, one := range c.circles {
			if wanted(one) && slices.Contains(one.sources, hub) {
				have = append(have, wire.HaveOf(lib.dossier(id)))
			}
		}
		if err := lib.fetchAll(ctx, map[*wire.Caller][]wire.Have{hub: have})[hub]; err != nil {
			failure = err
		} else {
			answered = append(answered, r)
		}
	}
	c.hubs, c.partial = answered, absent(lib.lists.Hubs(), answered)
	if ctx.Err() == nil && answered == nil {
		return fmt.Errorf("%w: %w", ErrNoHub, failure)
	}
	return ctx.Err()
}
