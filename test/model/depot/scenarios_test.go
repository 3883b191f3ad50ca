//go:build !race

package depot

import "testing"

// A scenario bounds one search. Its devices never meet, except for a join.
type scenario struct {
	name     string
	keepers  int
	writes   int8
	faults   int8
	evicts   bool
	newcomer bool
	mutants  map[mutant]string
}

var scenarios = []scenario{
	{name: "a lost laptop", keepers: 1, writes: 2, evicts: true, mutants: map[mutant]string{
		"slips-stay":           "a removal erases no slip",
		"stale-push":           "a keeper takes a parcel from an older epoch",
		"left-work-counts":     "a removed device's parcel counts as deposited",
		"left-work-is-refused": "a member releases a removed device's parcel unasked",
		"early-is-refused":     "a member releases a parcel that follows one which it lacks",
		"the-removed-count":    "a removed device counts as one of the two that have stored a parcel",
	}},
	{name: "a newcomer", keepers: 1, writes: 2, evicts: true, newcomer: true, mutants: map[mutant]string{
		"once-for-all": "a parcel counts as deposited for a member that has no slip",
	}},
	{name: "lost disks", keepers: 1, writes: 2, faults: 1, evicts: true, mutants: map[mutant]string{
		"no-catching-up": "a restored keeper serves at once",
	}},
	{name: "two sites", keepers: 2, writes: 1, evicts: true, mutants: map[mutant]string{
		"keepers-skip-the-epoch": "keepers pass parcels on without merging their logs",
	}},
}

func TestParcelsInEveryOrder(t *testing.T) {
	for _, sc := range scenarios {
		t.Run(sc.name, func(t *testing.T) {
			t.Parallel()
			check(t, func(m mutant) model[world] { return rules{sc, m} }, sc.mutants)
		})
	}
}

func (r rules) start() (w world) {
	for d := range w.devices {
		w.devices[d].log.joined = !r.newcomer
	}
	for k := range w.keepers {
		w.keepers[k].log.joined = !r.newcomer
	}
	return w
}

func (r rules) steps(from world, yield func(string, world)) {
	try := func(possible bool, who, what string, do func(w *world)) {
		if w := from; possible {
			if do(&w); w != from {
				yield(who+" "+what, w)
			}
		}
	}
	faulty := from.faults < r.faults
	try(r.evicts, "desktop", "evicts", func(w *world) { w.devices[desktop].log.evicted = true })
	try(!from.truth().joined, "third", "joins", func(w *world) {
		w.devices[desktop].log.joined = true
		w.devices[third] = w.devices[desktop]
		for v := range versions {
			w.hadBy[v] |= w.holders(v)
		}
	})
	for d, name := range names {
		try(from.written < r.writes && from.devices[d].log.live().has(d), name, "saves", func(w *world) {
			w.follows[w.written], w.hadBy[w.written] = w.devices[d].has, one(d)
			w.devices[d].has |= 1 << w.written
			w.written++
		})
		try(faulty, name, "loses its disk", func(w *world) { w.devices[d].has, w.faults = 0, w.faults+1 })
	}
	for k, site := range []string{"west", "east"}[:r.keepers] {
		try(r.evicts, site, "hears an admin's eviction", func(w *world) { r.learn(w, k, log{evicted: true}) })
		try(faulty, site, "is emptied", func(w *world) { w.keepers[k], w.faults = keeper{behind: true}, w.faults+1 })
		try(faulty, site, "is restored", func(w *world) { w.restore(k) })
		try(true, site, "catches up", func(w *world) { r.catchUp(w, k) })
		try(r.keepers == 2 && !from.keepers[0].behind && !from.keepers[1].behind, site, "passes on", func(w *world) { r.passOn(w, k) })
		for d, name := range names {
			inSession := func(what string, do func(w *world)) {
				try(true, name, what, func(w *world) {
					if r.open(w, d, k) {
						do(w)
					}
				})
			}
			for v := range int(from.written) {
				try(true, site, "expires a parcel", func(w *world) { r.expire(w, k, d, v) })
				try(r.mutant == "stale-push", name, "deposits late", func(w *world) { r.deposit(w, d, k, v) })
				inSession("deposits", func(w *world) { r.deposit(w, d, k, v) })
				for by := range devices {
					inSession("collects", func(w *world) { r.collect(w, d, k, by, v, false) })
				}
				inSession("recovers", func(w *world) { r.collect(w, d, k, laptop, v, true) })
			}
		}
	}
}

// restore puts a keeper back to before the eviction, at its worst: with every slip that the laptop had.
func (w *world) restore(k int) {
	at := &w.keepers[k]
	at.behind, at.log.evicted = true, false
	w.faults++
	for by := range devices {
		for v := range versions {
			if p := &at.parcels[by][v]; p.slips != 0 && !p.stored.has(laptop) {
				p.slips |= one(laptop)
			}
		}
	}
}

func (r rules) wrong(w world) string {
	switch {
	case w.leaked:
		return "a keeper that had seen the eviction served the thief"
	case w.dropped:
		return "a keeper dropped what too few members have had"
	}
	for _, at := range w.keepers {
		for _, parcels := range at.parcels {
			for _, p := range parcels {
				if at.log.evicted && p.slips.has(laptop) {
					return "a keeper that has seen the eviction has a slip for the thief"
				}
			}
		}
	}
	for a := range devices {
		for b := range devices {
			if a != b && w.truth().live().covers(one(a)|one(b)) && !r.handsOver(w, a, b) {
				return "what " + names[a] + " has is not there at " + names[b]
			}
		}
	}
	return ""
}

// handsOver reports whether b gets all that a has, if each is awake once, in turn, and nobody else is.
func (r rules) handsOver(w world, a, b int) bool {
	r.catchUp(&w, 0)
	r.learn(&w, 0, w.truth())
	r.open(&w, a, 0)
	for v := range versions {
		r.deposit(&w, a, 0, v)
	}
	r.open(&w, b, 0)
	for v := range versions {
		for by := range devices {
			r.collect(&w, b, 0, by, v, false)
		}
	}
	return w.devices[b].has.covers(w.devices[a].has)
}
