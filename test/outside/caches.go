package outside

import (
	"strings"

	"lockbox/test/trace"
)

// WithCaches has rounds played with small caches, but for those that take two devices' copies.
func WithCaches(names []string) (changed []string) {
	for _, name := range names {
		if !events[strings.TrimPrefix(name, relayed)].manyDisks {
			name = cached + name
		}
		changed = append(changed, name)
	}
	return changed
}

// keepsake is a file that is never changed, and that each cache pins.
const keepsake = sharedDir + "/keepsake"

func (r *run) pin(m *machine) {
	m.Run("pin", draft)
	m.Run("pin", keepsake)
}

// limitCaches restarts members with a cache far smaller than the folder. They start
// together, so that their drops race.
func (r *run) limitCaches(members []*machine) {
	var down []*outage
	for _, m := range members {
		r.pin(m)
		r.trace.Cached = append(r.trace.Cached, trace.Shortage{Span: r.since(r.now()), Node: m.Name, Pinned: keepsake})
		down = append(down, r.kill(m))
		m.cache = []string{"--cache-size", pick(r.rng, []string{"1", "100kB", "3MB"})}
	}
	for _, o := range down {
		r.end(o)
	}
}

// liftCaches has every member hold the whole folder again. While all are down, it adds to
// the audit what each home yields, so that copies are counted on the disks themselves.
func (r *run) liftCaches() {
	for _, m := range r.members {
		r.kill(m)
	}
	held := map[string][]string{}
	for _, m := range r.members {
		held[m.Name] = r.export(m).Sums
	}
	r.trace.Audits[len(r.trace.Audits)-1].Held = held
	for _, m := range r.all {
		m.cache = nil
	}
	r.restoreAll()
	r.world.Settle(nodes(r.members)...)
}

// shrinkCaches gives every member a cache that holds nothing, so that all drop what
// they can at once. Meanwhile one is evicted or emptied, which may cost each file one
// copy and no more. The round then goes on with whole folders.
func (r *run) shrinkCaches() {
	restartAll := func(flags ...string) {
		for _, m := range r.members {
			down := r.kill(m)
			m.flags = flags
			r.end(down)
		}
	}
	pair := some(r.rng, r.members, 2)
	r.pin(pair[1]) // The audit wants a removed home to yield something.
	restartAll("--cache-size", "1")
	r.rest(r.Step)
	if r.rng.IntN(2) == 0 {
		r.evictOn(pair[0], pair[1])
	} else {
		r.replaceDisks(false, pair[1])
	}
	r.rest(4 * r.Step)
	r.restoreAll()
	restartAll()
	r.world.Settle(nodes(r.members)...)
}
