package content

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

func rangesOf(mask uint32) (s Ranges) {
	for i := range int64(32) {
		if n := len(s); mask>>i&1 == 1 && n > 0 && s[n-1].To == i {
			s[n-1].To++
		} else if mask>>i&1 == 1 {
			s = append(s, Range{i, i + 1})
		}
	}
	return s
}

func TestRangesAgreeWithBits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		a, b := random.Uint32()|random.Uint32(), random.Uint32()&random.Uint32()
		x, y := rangesOf(a), rangesOf(b)
		if !slices.Equal(x.With(y...), rangesOf(a|b)) || !slices.Equal(x.Minus(y), rangesOf(a&^b)) || !slices.Equal(x.Intersect(y), rangesOf(a&b)) ||
			x.Includes(y) != (b&^a == 0) || y.Overlaps(Range{4, 8}) != (b&0xf0 != 0) || x.Size() != int64(bits.OnesCount32(a)) || !slices.Equal(x, rangesOf(a)) {
			t.Fatalf("%v and %v", x, y)
		}
	}
}
