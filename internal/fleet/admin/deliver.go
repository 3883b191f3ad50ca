package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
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

// deliver calls the first three hubs in a circle's order that can be reached,
// until as many have answered as make a record accepted.
func (p *hubPool) deliver(ctx context.Context, id circle.ID, send func(context.Context, string, *wire.Caller) (*wire.Done, error), counts func(addr string) bool) (replies []reply[wire.Done], failures []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	list, links := p.roster()
	if links == nil {
		return nil, []error{p.ctx.Err()}
	}
	results, running := make(chan reply[wire.Done], len(links)), 0
	order := p.lists.placements.order(list, id)
	kept := keepers.First(order)
	callNext := func() {
		if len(order) > 0 {
			l := links[order[0]]
			order, running = order[1:], running+1
			go func() {
				results <- call(ctx, l, func(ctx context.Context, c *wire.Caller) (*wire.Done, error) {
					return send(ctx, l.hub.Addr, c)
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
			if len(keepers.InReach(kept, func(place uint8) bool { return links[place].heardWithin(standInWait) })) >= quorum(list) {
				continue // They are busy with a list, and a stand-in would have to verify each whole log.
			}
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
			} else if !counts(r.addr) {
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

// partOf returns the entries that a hub should hold. With no absent places, those are of the circles that
// it keeps. Otherwise it stands in for some keepers, of whom too few are left to accept a record.
func (p *hubPool) partOf(l *hubLink, list *org.HubList, links []*hubLink, absent []uint8) part {
	self := slices.Index(links, l)
	test := func(reachable func(place uint8) bool) func(wire.Ref) bool {
		return func(ref wire.Ref) bool {
			order := p.lists.placements.order(list, ref.Circle)
			return self >= 0 && slices.Contains(keepers.InReach(order, reachable), uint8(self)) &&
				(absent == nil || len(keepers.InReach(keepers.First(order), reachable)) < quorum(list))
		}
	}
	return part{
		scope:    wire.Bookmark{Roster: wire.RosterOf(list), Absent: absent},
		has:      test(func(place uint8) bool { return !slices.Contains(absent, place) }),
		stillHas: test(func(place uint8) bool { return absent == nil || int(place) == self || links[place].up() }),
	}
}

// stock gives a hub the register, and its part of the ledger, whatever its bookmark says.
func (p *hubPool) stock(ctx context.Context, l *hubLink, hub *wire.Caller) error {
	return p.restock(ctx, l, hub, true)
}

func (p *hubPool) restock(ctx context.Context, l *hubLink, hub *wire.Caller, thorough bool) error {
	p.self.showRenewal(ctx, hub)
	ledger, done := context.WithTimeout(ctx, ledgerLead)
	notices := make(chan error)
	var unflushed error
	go func() {
		<-ledger.Done()
		p.noticeTurns <- struct{}{} // Each holder's connection ends with ctx.
		defer func() { <-p.noticeTurns }()
		unflushed = p.unlisted.flush() // A full disk must not keep the rest from the hub.
		notices <- p.lists.syncNotices(ctx, hub)
	}()
	err := p.stockLedger(ctx, l, hub, thorough)
	done()
	unsynced := <-notices
	// An expired key can bring only its ledger.
	if err == nil && (unsynced == nil && unflushed == nil || p.self.may(org.Admin) != nil) {
		_, err = wire.Call[wire.Missing](ctx, hub, &wire.Check{}) // The hub may now tell others that it has all of this home's.
	}
	if err == nil && wire.Refused(unsynced, wire.Denied) && p.self.may(org.Auditor) != nil {
		return ErrOnlyLedger
	}
	return errors.Join(err, unsynced)
}

// ErrOnlyLedger means that a refill has delivered the evictions, and can do no more.
var ErrOnlyLedger = errors.New("this admin's certificate has expired, so the hubs took no enrolments, offboardings or other notices, and listed no evictions: " +
	"run this again once the holder of the root key has run `lockbox admin renew`")

// stockLedger gives a hub its part of the ledger: first as a keeper, and then, once
// the other hubs have had a moment to answer, as a stand-in.
func (p *hubPool) stockLedger(ctx context.Context, l *hubLink, hub *wire.Caller, thorough bool) error {
	list, links := p.roster()
	err := p.self.ledger.refill(ctx, hub, p.partOf(l, list, links, nil), thorough)
	if err != nil && !wire.Refused(err, wire.Refilling) || len(list.Hubs) <= keepers.Count {
		return err
	}
	trying, cancel := context.WithTimeout(ctx, standInWait)
	defer cancel()
	var tries sync.WaitGroup
	for _, other := range p.connect() {
		if !other.up() {
			tries.Go(func() { _, _ = other.get(trying) }) // Its state is what counts.
		}
	}
	tries.Wait()
	list, links = p.roster()
	if absent := absentees(links); len(absent) > keepers.Count-fullQuorum {
		return cmp.Or(p.self.ledger.refill(ctx, hub, p.partOf(l, list, links, absent), thorough), err)
	}
	return err
}

// absentees returns the places of the hubs that are not connected.
func absentees(links []*hubLink) (places []uint8) {
	for place, l := range links {
		if !l.up() {
			places = append(places, uint8(place))
		}
	}
	return places
}

// keepStocked repeats stock whenever the hubs in reach have changed or one has put off a record, until the
// connection ends. It calls stocked after the first time.
func (p *hubPool) keepStocked(ctx context.Context, l *hubLink, hub *wire.Caller, stocked func()) {
	var list *org.HubList
	var absent string
	var deferred int64
	for {
		if n := p.deferred.Load(); n != deferred {
			deferred, list = n, nil
		}
		if now, absentNow := p.lists.Hubs(), string(absentees(p.connect())); now != list || absentNow != absent {
			list, absent = now, absentNow
			if wire.Refused(p.restock(ctx, l, hub, false), wire.Refilling) { // Otherwise it is tried on each connection, and Refill reports errors.
				list = nil
			}
			stocked()
		} else {
			_, _ = p.lists.tell(ctx, hub) // Another admin may have changed the policy. It is tried again soon.
		}
		select {
		case <-time.After(restockEvery):
		case <-hub.Done():
			return
		}
	}
}
