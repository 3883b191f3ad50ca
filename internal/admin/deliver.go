package admin

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lockbox/internal/circle"
	"lockbox/internal/hub/keepers"
	"lockbox/internal/hub/wire"
	"lockbox/internal/org"
)

const (
	// standInWait is how long a silent hub has before the next is called too.
	standInWait = 500 * time.Millisecond
	// After a blackout evictions go first, and the register to a few hubs at a
	// time. The rest may have it from those before their turn comes.
	ledgerLead    = time.Second
	noticesAtOnce = 16
	// restockEvery is how often a connected hub is checked for having become a stand-in.
	restockEvery = 2 * time.Second
)

// placements remembers circles' orders of the hubs, which cost a hash for each.
type placements struct {
	mu     sync.Mutex
	list   *org.HubList
	orders map[circle.ID][]uint8
}

func (p *placements) order(list *org.HubList, id circle.ID) []uint8 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.list != list {
		p.list, p.orders = list, map[circle.ID][]uint8{}
	}
	if p.orders[id] == nil {
		p.orders[id] = keepers.Order(list, id)
	}
	return p.orders[id]
}

// deliver calls the first three hubs in a circle's order that can be reached,
// until as many have answered as make a record accepted.
func (a *Admin) deliver(ctx context.Context, id circle.ID, request wire.Message) (replies []reply[wire.Done], failures []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	list, links := a.roster()
	if links == nil {
		return nil, []error{a.ctx.Err()}
	}
	results, running := make(chan reply[wire.Done], len(links)), 0
	order := a.placements.order(list, id)
	callNext := func() {
		if len(order) > 0 {
			l := links[order[0]]
			order, running = order[1:], running+1
			go func() {
				results <- call(ctx, l, func(ctx context.Context, c *wire.Caller) (*wire.Done, error) {
					return wire.Call[wire.Done](ctx, c, request)
				})
			}()
		}
	}
	for range keepers.Count {
		callNext()
	}
	hedge := time.NewTicker(standInWait)
	defer hedge.Stop()
	for running > 0 {
		select {
		case <-hedge.C:
			// The next that is connected may be far down the order, in a site that is cut off.
			if i := slices.IndexFunc(order, func(place uint8) bool { return links[place].up() }); i >= 0 {
				order = slices.Concat(order[i:i+1], order[:i], order[i+1:])
				callNext()
			}
		case r := <-results:
			if running--; r.err != nil {
				if failures = append(failures, r.err); ctx.Err() == nil {
					callNext()
				}
			} else if !a.accepts(id, r.addr) {
				defer time.AfterFunc(secondWait, cancel).Stop()
			} else if replies = append(replies, r); len(replies) >= quorum(list) {
				cancel()
			} else {
				defer time.AfterFunc(secondWait, cancel).Stop()
			}
		}
	}
	return replies, failures
}

// assigned returns a test for the records that a hub should hold: those of the
// circles that it keeps or, with standIn, for which it is one of the first three
// that are connected.
func (a *Admin) assigned(hub org.Hub, standIn bool) func(wire.Ref) bool {
	list, links := a.roster()
	self := slices.Index(list.Hubs, hub)
	reachable := func(place uint8) bool { return !standIn || int(place) == self || links[place].up() }
	return func(ref wire.Ref) bool {
		return links != nil && self >= 0 && slices.Contains(keepers.InReach(a.placements.order(list, ref.Circle), reachable), uint8(self))
	}
}

// stock gives a hub the register, and its part of the ledger.
func (a *Admin) stock(ctx context.Context, l *hubLink, hub *wire.Caller) error {
	ledger, done := context.WithTimeout(ctx, ledgerLead)
	notices := make(chan error)
	go func() {
		<-ledger.Done()
		a.noticeTurns <- struct{}{} // Each holder's connection ends with ctx.
		defer func() { <-a.noticeTurns }()
		notices <- a.syncNotices(ctx, hub)
	}()
	err := a.stockLedger(ctx, l, hub)
	done()
	return errors.Join(err, <-notices)
}

// stockLedger gives a hub its part of the ledger: first as a keeper, and then, once
// the other hubs have had a moment to answer, as a stand-in.
func (a *Admin) stockLedger(ctx context.Context, l *hubLink, hub *wire.Caller) error {
	if err := a.ledger.refill(ctx, hub, a.assigned(l.hub, false)); err != nil || len(a.Hubs().Hubs) <= keepers.Count {
		return err
	}
	trying, cancel := context.WithTimeout(ctx, standInWait)
	defer cancel()
	var tries sync.WaitGroup
	for _, other := range a.connect() {
		if !other.up() {
			tries.Go(func() { _, _ = other.get(trying) }) // Its state is what counts.
		}
	}
	if tries.Wait(); a.absentees() == "" {
		return nil
	}
	return a.ledger.refill(ctx, hub, a.assigned(l.hub, true))
}

// absentees names the hubs that are not connected.
func (a *Admin) absentees() (addrs string) {
	for _, l := range a.connect() {
		if !l.up() {
			addrs += l.hub.Addr + " "
		}
	}
	return addrs
}

// keepStocked repeats stock whenever the hubs in reach have changed, until the
// connection ends. It calls stocked after the first time.
func (a *Admin) keepStocked(ctx context.Context, l *hubLink, hub *wire.Caller, stocked func()) {
	var list *org.HubList
	var absent string
	for {
		if now, absentNow := a.Hubs(), a.absentees(); now != list || absentNow != absent {
			list, absent = now, absentNow
			_ = a.stock(ctx, l, hub) // It is tried on each connection, and Refill reports errors.
			stocked()
		}
		select {
		case <-time.After(restockEvery):
		case <-hub.Done():
			return
		}
	}
}
