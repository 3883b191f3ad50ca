package admin

import (
	"context"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

const (
	enforceEvery = 5 * time.Second
	// closedWait is all that a silent hub can add to a command which has done its own work.
	closedWait = time.Second
)

// Enforce evicts the devices of each circle that has turned up since its user was offboarded.
// It asks only the hubs that are connected already, and checks their word against the register.
// It also delivers the acts that earlier commands could not.
func (st *Staff) Enforce(ctx context.Context) (evictions []Eviction, err error) {
	if len(st.pool.connected()) > 0 {
		defer st.pool.deliverActs(ctx)
	}
	if st.offboarding.Load() > 0 || st.self.register.Offboarded() == nil || st.self.may(org.Helpdesk) != nil {
		return nil, nil
	}
	asking, cancel := context.WithTimeout(ctx, closedWait)
	defer cancel()
	replies, _ := round(asking, st.pool.connected(), everyHub, 1, findClosed)
	views, _, err := st.logs.views(ctx, "", replies)
	for _, v := range views {
		if order, _ := st.self.register.Order(v.Log); order == nil {
			continue
		}
		made, err := st.evictCircle(ctx, v)
		if evictions = append(evictions, slices.DeleteFunc(made, func(e Eviction) bool { return e.Standby })...); err != nil {
			return evictions, err
		}
	}
	return evictions, err
}

func findClosed(ctx context.Context, hub *wire.Caller) (*wire.Index, error) {
	return wire.Call[wire.Index](ctx, hub, &wire.FindClosed{})
}

// keepEnforcing runs until ctx ends.
func (st *Staff) keepEnforcing(ctx context.Context) {
	for pace.Sleep(ctx, pace.Jitter(enforceEvery)) {
		_, _ = st.Enforce(ctx) // The hubs go on listing what is left.
	}
}

// connected returns the links that are up, and starts none.
func (p *hubPool) connected() []*hubLink {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.ordered), func(l *hubLink) bool { return !l.up() })
}
