package depot

// A listing is partial while the circle's other keepers may hold more.

import (
	"slices"

	"lockbox/internal/rules/org"
)

func (a *account) partial() bool { return !a.whole.Load() || a.cutOff.Load() }

// doubt forgets what the other keepers have given. The caller holds the lock.
func (a *account) doubt() {
	a.sources = nil
	a.whole.Store(false)
	a.setBack.Store(true)
}

// exhausted notes that some keepers have nothing more. The book is whole once that is so of one
// that is whole itself, or of all. One can be done without if it had nothing earlier in this run.
func (a *account) exhausted(whole bool, keepers ...org.Key) {
	if len(keepers) > 0 && a.cutOff.Swap(false) {
		defer a.eachTalk((*talk).wake)
	}
	if a.whole.Load() {
		return
	}
	others, _ := a.depot.hub.Keepers(a.id)
	a.mu.Lock()
	defer a.mu.Unlock()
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

// Miss says that another hub has fallen silent. A circle can do without one keeper, but not without both.
func (d *Depot) Miss(silent map[org.Key]bool) {
	for _, a := range d.accounts() {
		others, _ := d.hub.Keepers(a.id)
		if len(others) < 2 || slices.ContainsFunc(others, func(k org.Key) bool { return !silent[k] }) || a.cutOff.Swap(true) {
			continue
		}
		served := false
		if a.eachTalk(func(t *talk) { t.wake(); served = true }); served {
			d.passer.refill(a)
		}
	}
}
