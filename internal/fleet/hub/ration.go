package hub

// An admin's key is placed on the hubs as a circle is. The first three in reach count what it
// removes, whichever hub it talks to. So the limit is the fleet's, and needs no majority.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/clock"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

// rations holds the last hour's removals, for the accounts that this hub counts.
type rations struct {
	mu    sync.Mutex
	spent map[org.Key]map[wire.Removal]time.Time
}

// count takes all of some removals, or none. One that is repeated counts once.
func (r *rations) count(m *wire.Spend, now time.Time) wire.Message {
	r.mu.Lock()
	defer r.mu.Unlock()
	spent := map[wire.Removal]time.Time{}
	maps.Copy(spent, r.spent[m.Account])
	maps.DeleteFunc(spent, func(_ wire.Removal, at time.Time) bool { return now.Sub(at) >= time.Hour })
	for _, removal := range m.Removals {
		if spent[removal] = now; len(spent) > m.Limit {
			return wire.Refuse(wire.Rationed, fmt.Sprintf("that is over this key's limit of %d in an hour", m.Limit))
		}
	}
	if m.Trial {
		return &wire.Done{}
	} else if r.spent == nil {
		r.spent = map[org.Key]map[wire.Removal]time.Time{}
	}
	r.spent[m.Account] = spent
	return &wire.Done{}
}

// list returns the last hour's.
func (r *rations) list(now time.Time) *wire.Spent {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := &wire.Spent{}
	for account, spent := range r.spent {
		for removal, at := range spent {
			if age := now.Sub(at); age < time.Hour {
				all.Charges = append(all.Charges, wire.Charge{Account: account, Removal: removal, Age: age})
			}
		}
	}
	return all
}

// pull adds another hub's count. Without that, hubs that restart in turn would forget an hour between them.
func (r *rations) pull(ctx context.Context, peer *wire.Caller) error {
	if peer.Before6() {
		return nil
	}
	theirs, err := wire.Call[wire.Spent](ctx, peer, &wire.Spent{})
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.spent == nil {
		r.spent = map[org.Key]map[wire.Removal]time.Time{}
	}
	for _, c := range theirs.Charges {
		if r.spent[c.Account] == nil {
			r.spent[c.Account] = map[wire.Removal]time.Time{}
		}
		r.spent[c.Account][c.Removal] = clock.Latest(r.spent[c.Account][c.Removal], time.Now().Add(-max(c.Age, 0)))
	}
	return nil
}

// spend returns nil if one of an account's counting hubs agrees, and none refuses.
func (p *peers) spend(ctx context.Context, m *wire.Spend) error {
	if len(m.Removals) == 0 {
		return nil
	}
	pl := p.follow().place(circle.ID(m.Account))
	var inReach []*wire.Caller // nil for this hub
	for _, place := range pl.order {
		if l := pl.links[place]; l == nil {
			inReach = append(inReach, nil)
		} else if c := l.out.Load(); c != nil && l.heard() {
			inReach = append(inReach, c)
		}
	}
	for team := range slices.Chunk(inReach, keepers.Count) {
		answers := make([]error, len(team))
		var calls sync.WaitGroup
		for i, c := range team {
			calls.Go(func() { answers[i] = p.spendAt(ctx, c, m) })
		}
		calls.Wait()
		if i := slices.IndexFunc(answers, func(err error) bool { return wire.Refused(err, wire.Rationed) }); i >= 0 {
			return answers[i]
		} else if slices.Contains(answers, nil) {
			return ctx.Err() // An admin who hangs up must not cut a refusal short.
		}
	}
	return errors.New("no hub in reach can count this key's removals")
}

func (p *peers) spendAt(ctx context.Context, hub *wire.Caller, m *wire.Spend) (err error) {
	if hub == nil {
		_, err = wire.As[wire.Done](p.rations.count(m, time.Now()), nil)
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, consultTime)
	defer cancel()
	_, err = wire.Call[wire.Done](ctx, hub, m)
	return err
}
