package replica

import (
	"context"
	"fmt"
	"slices"
	"syscall"

	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/copies"
)

// ErrLeaving refuses a change: see RefuseChanges.
var ErrLeaving = fmt.Errorf("this device is leaving its circle: %w", syscall.EROFS)

// RefuseChanges has users' changes fail until resume is called, so that a leave can catch up with them.
func (r *Replica) RefuseChanges() (resume func()) {
	r.mu.Do(func() { r.health.closing++ })
	return func() { r.mu.Do(func() { r.health.closing-- }) }
}

// AwaitOutrun returns once a version that is unsynced now has been replaced before it could be synced.
// A wait for it passes to its successor, and so may never end while the program goes on.
func (r *Replica) AwaitOutrun(ctx context.Context) error {
	a := &r.archive
	var behind causal.Set
	r.mu.Do(func() { behind = a.unsynced(a.owed()) })
	return r.clock.Await(ctx, func() (bool, error) {
		return len(behind.Intersect(a.firm.Pending()).Intersect(a.firm.Spared())) > 0, r.health.usable()
	})
}

// A Departure takes this device's copies out of the circle as a cache drops one: it first stops
// vouching for them, and then asks the members in reach afresh. Of two devices that count on each
// other, at least one so hears that it cannot.
type Departure struct {
	r    *Replica
	ping uint64
}

// Depart returns nil while something here is not synced, or is Unpassed. Otherwise the caller must call End.
func (r *Replica) Depart() *Departure {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.handedOver() {
		return nil
	}
	r.peers.departures++
	r.committer.tell(nil, r.book.Content)
	d := &Departure{r, r.peers.ping()}
	r.peers.askAfarAfresh()
	return d
}

// End has the device vouch for its copies again, if it is still a member.
func (d *Departure) End() {
	r := d.r
	r.mu.Lock()
	defer r.mu.Unlock()
	r.peers.departures--
	for f := range r.peers.flows() { // A holder that has not answered must not be waited for again.
		clear(f.afar.heldIn)
	}
	r.committer.tell(nil, r.book.Content)
}

// Await returns once Leave has the answers that it needs, whichever way they go.
func (d *Departure) Await(ctx context.Context) error {
	r := d.r
	return r.clock.Await(ctx, func() (bool, error) { return !r.handedOver() || d.confirmed(), r.health.usable() })
}

// Leave merges this device's own leave, unless something here is not synced or its other holder
// has yet to answer. It reports whether it did. No save is taken between the check and the merge.
func (d *Departure) Leave(record []byte) (left bool, err error) {
	r := d.r
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.handedOver() || !d.confirmed() {
		return false, nil
	}
	r.health.leaving++
	err = lock.Without(&r.mu, func() error { return r.Merge([][]byte{record}) })
	r.health.leaving--
	return err == nil, err
}

// confirmed reports whether no copy rests only on what members in reach said before the departure.
func (d *Departure) confirmed() bool {
	r := d.r
	var stale, sure causal.Set
	for _, p := range r.book.Peers {
		if r.peers.owesAnswer(p.ID, d.ping) {
			stale = stale.Union(p.Content)
		} else {
			sure = sure.Union(p.Showable())
		}
	}
	silent := func(id circle.DeviceID) bool { return r.peers.owesAnswer(id, d.ping) }
	afar := r.vouchedAfar(d.ping)
	return sure.Union(afar).Includes(r.archive.owed().Intersect(stale)) && r.handedOverWith(silent, afar)
}

// handedOver reports whether other members are known to have all that this device answers for.
func (r *Replica) handedOver() bool { return r.handedOverWith(nil, r.vouchedAfar(0)) }

func (r *Replica) handedOverWith(doubted func(circle.DeviceID) bool, afar causal.Set) bool {
	unsynced := r.archive.unsyncedWith(r.archive.owed(), afar)
	return len(r.attic.dirs)+len(unsynced)+len(r.entrusted()) == 0 && afar.Includes(r.unpassedNear(doubted))
}

// unpassedNear returns what this device holds, some member lacks, and only members out of reach have
// too. They may be leaving as well. One in reach does not count either, if doubted says so.
// Nor does a report that has come by way of a depot, or that a pause keeps a connected member from renewing.
func (r *Replica) unpassedNear(doubted func(circle.DeviceID) bool) causal.Set {
	held, online := r.archive.owed().Intersect(r.book.Content), r.peers.onlineIDs()
	var lacked, elsewhere, near causal.Set
	for _, p := range r.book.Peers {
		has := held.Intersect(p.Content).Minus(p.Blocked)
		lacked, elsewhere = lacked.Union(held.Minus(has)), elsewhere.Union(has)
		if slices.Contains(r.peers.membersWith((*Session).paused), p.ID) {
			lacked = held
		} else if slices.Contains(online, p.ID) && (doubted == nil || !doubted(p.ID)) {
			near = near.Union(has)
		}
	}
	return lacked.Intersect(elsewhere.Union(r.heldAfar(held))).Minus(near).Union(held.Intersect(r.hearsay()))
}

// Unpassed counts the versions that a member in reach must take before this device can leave,
// though they are synced. It names a few.
func (r *Replica) Unpassed() (count int, paths []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	dots := r.unpassedNear(nil).Minus(r.vouchedAfar(0))
	return dots.Len(), somePaths(r.archive.tree, dots)
}

// AskToTakeOver has the caches in reach fetch those, or ask the holders that they reach, until end is called.
func (r *Replica) AskToTakeOver() (end func()) {
	say := func(change int) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.peers.handovers += change
		if r.peers.sayHello(); change > 0 {
			r.peers.askAfarAfresh()
		}
	}
	say(1)
	return func() { say(-1) }
}

// told returns this device's report as its peers are to hear it.
func (r *Replica) told() *copies.Book {
	withheld := r.catchUp.Lone.Withheld
	if r.peers.departures == 0 && len(withheld) == 0 {
		return r.openBook()
	}
	book := *r.openBook()
	if book.Firm = book.Firm.Minus(withheld); r.peers.departures > 0 {
		book.Content = nil
	}
	return &book
}
