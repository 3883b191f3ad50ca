package depot

// A listing is partial while the circle's other keepers may hold more.

import (
	"maps"
	"slices"

	"lockbox/internal/rules/org"
)

func (a *account) partial() bool { return !a.whole.Load() || a.cutOff.Load() }

// doubt forgets what the other keepers have given. The caller holds the lock.
func (a *account) doubt() {
	others, _ := a.depot.hub.Keepers(a.id)
	a.sources = nil
	a.whole.Store(len(others) == 0)
	a.setBack.Store(true)
	a.reckon(others)
}

// exhausted notes that some hubs have nothing more. The book is whole once that is so of a keeper that is whole itself, or of
// all keepers and all that have been keepers. One keeper can be done without if it had nothing earlier in this run.
func (a *account) exhausted(whole bool, hubs ...org.Key) {
	if a.whole.Load() && !a.short.Load() && !a.cutOff.Load() {
		return
	}
	others, _ := a.depot.hub.Keepers(a.id)
	for _, hub := range hubs {
		if !slices.Contains(others, hub) { // It has had no deposit since it was a keeper.
			a.namedBy.Delete(hub)
			whole = false
		} else if a.cutOff.Swap(false) {
			defer a.eachTalk((*talk).wake)
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	defer a.reckon(others, hubs...)
	given := func(k org.Key) bool { return slices.Contains(a.sources, k) || slices.Contains(hubs, k) }
	rest := slices.DeleteFunc(slices.Clone(others), given)
	a.sources = slices.DeleteFunc(slices.Clone(others), func(k org.Key) bool { return !given(k) })
	all := len(rest) == 0 || len(rest) == 1 && len(a.sources) > 0 && a.hadAllOf(rest[0])
	if whole || all && len(a.depot.hub.Untold(others)) == 0 && len(a.formers(others)) == 0 {
		a.whole.Store(true)
		a.eachTalk((*talk).wake)
	}
}

// formers returns the listed hubs that are none of some keepers, have named the circle, and have yet to give all.
func (a *account) formers(keepers []org.Key) (hubs []org.Key) {
	for key := range a.namedBy.Range {
		if hub := key.(org.Key); !slices.Contains(keepers, hub) && a.depot.hub.Lists(hub) {
			hubs = append(hubs, hub)
		}
	}
	return hubs
}

// Reconsider says that another hub has named its circles, which the listings that are being served may have waited for.
func (d *Depot) Reconsider() {
	for _, a := range d.accounts() {
		if !a.whole.Load() && a.served() {
			a.exhausted(false)
		}
	}
}

func (a *account) served() bool {
	a.talking.Lock()
	defer a.talking.Unlock()
	return len(a.talks) > 0
}

// hadAllOf reports whether a keeper has said what it holds, and did not name this circle.
func (a *account) hadAllOf(hub org.Key) bool {
	if !a.depot.hub.HasTold(hub) || a.setBack.Load() {
		return false
	}
	_, named := a.namedBy.Load(hub)
	return !named
}

// reckon works out whether the listing is short: some keeper is silent or has given nothing since it was, and none
// in reach keeps the listing partial. Or one cannot give what it has. The caller holds the lock, and names any keepers that have just given all.
func (a *account) reckon(others []org.Key, given ...org.Key) {
	if !a.whole.Load() {
		others = slices.Concat(others, a.formers(others), a.depot.hub.Untold(others))
	}
	a.missed = slices.DeleteFunc(slices.Clone(others), func(k org.Key) bool {
		return !a.depot.isSilent(k) && (!slices.Contains(a.missed, k) || slices.Contains(given, k))
	})
	awaited := func(k org.Key) bool {
		return !a.depot.isSilent(k) && (a.cutOff.Load() || !slices.Contains(a.sources, k))
	}
	short := len(a.missed) > 0 && (!a.partial() || !slices.ContainsFunc(others, awaited)) || slices.ContainsFunc(others, a.isWanting)
	if a.short.Swap(short) != short {
		a.eachTalk((*talk).wake)
	}
}

func (d *Depot) isSilent(hub org.Key) bool {
	silent := d.silent.Load()
	return silent != nil && (*silent)[hub]
}

// Miss says which hubs are silent, whenever that or the list changes. A circle can do without one keeper, but not without both.
func (d *Depot) Miss(silent map[org.Key]bool) {
	d.silent.Store(new(maps.Clone(silent)))
	for _, a := range d.accounts() {
		others, _ := d.hub.Keepers(a.id)
		if len(others) >= 2 && !slices.ContainsFunc(others, func(k org.Key) bool { return !silent[k] }) {
			a.cutOff.Store(true)
			a.eachTalk((*talk).wake)
		}
		a.mu.Lock()
		a.reckon(others)
		a.mu.Unlock()
		a.eachPoll(func(*poll) {}) // It may await a keeper that is now silent.
		if a.served() && a.behind() {
			d.passer.refill(a)
		}
	}
}

// behind reports whether the other keepers are worth asking: the listing is partial, or one that was missed is back.
func (a *account) behind() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.partial() || slices.ContainsFunc(a.missed, func(k org.Key) bool { return !a.depot.isSilent(k) })
}
