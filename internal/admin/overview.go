package admin

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"lockbox/internal/hub/wire"
)

// An Overview is the fleet at a glance.
type Overview struct {
	Users       int         `json:"users"`
	Circles     int         `json:"circles"`
	Devices     int         `json:"devices"` // members
	Online      int         `json:"online"`
	Open        []Eviction  `json:"open"`        // evictions that are not complete
	Disagreeing []CircleRef `json:"disagreeing"` // an online member's log stays different from its hub's
	Alone       []CircleRef `json:"alone"`       // down to one member
	Hubs        []HubHealth `json:"hubs"`
}

// A CircleRef names a circle.
type CircleRef struct {
	User   string `json:"user"`
	Circle string `json:"circle"`
}

// HubHealth describes one listed hub.
type HubHealth struct {
	Addr    string `json:"addr"`
	State   string `json:"state"` // ready, refilling or down
	Error   string `json:"error,omitempty"`
	Devices int    `json:"devices"`
	Circles int    `json:"circles"`
	Peers   int    `json:"peers"`
}

// Health asks each hub how it is.
func (a *Admin) Health(ctx context.Context) []HubHealth {
	ctx, cancel := context.WithTimeout(ctx, hubWait)
	defer cancel()
	for {
		list, links := a.Hubs(), a.connect()
		hubs := make([]HubHealth, len(links))
		var probes sync.WaitGroup
		for i, l := range links {
			probes.Go(func() { hubs[i] = l.health(ctx) })
		}
		if probes.Wait(); list == a.Hubs() || ctx.Err() != nil {
			return hubs
		}
	}
}

func (l *hubLink) health(ctx context.Context) HubHealth {
	caller, err := l.get(ctx)
	var h *wire.Health
	if err == nil {
		h, err = wire.Call[wire.Health](ctx, caller, &wire.Probe{})
	}
	switch {
	case wire.Refused(err, wire.Refilling):
		return HubHealth{Addr: l.hub.Addr, State: "refilling"}
	case err != nil:
		return HubHealth{Addr: l.hub.Addr, State: "down", Error: err.Error()}
	}
	return HubHealth{Addr: l.hub.Addr, State: "ready", Devices: h.Devices, Circles: h.Circles, Peers: h.Peers}
}

// Overview describes the fleet. If no hub is ready, it has only their health.
func (a *Admin) Overview(ctx context.Context) (*Overview, error) {
	o := &Overview{Hubs: a.Health(ctx), Open: []Eviction{}, Disagreeing: []CircleRef{}, Alone: []CircleRef{}}
	if !slices.ContainsFunc(o.Hubs, func(h HubHealth) bool { return h.State == "ready" }) {
		return o, nil
	}
	replies, err := ask[wire.Fleet](ctx, a, &wire.Survey{}, everyHub)
	if err != nil {
		return nil, err
	}
	fullest := slices.MaxFunc(replies, func(a, b reply[wire.Fleet]) int { return a.value.Circles - b.value.Circles }).value
	o.Users, o.Circles, o.Devices, o.Online = fullest.Users, fullest.Circles, fullest.Devices, fullest.Online
	var disagreeing []wire.Named
	for _, r := range replies { // Each knows only of its own devices.
		disagreeing = append(disagreeing, r.value.Disagreeing...)
	}
	o.Alone, o.Disagreeing = refs(fullest.Alone), refs(disagreeing)
	evictions, err := a.Evictions(ctx, "")
	if err != nil {
		return nil, err
	}
	o.Open = slices.DeleteFunc(evictions, func(e Eviction) bool { return e.State == Complete })
	return o, nil
}

func refs(named []wire.Named) []CircleRef {
	list := make([]CircleRef, len(named))
	for i, n := range named {
		list[i] = CircleRef{n.User, n.Circle.String()}
	}
	slices.SortFunc(list, func(a, b CircleRef) int { return cmp.Or(cmp.Compare(a.User, b.User), cmp.Compare(a.Circle, b.Circle)) })
	return slices.Compact(list)
}
