package outside

import "lockbox/test/proctest"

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
	var nodes []*proctest.Node
	for _, m := range r.members {
		nodes = append(nodes, m.Node)
	}
	r.world.Settle(nodes...)
}
