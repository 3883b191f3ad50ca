package hub

import (
	"context"
	"slices"
	"time"

	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

const (
	// refillGrace is how long a starting hub waits for others that refuse its
	// connections, in case they are starting too.
	refillGrace = 2 * time.Second
	// busyGrace is how long it waits for one that accepts them and then fails,
	// which may be overloaded.
	busyGrace = 30 * time.Second
)

// review works out whether the hub has its whole share, and wakes whoever waits
// for a change. The caller holds the lock.
//
// Any two other hubs may be the only ones with some circle of that share. So
// one hub can be done without, if all the rest were whole themselves.
func (p *peers) review() {
	ro := p.roster.Load()
	var missing, pulled, vouched int
	for l := range ro.others {
		if l.pulled != ro {
			missing++
		} else if pulled++; l.vouched {
			vouched++
		}
	}
	if missing == 0 || missing == 1 && pulled > 0 && vouched == pulled {
		if p.steady.Store(ro); !p.whole.Swap(true) {
			p.toAll(&wire.Whole{})
		}
	} else if last := p.steady.Load(); last != nil && last != ro && p.outgrown(last.list) {
		p.whole.Store(false)
	}
	close(p.changed)
	p.changed = make(chan struct{})
}

// outgrown reports whether hubs had been added to a list before this run began. Having
// all that the hubs of that list hold then shows nothing.
func (p *peers) outgrown(list *org.HubList) bool {
	return slices.ContainsFunc(p.register.Changes(), func(n *org.Notice) bool {
		return n.List.Serial > list.Serial && len(n.Added) > 0 && n.Time < p.began.Unix()
	})
}

// awaited reports whether a link that is down may be up in a moment. The caller
// holds the lock.
func (p *peers) awaited(l *peerLink) bool {
	return !l.failed || time.Since(p.began) < refillGrace && !p.whole.Load()
}

// busy reports whether a link that is down is worth a longer wait. The caller
// holds the lock.
func (p *peers) busy(l *peerLink) bool {
	return l.failed && l.reached && time.Since(p.began) < busyGrace && !p.whole.Load()
}

// refilled waits until every other hub has been pulled from or has failed, and
// returns how many were pulled from. The hub serves everyone meanwhile.
func (p *peers) refilled(ctx context.Context) (pulled int, err error) {
	short, long := time.After(refillGrace), time.After(busyGrace)
	for {
		waiting := false
		pulled = 0
		p.mu.Lock()
		for l := range p.roster.Load().others {
			if l.pulled != nil {
				pulled++
			} else {
				waiting = waiting || p.awaited(l) || p.busy(l)
			}
		}
		changed := p.changed
		p.mu.Unlock()
		if !waiting {
			return pulled, nil
		}
		select {
		case <-changed:
		case <-short:
			p.change(func() {}) // Nobody is awaited any longer.
		case <-long:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}
