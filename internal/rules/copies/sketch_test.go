package copies

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"lockbox/internal/base/compact"
	"lockbox/internal/rules/causal"
)

// oldReport has so many chains, with holes in its sets.
func oldReport(chains int) News {
	rnd, n := rand.New(rand.NewPCG(1, 2)), News{Cleared: Everything}
	for i := range chains {
		t := causal.Tip{Dot: causal.Dot{Seq: 1 + rnd.Uint32N(12)}}
		binary.BigEndian.PutUint32(t.Chain[:], uint32(i))
		binary.BigEndian.PutUint64(t.Tag[:], rnd.Uint64())
		n.Tips = append(n.Tips, t)
		for d := range n.Tips[i:].Dots().All() {
			for j, set := range []*causal.Set{&n.Gained, &n.Firm, &n.Blocked} {
				if rnd.IntN(1000) < []int{700, 20, 1}[j] {
					set.Add(d)
				}
			}
		}
	}
	return n
}

func TestASketchOfTenThousandStartsGivesTheWholeReport(t *testing.T) {
	const size = 100 << 10
	n := oldReport(30_000)
	encoded := n.Sketch(size).Append(nil)
	s := ReadSketch(compact.NewReader(encoded))
	own := slices.Clone(n.Tips[1000:])
	for i := range 400 {
		own[50*i].Seq++
	}
	if got, ok := s.Resolve(own); !ok || got.Sum() != n.Sum() || len(encoded) > 2*size {
		t.Errorf("%d bytes resolve: %v, to %d copies of %d", len(encoded), ok, got.Gained.Len(), n.Gained.Len())
	}
	if _, ok := s.Resolve(n.Tips[5000:]); ok {
		t.Error("it resolves for a reader that is too far behind")
	}
}

func TestASketchOfScatteredCopiesClaimsNoneTooMany(t *testing.T) {
	n := oldReport(3000)
	if got, ok := n.Sketch(2000).Resolve(n.Tips); !ok || len(got.Gained) == 0 || !n.Gained.Includes(got.Gained) || !got.Blocked.Includes(n.Blocked) {
		t.Errorf("it resolves: %v, to %d copies", ok, got.Gained.Len())
	}
}

func FuzzSketch(f *testing.F) {
	n := oldReport(5)
	f.Add(n.Sketch(400).Append(nil), appendRuns(nil, n.Tips, n.Gained))
	f.Fuzz(func(t *testing.T, b, runs []byte) {
		if set := readRuns(compact.NewReader(runs), n.Tips); !n.Tips.Dots().Includes(set) {
			t.Fatalf("%v is beyond the tips", set)
		}
		r := compact.NewReader(b)
		if s := ReadSketch(r); r.Finish() == nil {
			if s.Resolve(n.Tips[1:]); !bytes.Equal(s.Append(nil), b) {
				t.Fatalf("%x encodes otherwise", b)
			}
		}
	})
}
