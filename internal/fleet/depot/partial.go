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

// exhausted notes that some keepers have nothing more. The book is whole once that is so of one
// that is whole itself, or of all. One can be done without if it had nothing earlier in this run.
func (a *account) exhausted(whole bool, keepers ...org.Key) {
	if len(keepers) > 0 && a.cutOff.Swap(false) {
		defer a.eachTalk((*talk).wake)
	} else if a.whole.Load() && !a.short.Load() {
		return
	}
	others, _ := a.depot.hub.Keepers(a.id)
	a.mu.Lock()
	defer a.mu.Unlock()
	defer a.reckon(others, keepers...)
	given := func(k org.Key) bool { return slices.Contains(a.sources, k) || slices.Contains(keepers, k) }
	rest := slices.DeleteFunc(slices.Clone(others), given)
	a.sources = slices.DeleteFunc(slices.Clone(others), func(k org.Key) bool { return !given(k) })
	if whole || len(rest) == 0 || len(rest) == 1 && len(a.sources) > 0 && a.hadAllOf(rest[0]) {
		a.whole.Store(true)
		a.eachTalk((*talk).wake)
	}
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
// in reach keeps the listing partial. The caller holds the lock, and names any keepers that have just given all.
func (a *account) reckon(others []org.Key, given ...org.Key) {
	a.missed = slices.DeleteFunc(slices.Clone(others), func(k org.Key) bool {
		return !a.depot.isSilent(k) && (!slices.Contains(a.missed, k) || slices.Contains(given, k))
	})
	awaited := func(k org.Key) bool {
		return !a.depot.isSilent(k) && (a.cutOff.Load() || !slices.Contains(a.sources, k))
	}
	short := len(a.missed) > 0 && (!a.partial() || !slices.ContainsFunc(others, awaited))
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
		}
		a.mu.Lock()
		a.reckon(others)
		a.mu.Unlock()
		served := false
		if a.eachTalk(func(t *talk) { t.wake(); served = true }); served && a.behind() {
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
