package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"lockbox/internal/base/pace"
	"lockbox/internal/shell/hub/wire"
)

// An Overview is the fleet at a glance.
type Overview struct {
	Users       int         `json:"users"`
	Circles     int         `json:"circles"`
	Devices     int         `json:"devices"` // members
	Online      int         `json:"online"`
	Open        []Eviction  `json:"open"` // evictions that are not complete
	OpenCount   int         `json:"-"`
	Requests    []Request   `json:"phrase_requests"` // that await an admin, newest first
	Disagreeing []CircleRef `json:"disagreeing"`     // an online member's log stays different from its hub's
	Alone       []CircleRef `json:"alone"`           // down to one member
	Hubs        []HubHealth `json:"hubs"`
	Partial     *Partial    `json:"partial,omitempty"`
	Uncounted   error       `json:"-"` // why no hub gave the figures, if none did
}

// A CircleRef names a circle.
type CircleRef struct {
	User   string `json:"user"`
	Circle string `json:"circle"`
}

// HubHealth describes one listed hub.
type HubHealth struct {
	Addr    string `json:"addr"`
	Site    string `json:"site,omitempty"`
	State   string `json:"state"` // ready, refilling, failing if its depot's store does, down, or refused if it turns this admin away
	Error   string `json:"error,omitempty"`
	Devices int    `json:"devices"`
	Circles int    `json:"circles"`
	Peers   int    `json:"peers"`
}

// Health asks each hub how it is.
func (fl *Fleet) Health(ctx context.Context) []HubHealth {
	ctx, cancel := context.WithTimeout(ctx, hubWait)
	defer cancel()
	for {
		list, links := fl.pool.roster()
		hubs := make([]HubHealth, len(links))
		var probes sync.WaitGroup
		for i, l := range links {
			probes.Go(func() { hubs[i] = l.health(ctx); hubs[i].Site = list.Hubs[i].Site })
		}
		if probes.Wait(); list == fl.lists.Hubs() || ctx.Err() != nil {
			return hubs
		}
	}
}

func (l *hubLink) health(ctx context.Context) HubHealth {
	probe := func(ctx context.Context, hub *wire.Caller) (*wire.Health, error) {
		return wire.Call[wire.Health](ctx, hub, &wire.Probe{})
	}
	r := call(ctx, l, probe)
	if r.err != nil && r.caller != nil && r.caller.Paused() && pace.Sleep(ctx, redialPause) {
		r = call(ctx, l, probe)
	}
	h, err := r.value, r.err
	switch {
	case err == nil && !h.Ready:
		state, why := whyUnready(ctx, r.caller)
		return HubHealth{Addr: l.hub.Addr, State: state, Error: why, Devices: h.Devices, Circles: h.Circles, Peers: h.Peers}
	case wire.Refused(err, wire.Denied):
		return HubHealth{Addr: l.hub.Addr, State: "refused", Error: err.Error()}
	case err != nil:
		return HubHealth{Addr: l.hub.Addr, State: "down", Error: err.Error()}
	}
	return HubHealth{Addr: l.hub.Addr, State: "ready", Devices: h.Devices, Circles: h.Circles, Peers: h.Peers}
}

// whyUnready returns the state of a hub that is not ready, and what an admin must do for it, if anything.
func whyUnready(ctx context.Context, hub *wire.Caller) (state, why string) {
	switch memory, err := askMemory(ctx, hub); {
	case err != nil:
	case memory.StoreFailure != "":
		return "failing", memory.StoreFailure
	case memory.Uninformed:
		why = "it takes no new eviction until it hears from another hub, or from `lockbox admin refill` in the root key's home, which admins are revoked"
	}
	return "refilling", why
}

// Overview describes the fleet, as far as the hubs that answer know it.
func (fl *Fleet) Overview(ctx context.Context) (*Overview, error) {
	return fl.overview(ctx, everything)
}

// Glance is Overview with only so many of the open evictions, the newest first. It need not verify the others.
func (fl *Fleet) Glance(ctx context.Context, newest int) (*Overview, error) {
	o, err := fl.overview(ctx, newest)
	slices.Reverse(o.Open)
	slices.SortStableFunc(o.Open, func(a, b Eviction) int { return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(a.Circle, b.Circle)) })
	o.Open = o.Open[:min(len(o.Open), newest)]
	return o, err
}

func (fl *Fleet) overview(ctx context.Context, newest int) (*Overview, error) {
	o := &Overview{Hubs: fl.Health(ctx), Open: []Eviction{}, Requests: []Request{}, Disagreeing: []CircleRef{}, Alone: []CircleRef{}}
	if !slices.ContainsFunc(o.Hubs, func(h HubHealth) bool { return h.State != "down" && h.State != "refused" }) {
		o.Partial, o.Uncounted = absent[wire.Done](fl.lists.Hubs(), nil), ErrNoHub
		if i := slices.IndexFunc(o.Hubs, func(h HubHealth) bool { return h.State == "refused" }); i >= 0 {
			o.Uncounted = fmt.Errorf("%w this admin (%s)", ErrNoHub, o.Hubs[i].Error)
		}
		return o, nil
	}
	var c *headcount
	var surveys []reply[wire.Fleet]
	var evictions []Eviction
	var surveyErr, evictionsErr error
	var parts sync.WaitGroup
	parts.Go(func() { c, o.Uncounted = fl.logs.takeHeadcount(ctx, nil, nil) })
	parts.Go(func() { surveys, surveyErr = ask[wire.Fleet](ctx, fl.pool, &wire.Survey{}, everyHub) })
	parts.Go(func() { evictions, o.OpenCount, evictionsErr = fl.evictor.newestOpen(ctx, "", newest) })
	parts.Wait()
	o.Open, o.OpenCount = append(o.Open, evictions...), o.OpenCount+len(evictions)
	o.Partial, evictionsErr = SplitPartial(evictionsErr)
	if o.Uncounted = cmp.Or(o.Uncounted, surveyErr, evictionsErr); o.Uncounted != nil {
		o.Partial = absent[wire.Done](fl.lists.Hubs(), nil)
		return o, ctx.Err()
	}
	c.count(o)
	for _, r := range surveys { // Each knows only of its own devices.
		for _, n := range r.value.Disagreeing {
			o.Disagreeing = append(o.Disagreeing, CircleRef{n.User, n.Circle.String()})
		}
	}
	o.Disagreeing, o.Partial = sortedRefs(o.Disagreeing), cmp.Or(c.partial, o.Partial, absent(fl.lists.Hubs(), surveys))
	o.Partial = fl.logs.addUnheard(ctx, o.Partial, func() []*wire.Counts { return c.parts })
	return o, nil
}

func sortedRefs(list []CircleRef) []CircleRef {
	slices.SortFunc(list, func(a, b CircleRef) int { return cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(a.Circle, b.Circle)) })
	return slices.Compact(list)
}
