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

// limitCaches restarts all members, or all but one, with a cache far smaller than the folder.
func (r *run) limitCaches() {
	for _, m := range some(r.rng, r.members, len(r.members)-r.rng.IntN(2)) {
		m.Run("pin", draft) // The audit wants a removed home to yield something.
		r.trace.Cached = append(r.trace.Cached, trace.Shortage{Span: r.since(r.now()), Node: m.Name})
		down := r.kill(m)
		m.cache = []string{"--cache-size", pick(r.rng, []string{"1", "100kB", "3MB"})}
		r.end(down)
	}
}

// liftCaches has every member hold the whole folder again.
func (r *run) liftCaches() {
	for _, m := range r.all {
		limited := m.cache != nil
		if m.cache = nil; limited && m.running {
			r.end(r.kill(m))
		}
	}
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
	pair[1].Run("pin", draft) // The audit wants a removed home to yield something.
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
