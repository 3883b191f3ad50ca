package depot

// What the hub tells its depot of other hubs and of the organisation. Each touches only the circles that it concerns.

import (
	"slices"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
)

// Meet says that some other hubs have come into reach, and may have lost anything meanwhile.
func (d *Depot) Meet(hubs []org.Key) {
	p := &d.passer
	for _, a := range d.accounts() {
		others, _ := d.hub.Keepers(a.id)
		for _, hub := range others {
			if slices.Contains(hubs, hub) {
				p.showAll(a, hub)
			}
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, hub := range hubs {
		p.prepareTrunk(hub)
	}
	for _, r := range p.routes {
		if slices.Contains(hubs, r.hub) {
			pace.Poke(r.met)
		}
	}
}

// showAll forgets what a keeper has been given, and visits it.
func (p *passer) showAll(a *account, hub org.Key) {
	if a.empty.Load() {
		return
	}
	a.shown.Delete(hub)
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.passed[a], hub)
	p.order(routeKey{hub: hub, bulk: true}, a, 0)
}

// Regroup says that the list has changed, and which circles may have had other keepers since the last call.
func (d *Depot) Regroup(moved func(circle.ID) bool) {
	for _, a := range d.accounts() {
		if !moved(a.id) {
			continue
		}
		others, keeps := d.hub.Keepers(a.id)
		if !keeps && a.whole.Load() { // It misses deposits from now on, and may be made a keeper again.
			a.mu.Lock()
			a.doubt()
			a.refilled.Store(false)
			a.mu.Unlock()
		}
		a.eachTalk(func(t *talk) {
			if t.wake(); !keeps && !t.withKeeper() {
				t.pipe.Close()
			}
		})
		for _, hub := range others {
			d.passer.showAll(a, hub)
		}
	}
}

// Requote says that some circles' quota may have changed.
func (d *Depot) Requote() {
	for _, a := range d.accounts() {
		a.noteQuota(d.hub.Quota(d.hub.Log(a.id)))
	}
	p := &d.passer
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.routes {
		for a, e := range r.errands {
			if e.unfit {
				p.order(r.routeKey, a, 0)
			}
		}
	}
}

// noteQuota has the circle's members told, if the quota is not that of the last call.
func (a *account) noteQuota(allowed int64) {
	if a.allowed.Swap(allowed) != allowed {
		a.eachTalk((*talk).wake)
	}
}
