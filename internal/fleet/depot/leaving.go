package depot

// A hub may be removed once all that it holds is with keepers that stay. Only their word from
// after the removal began counts, and only while they are heard.

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/pace"
	rules "lockbox/internal/rules/depot"
	"lockbox/internal/rules/org"
)

const (
	// passingWait allows for an urgent visit to a distant keeper.
	passingWait = 1500 * time.Millisecond
	// drainTime is how long deposits are refused for an admin who is not heard from again. A removal takes far less.
	drainTime = 10 * time.Minute
	// askingPause is the longest between two questions of one removal. After that, the keepers are asked afresh.
	askingPause = 30 * time.Second
)

// leaving is the state of a removal.
type leaving struct {
	until atomic.Int64 // of the drain, in Unix nanoseconds

	mu     sync.Mutex
	asked  time.Time
	silent *map[org.Key]bool   // the depot's, when seqs was begun
	seqs   map[*account]uint64 // that the other keepers must have
}

// Drain has the depot answer its members as a full one does, so that they go to the other keepers, or ends that.
// What LastCopies says from then on stays true until the hub is removed. Nor does it vouch for another hub's circles meanwhile.
func (d *Depot) Drain(on bool) {
	if !on {
		d.leaving.until.Store(0)
		return
	}
	if !d.draining() {
		d.leaving.mu.Lock()
		d.leaving.asked = time.Time{}
		d.leaving.mu.Unlock()
	}
	d.leaving.until.Store(time.Now().Add(drainTime).UnixNano())
	for _, a := range d.accounts() {
		a.awaitUse()
	}
}

func (d *Depot) draining() bool { return time.Now().UnixNano() < d.leaving.until.Load() }

// drained reports whether the depot stores nothing more of this talk's.
func (t *talk) drained() bool { return !t.withKeeper() && t.account.depot.draining() }

// CheckStore lists the packs now, and tells the books of those that have gone. A hub that is leaving then sends their bytes again.
func (d *Depot) CheckStore(ctx context.Context) error {
	if d.options.Off {
		return nil
	} else if err := d.countPacks(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	unlisted, err := d.packs.Unlisted(ctx)
	if err != nil {
		return fmt.Errorf("list its directory or bucket: %w", err)
	} else if len(unlisted) == 0 {
		return nil
	}
	absent := map[uint64]bool{}
	for _, a := range d.accounts() {
		if a.empty.Load() {
			continue
		} else if err := a.seek(ctx, func(p rules.Place) bool { return unlisted[p.Pack] && !p.Missed }, absent); err != nil {
			return err
		}
	}
	return nil
}

// LastCopies counts the circles of which the other keepers are not known to have all that is here, or that miss some of it.
// It offers those again, and waits a moment for the answers.
func (d *Depot) LastCopies() int {
	p, owed := &d.passer, d.toSpread()
	maps.DeleteFunc(owed, p.hasSpread)
	for a := range owed {
		p.orderAll(routeKey{}, a, 0, nil)
	}
	for end := time.Now().Add(passingWait); len(owed) > 0 && time.Now().Before(end) && pace.Sleep(p.ctx, passingWait/20); {
		maps.DeleteFunc(owed, p.hasSpread)
	}
	return len(owed)
}

// toSpread returns the seq of each book that holds anything. In a removal it is that of the first question, or a busy hub
// would never be done. What has come since is from other keepers, which have it unless one has fallen silent.
func (d *Depot) toSpread() map[*account]uint64 {
	l, silent := &d.leaving, d.silent.Load()
	l.mu.Lock()
	defer l.mu.Unlock()
	afresh := time.Since(l.asked) > askingPause
	if afresh && d.draining() {
		d.passer.mu.Lock()
		clear(d.passer.passed)
		d.passer.mu.Unlock()
	}
	if afresh || !d.draining() || silent != l.silent {
		l.seqs = map[*account]uint64{}
	}
	l.asked, l.silent = time.Now(), silent
	owed := map[*account]uint64{}
	for _, a := range d.accounts() {
		if _, ok := l.seqs[a]; !ok {
			l.seqs[a] = a.seq.Load()
		}
		if a.laden.Load() || a.damaged.Load() {
			owed[a] = l.seqs[a]
		}
	}
	return owed
}

// hasSpread reports whether a circle's book, as of seq or later, is with another keeper that is heard, and with each that can take it.
// No keeper can have taken what is missed here.
func (p *passer) hasSpread(a *account, seq uint64) (spread bool) {
	others, _ := p.depot.hub.Keepers(a.id)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, hub := range others {
		switch taken, ok := p.passed[a][hub]; {
		case p.depot.isSilent(hub) || !p.depot.hub.Reaches(hub):
		case ok && taken >= seq:
			spread = true
		case !p.blocked(a, routeKey{hub: hub}) && !p.blocked(a, routeKey{hub: hub, bulk: true}):
			return false
		}
	}
	return spread && !a.damaged.Load()
}

// blocked reports whether a route's hub is out of reach, has no depot, or has no room for a circle.
func (p *passer) blocked(a *account, key routeKey) bool {
	r := p.routes[key]
	return r != nil && (r.pause > 0 || r.errands[a] != nil && r.errands[a].unfit)
}
