package admin

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// A headcount is the whole fleet as totals, in which each circle counts once.
type headcount struct {
	parts   []*wire.Counts
	apart   *census // the last part's circles, which include all with a phrase request
	partial *Partial
}

// takeHeadcount names, for each sieve, at least so many of the first circles that have a member who passes it.
func (lib *library) takeHeadcount(ctx context.Context, sieves []dossier.Sieve, first []uint32) (*headcount, error) {
	type answer struct {
		counts   *wire.Counts
		listings []dossier.Listing
	}
	replies, _, err := inquire(ctx, lib.pool, wire.Outline{Sieves: sieves}, everything, func(ctx context.Context, hub *wire.Caller, div *division) (*answer, error) {
		var a answer
		var calls errgroup.Group
		calls.Go(func() (err error) { a.listings, err = itemise(ctx, hub, *div.apart[hub]); return err })
		calls.Go(func() (err error) {
			count := &wire.Count{Apart: *div.apart[hub], Absent: div.absent, Sieves: sieves, First: first}
			if !hub.Before5() {
				count.AddByAge()
			}
			a.counts, err = wire.Call[wire.Counts](ctx, hub, count)
			if err == nil && len(a.counts.Sifted) != len(sieves) {
				return wire.ErrUnexpected
			}
			return err
		})
		return &a, calls.Wait()
	})
	h := &headcount{apart: newCensus()}
	for _, r := range replies {
		h.apart.add(r.caller, r.value.listings)
		h.parts, h.apart.hubs = append(h.parts, r.value.counts), append(h.apart.hubs, reply[wire.Done]{addr: r.addr, caller: r.caller})
	}
	if err == nil {
		err = h.apart.settle(ctx, lib)
	}
	if err != nil {
		return nil, err
	}
	h.parts, h.partial = append(h.parts, h.apart.counts(sieves)), h.apart.partial
	return h, nil
}

func (c *census) counts(sieves []dossier.Sieve) *wire.Counts {
	own := &wire.Counts{Versions: map[string]int{}, Sifted: make([]wire.Sifted, len(sieves))}
	for _, one := range c.circles {
		var joined int64
		for _, d := range one.Devices {
			joined = max(joined, d.Joined)
		}
		own.Add(one.Listing, dossier.NamePrint(one.User), joined, sieves)
	}
	return own
}

func itemise(ctx context.Context, hub *wire.Caller, apart wire.Apart) (listings []dossier.Listing, err error) {
	if len(apart.Cells)+len(apart.Circles) == 0 {
		return nil, nil
	}
	err = eachPage(func(from uint16) (uint16, error) {
		page, err := wire.Call[wire.Listings](ctx, hub, &wire.Itemise{Apart: apart, From: from})
		if err != nil {
			return 0, err
		}
		listings = append(listings, page.Circles...)
		return page.Next, nil
	})
	return listings, err
}

// users returns the latest time that wire.Names has for each.
func (h *headcount) users() map[uint64]int64 {
	size := 0
	for _, part := range h.parts {
		size += len(part.Names.Present) / 8
	}
	users := make(map[uint64]int64, size)
	for _, part := range h.parts {
		for name, joined := range part.Names.All() {
			users[name] = max(users[name], joined)
		}
	}
	return users
}

// count fills in an overview's figures.
func (h *headcount) count(o *Overview) {
	for _, part := range h.parts {
		o.Circles, o.Devices, o.Online = o.Circles+part.Circles, o.Devices+part.Members, o.Online+part.Online
		for _, n := range part.Alone {
			o.Alone = append(o.Alone, CircleRef{n.User, n.Circle.String()})
		}
	}
	for _, one := range h.apart.circles {
		for _, d := range one.Devices {
			if d.State == circle.Member && d.Asked != 0 {
				o.Requests = append(o.Requests, Request{User: one.User, Device: d.Name, DeviceID: d.ID.String(), Time: when(d.Asked)})
			}
		}
	}
	slices.SortFunc(o.Requests, func(a, b Request) int { return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(a.DeviceID, b.DeviceID)) })
	o.Users, o.Alone = len(h.users()), sortedRefs(o.Alone)
}

