package foldersim

import (
	"fmt"
	"maps"
	"testing"

	"lockbox/test/bubble"
)

// A newcomer meets the versions of an old conflict in another order than those who have settled it.
func TestANewcomerAddsNothingToASettledConflictOfNestedUnits(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+2**seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) {
				s := &schedule{world: newWorldOf(t, seed, 4, withHistory), ctx: t.Context()}
				defer s.end()
				all := s.devices
				a, b, c := all[0], all[1], all[2]
				s.devices = all[:3]
				s.script(b, "put p/.git/HEAD 0; put p/.git/index 0; put p/a 0; mkdir p/u; put p/u/.lockboxunit; put p/u/f 0; put p/u/w.app/f 0")
				s.agree()
				s.isolate(c)
				s.script(c, "mv p/u/f f; put p/c c; put p/.git/index staged; put p/.git/new c; put p/.git/index second; put p/.git/index looked")
				s.script(a, "mv p/u/w.app w.app; mv p p.app")
				before := s.agree()
				s.wantSides(before, "p.app",
					".git/HEAD=0 .git/index=0 a=0 u/.lockboxunit= u/f=0",
					".git/HEAD=0 .git/index=looked .git/new=c a=0 c=c u/.lockboxunit= u/w.app/f=0")
				s.devices = all
				if after := s.agree(); !maps.Equal(before, after) {
					s.fail("%q has become %q", before, after)
				}
			})
		})
	}
}
