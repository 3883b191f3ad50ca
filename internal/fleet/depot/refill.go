package depot

// A hub that starts cannot tell from its own disk what it should hold. So it asks each of the others, and again under each new list.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/org"
	"lockbox/internal/shell/hub/wire"
)

const refillCheck = time.Second

// A source is a keeper that has said that it holds something of a circle.
type source struct {
	account *account
	hub     org.Key
}

// refill has the sources that have yet to give all that they hold, in this run.
type refill struct {
	added chan struct{}

	mu      sync.Mutex
	awaited map[source]bool
}

// HeldFor names the circles of which this depot may have bytes that another of their keepers should have too.
func (d *Depot) HeldFor(hub org.Key) *wire.Laden {
	held := &wire.Laden{Off: d.options.Off}
	for _, a := range d.accounts() {
		if others, _ := d.hub.Keepers(a.id); !held.Off && (a.laden.Load() || a.damaged.Load()) && slices.Contains(others, hub) && d.hub.Log(a.id).Len() > 0 {
			held.Circles.Add(a.id)
		}
	}
	return held
}

// Expect takes another hub's HeldFor. One that was out of reach at the start is not awaited for what others have vouched for since.
func (d *Depot) Expect(hub org.Key, circles wire.IDs, late bool) {
	d.refill.mu.Lock()
	defer d.refill.mu.Unlock()
	for id := range circles.All {
		if _, keeps := d.hub.Keepers(id); d.options.Off || !keeps || d.hub.Log(id).Len() == 0 {
			continue
		}
		a := d.account(id)
		if a.namedBy.Store(hub, true); !late || !a.whole.Load() {
			d.refill.awaited[source{a, hub}] = true
		}
	}
	pace.Poke(d.refill.added)
}

// Refilling counts the circles of which another hub may have the only copy.
func (d *Depot) Refilling() int {
	circles := map[*account]bool{}
	for _, s := range d.refill.sources() {
		circles[s.account] = true
	}
	return len(circles)
}

func (r *refill) sources() []source {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Collect(maps.Keys(r.awaited))
}

// awaitSources returns when none is left. They offer their circles unasked, so it pulls only once that has stalled.
func (d *Depot) awaitSources(ctx context.Context) error {
	for all := d.refill.sources(); len(all) > 0; all = d.refill.sources() {
		done := slices.DeleteFunc(slices.Clone(all), source.awaited)
		d.refill.mu.Lock()
		for _, s := range done {
			delete(d.refill.awaited, s)
		}
		d.refill.mu.Unlock()
		if len(done) == 0 {
			for _, s := range all[:min(len(all), urgentVisits)] {
				d.passer.pullFrom(s)
			}
		}
		if !pace.Sleep(ctx, refillCheck) {
			break
		}
	}
	return nil
}

func (s source) awaited() bool {
	a := s.account
	others, keeps := a.depot.hub.Keepers(a.id)
	if a.exhausted(false); !keeps || a.whole.Load() && (!slices.Contains(others, s.hub) || a.depot.passer.cannotPull(s.hub)) {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	_, given := a.levelWith(s.hub).Cursor()
	return !given
}

// pullFrom asks all of the circle's keepers, since the source may have gone. It cuts short no pause after a failure.
func (p *passer) pullFrom(s source) {
	if len(s.account.collecting) == 0 {
		p.orderAll(routeKey{bulk: true, pull: true}, s.account, refillCheck, nil)
	}
}

func (p *passer) cannotPull(hub org.Key) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := p.routes[routeKey{hub, true, true}]
	return r != nil && r.pause > 0
}