// A Selection is one page of the members that pass a sieve, in the order of Devices unless the sieve is by age.
type Selection struct {
	Sieve dossier.Sieve
	From  int // members before the page; it becomes 0 if there are no more than that

	Total   int
	Devices []Device
}

// Select fills in some selections, with at most so many devices each. It also counts the members
// that run each version. The error may be a *Partial.
func (fl *Fleet) Select(ctx context.Context, rows int, selections ...*Selection) (versions map[string]int, err error) {
	var sieves []dossier.Sieve
	var first []uint32
	for _, s := range selections {
		sieves, first = append(sieves, s.Sieve), append(first, uint32(min(s.From, 1<<30)+rows))
	}
	h, err := fl.logs.takeHeadcount(ctx, sieves, first)
	if err != nil {
		return nil, err
	}
	versions = map[string]int{}
	for _, part := range h.parts {
		for version, members := range part.Versions {
			versions[version] += members
		}
	}
	circles, skipped := make([][]circle.ID, len(selections)), make([]int, len(selections))
	for i, s := range selections {
		circles[i], skipped[i] = h.page(i, s, rows)
	}
	shown, err := fl.logs.listCircles(ctx, h.partial, slices.DeleteFunc(slices.Concat(circles...), func(id circle.ID) bool { return h.apart.circles[id] != nil }))
	if err != nil {
		return nil, err
	}
	maps.Copy(shown.circles, h.apart.circles)
	homes := map[share.Home]bool{}
	for i := range circles {
		circles[i] = slices.DeleteFunc(circles[i], func(id circle.ID) bool { return shown.circles[id] == nil }) // Its hubs have just failed.
		for _, id := range circles[i] {
			for _, d := range shown.circles[id].Devices {
				homes[share.HomeOf(id, d.ID)] = true
			}
		}
	}
	seals := fl.logs.sealsOf(ctx, shown.partial, slices.Collect(maps.Keys(homes)))
	for i, s := range selections {
		var devices []Device
		for _, id := range circles[i] {
			one, before := shown.circles[id], len(devices)
			devices = append(devices, slices.DeleteFunc(describe(one.Listing, seals, seemsStandby), func(d Device) bool {
				return !slices.ContainsFunc(one.Devices, func(l dossier.Listed) bool { return l.ID.String() == d.ID && s.Sieve.Passes(l) })
			})...)
			if passed := sortedDevices(devices[before:]); s.Sieve.ByAge {
				SortByRisk(passed)
			}
		}
		s.Devices = devices[min(skipped[i], len(devices)):min(skipped[i]+rows, len(devices))]
	}
	return versions, fl.logs.askUnheard(ctx, seals.narrow(shown.partial)).Err()
}

// page counts one selection. It returns the circles on its page, and how many members of the first are before that.
func (h *headcount) page(sieve int, s *Selection, rows int) (circles []circle.ID, skipped int) {
	var catches []wire.Catch
	for _, part := range h.parts {
		s.Total, catches = s.Total+part.Sifted[sieve].Members, append(catches, part.Sifted[sieve].First...)
	}
	if s.From >= s.Total {
		s.From = 0
	}
	slices.SortFunc(catches, wire.Catch.Compare)
	before := 0
	for _, c := range catches {
		if before+c.Members > s.From && before < s.From+rows {
			circles, skipped = append(circles, c.Circle), max(skipped, s.From-before)
		}
		before += c.Members
	}
	return circles, skipped
}

// listCircles is takeCensus for a few circles, from the hubs that have just answered.
func (lib *library) listCircles(ctx context.Context, partial *Partial, circles []circle.ID) (*census, error) {
	c := newCensus()
	if c.partial = partial; len(circles) == 0 {
		return c, nil
	}
	apart := wire.Apart{Roster: wire.RosterOf(lib.lists.Hubs())}
	for _, id := range circles {
		apart.Circles.Add(id)
	}
	var failures []error
	c.hubs, failures = round(ctx, lib.pool.present(partial), everyHub, fullQuorum, func(ctx context.Context, hub *wire.Caller) (*wire.Done, error) {
		listings, err := itemise(ctx, hub, apart)
		c.add(hub, listings)
		return &wire.Done{}, err
	})
	if len(c.hubs) == 0 {
		return nil, errors.Join(ErrNoHub, cmp.Or(failures...))
	}
	return c, c.settle(ctx, lib)
}
