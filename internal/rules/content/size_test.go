package content

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// text returns n bytes that compress about as prose does.
func text(n int) []byte {
	rng := rand.New(rand.NewPCG(uint64(n), 0))
	words, draw := randomBytes(1, 1<<16), rand.NewZipf(rng, 1.2, 2, 4000)
	for i := range words {
		words[i] = 'a' + words[i]%26
	}
	var p []byte
	for len(p) < n {
		word := draw.Uint64()
		p = append(append(p, words[16*word:][:2+word%9]...), ' ')
	}
	return p[:n]
}

func storedSize(t testing.TB, data []byte) int {
	s := newMemStore()
	mustWrite(t, newTestCodec(), s, data)
	put, _ := s.traffic()
	return put
}

func TestStoredSizesAreNotExact(t *testing.T) {
	for _, from := range []int{1, 1000, 30_000, 200_000} {
		sizes := map[int]bool{}
		for n := from; n < from+64; n++ {
			sizes[storedSize(t, randomBytes(1, n))] = true
		}
		if len(sizes) > 3 {
			t.Errorf("64 sizes from %d are stored as %d", from, len(sizes))
		}
	}
}

func TestPaddingIsSmall(t *testing.T) {
	for n := 1; n <= maxData; n++ {
		if p := padded(n); p < n || p > maxData || p-n >= max(leastPadding, n/16) {
			t.Fatalf("%d bytes are padded to %d", n, p)
		}
	}
}

func TestCompressionWhereItPays(t *testing.T) {
	for _, n := range []int{4 << 10, 60_000, maxData, 3 << 20} {
		for name, c := range map[string]struct {
			data    []byte
			percent int
		}{
			"text":     {text(n), 60},
			"random":   {randomBytes(1, n), 103},
			"hex":      {fmt.Appendf(nil, "%x", randomBytes(1, n/2)), 60},
			"constant": {bytes.Repeat([]byte{7}, n), 2},
			"mixed":    {slices.Concat(randomBytes(1, n/2), text(n/2)), 95},
		} {
			if got := storedSize(t, c.data); got > n*c.percent/100 {
				t.Errorf("%d bytes of %s took %d", n, name, got)
			}
		}
	}
}
