package admin

import (
	"cmp"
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

func (lib *library) takeCensus(ctx context.Context) (*census, error) {
	c := &census{circles: map[circle.ID]*counted{}}
	replies, err := each(ctx, lib.pool, everyHub, c.read)
	if err != nil {
		return nil, err
	}
	c.hubs = replies
	if err := c.fetch(ctx, lib, func(one *counted) bool { return one.disputed != nil }); err != nil {
		return nil, err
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
	return c, nil
}

// read adds all the pages of one hub's list.
func (c *census) read(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
	for from := uint16(0); ; {
		page, err := wire.Call[wire.Listings](ctx, hub, &wire.List{From: from})
		if err != nil {
			return nil, err
		}
		c.add(hub, page.Circles)
		if page.Next <= from {
			return &wire.Done{}, nil
		}
		from = page.Next
	}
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

// count fills in an overview's figures.
func (c *census) count(o *Overview) {
	users := map[string]bool{}
	for id, one := range c.circles {
		users[dossier.Fold(one.User)] = true
		members := 0
		for _, d := range one.Devices {
			if d.State != circle.Member {
				continue
			}
			if d.Asked != 0 {
				o.Requests = append(o.Requests, Request{User: one.User, Device: d.Name, DeviceID: d.ID.String(), Time: when(d.Asked)})
			}
			if members++; d.Online {
				o.Online++
			}
		}
		if o.Devices += members; members == 1 {
			o.Alone = append(o.Alone, CircleRef{one.User, id.String()})
		}
	}
	slices.SortFunc(o.Requests, func(a, b Request) int { return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(a.DeviceID, b.DeviceID)) })
	o.Users, o.Circles, o.Alone = len(users), len(c.circles), sortedRefs(o.Alone)
}
