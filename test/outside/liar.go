package outside

import (
	"slices"
	"time"

	"lockbox/test/trace"
)

// aloneWithLiar outlasts a starting device's wait for its hubs, after which it syncs.
const aloneWithLiar = 8 * time.Second

// WithLiar has a member lie about its copies in every other round.
func WithLiar(seed uint64, names []string) []string {
	lies := []string{"liar", "liar-empty", "liar", "liar-evict"}
	names = slices.Clone(names)
	for i := 1; i < len(names); i += 2 {
		names[i] = lies[(seed+uint64(i/2))%uint64(len(lies))]
	}
	return names
}

// startLying restarts a member on Options.Liar, and all the rest with small caches. The
// liar has no clients, and meets no fault but partitions.
func (r *run) startLying(honestKeeper bool) {
	if r.Liar == "" {
		r.t.Fatalf("the liar's events need its program")
	}
	r.liar = pick(r.rng, r.members)
	r.pin(r.liar)
	r.members = slices.DeleteFunc(r.members, func(m *machine) bool { return m == r.liar })
	down := r.kill(r.liar)
	r.noteMembership(trace.Membership{Span: r.since(r.now()), Kind: trace.Lie, By: r.liar.Name}, r.liar)
	r.install(r.liar, r.Liar)
	r.liar.cache = []string{"--cache-size", "1"}
	r.end(down)
	r.install(r.liar, r.Binary) // for its next start
	honest := some(r.rng, r.members, len(r.members))
	if r.rng.IntN(2) == 0 { // Each side then has only the liar's word that it may drop a file.
		one, rest := nodes(honest[:1]), nodes(slices.Concat(honest[1:], r.hubs))
		r.sever(trace.Outage{Kind: "drop", Nodes: names(one), Others: names(rest)}, between(one, rest))
		defer time.Sleep(aloneWithLiar)
	}
	if honestKeeper {
		honest = honest[1:]
	}
	r.limitCaches(honest)
}

func (r *run) evictLiar() {
	if r.org != nil && r.rng.IntN(2) == 0 {
		r.adminEvictAmid(r.liar, func() {})
	} else {
		r.evictOn(pick(r.rng, r.members), r.liar)
	}
}

// withLiar makes an event that takes a member with a cache, just before or after the
// liar's eviction. One member has no cache, so older files must survive both.
func withLiar(take func(r *run, victim *machine)) event {
	do := func(r *run) {
		victim := pick(r.rng, slices.DeleteFunc(slices.Clone(r.members), func(m *machine) bool { return m.cache == nil }))
		for _, fault := range some(r.rng, []func(){r.evictLiar, func() { take(r, victim) }}, 2) {
			fault()
			r.rest(2 * r.Step)
		}
	}
	return event{before: func(r *run) { r.startLying(true) }, do: do, spare: 1, byName: true}
}

func (r *run) evictByAnother(target *machine) {
	r.evictOn(pick(r.rng, slices.DeleteFunc(slices.Clone(r.members), func(m *machine) bool { return m == target })), target)
}
