package firm

import (
	"math/rand/v2"
	"testing"

	"lockbox/internal/rules/causal"
)

func TestWouldWaitAgreesWithAFreshDevice(t *testing.T) {
	finish := func(s *State) {
		for s.Advance(1 << 20); s.Busy() || s.Tangled(); s.Advance(1 << 20) {
			s.Untangle()
		}
	}
	for seed := range uint64(5000) {
		rnd := rand.New(rand.NewPCG(seed, 0))
		var author, fresh State
		var headers, content causal.Set
		for seq := range uint32(8) {
			v := Version{Dot: causal.Dot{Seq: seq + 1}, Empty: rnd.IntN(4) == 0}
			for old := range headers.All() {
				switch rnd.IntN(7) {
				case 0:
					v.Needs = append(v.Needs, old)
				case 1:
					v.Replaces = append(v.Replaces, old)
				}
			}
			headers.Add(v.Dot)
			if v.Here = rnd.IntN(5) > 0; !author.Add(&v) && v.Here {
				author.Force(v.Dot)
			}
			if v.Here = rnd.IntN(3) > 0; v.Here {
				content.Add(v.Dot)
			}
			fresh.Add(&v)
		}
		finish(&author)
		finish(&fresh)
		if got, want := author.WouldWait(headers, content), fresh.Waiting(); !got.Includes(want) || !want.Includes(got) {
			t.Fatalf("seed %d: %v would wait, and %v do", seed, got, want)
		}
	}
}
