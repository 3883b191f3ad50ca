package firm

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lockbox/internal/rules/causal"
)

// Whatever the rule would hold back for want of one version is behind it, and nothing else is.
func TestBehindAgreesWithTheRule(t *testing.T) {
	for seed := range uint64(5000) {
		rng, s := rand.New(rand.NewPCG(seed, 1)), new(State)
		var all []Version
		for n := range 8 {
			v := Version{Dot: dot(n), Here: rng.IntN(3) > 0}
			if n > 0 && rng.IntN(2) == 0 {
				v.Needs = []causal.Dot{dot(rng.IntN(n))}
			}
			if n > 0 && rng.IntN(3) > 0 {
				v.Replaces = []causal.Dot{dot(rng.IntN(n))}
			}
			all = append(all, v)
			s.Add(&v)
		}
		drain(s)
		here, i := func(v Version) bool { return v.Here }, rng.IntN(len(all))
		one := causal.SetOf(dot(i))
		able, without := passed(all, here), passed(slices.Delete(slices.Clone(all), i, i+1), here)
		if able.Len() < len(all) {
			continue
		}
		if got, want := s.Behind(one).Minus(one), able.Minus(without).Minus(one); !slices.Equal(got, want) {
			t.Fatalf("seed %d: %v are behind %v, want %v, among %+v", seed, got, one, want, all)
		}
	}
}
