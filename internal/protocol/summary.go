package protocol

import (
	"encoding/binary"

	"lockbox/internal/compact"
)

const (
	// Fanout is the number of parts that a Range splits into.
	Fanout = 16
	// MaxListed is the most keys that a Summary lists.
	MaxListed = 32
	// MaxDepth is the depth of a Range that cannot be split.
	MaxDepth = 16
)

// Range is all keys whose first Depth hexadecimal digits are those of Prefix.
// The zero Range is every key.
type Range struct {
	Prefix uint64
	Depth  uint8
}

// Part returns the i-th of the ranges that g splits into.
func (g Range) Part(i int) Range {
	return Range{g.Prefix | uint64(i)<<(60-4*g.Depth), g.Depth + 1}
}

// Compare says whether k lies before, in or after g, as -1, 0 or 1.
func (g Range) Compare(k Key) int {
	switch head := binary.BigEndian.Uint64(k[:]) &^ (^uint64(0) >> (4 * g.Depth)); {
	case head < g.Prefix:
		return -1
	case head > g.Prefix:
		return 1
	}
	return 0
}

// Sum is a digest of the keys in a range. It is zero if there are none.
type Sum [16]byte

// Summary describes the sender's keys in a Range: by a Sum for each part, or if
// Sums is nil by listing them.
type Summary struct {
	Range Range
	Sums  *[Fanout]Sum
	Keys  []Key
}

const summed = MaxListed + 1

// AppendAsk appends a request for a Summary.
func AppendAsk(b []byte, g Range) []byte { return appendRange(append(b, typeAsk), g) }

// AppendSummary appends a Summary.
func AppendSummary(b []byte, s Summary) []byte {
	b = appendRange(append(b, typeSummary), s.Range)
	if s.Sums != nil {
		b = append(b, summed)
		for _, sum := range s.Sums {
			b = append(b, sum[:]...)
		}
		return b
	}
	b = append(b, byte(len(s.Keys)))
	for _, k := range s.Keys {
		b = append(b, k[:]...)
	}
	return b
}

func appendRange(b []byte, g Range) []byte {
	return append(binary.BigEndian.AppendUint64(b, g.Prefix), g.Depth)
}

func readRange(r *compact.Reader) Range {
	g := Range{Prefix: r.Uint64(), Depth: uint8(r.UpTo(MaxDepth))}
	if g.Prefix<<(4*g.Depth) != 0 {
		r.Fail()
	}
	return g
}

func readSummary(r *compact.Reader) Summary {
	s := Summary{Range: readRange(r)}
	n := r.UpTo(summed)
	if n < summed {
		for range n {
			s.Keys = append(s.Keys, readKey(r))
		}
		return s
	}
	if s.Range.Depth == MaxDepth {
		r.Fail()
	}
	s.Sums = new([Fanout]Sum)
	for i := range s.Sums {
		s.Sums[i] = Sum(r.Fixed(len(Sum{})))
	}
	return s
}
