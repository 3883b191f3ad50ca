package causal

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"lockbox/internal/base/compact"
)

// ChainID names a chain. It is a hash of the author and a random number.
type ChainID [12]byte

// MaxSeq is the length of the longest chain.
const MaxSeq = 1 << 12

// Dot is a place on a chain. The zero Dot is nowhere.
type Dot struct {
	Chain ChainID
	Seq   uint32 // from 1
}

func (d Dot) String() string { return fmt.Sprintf("%x/%d", d.Chain[:3], d.Seq) }

// Compare orders dots by chain, and then along it.
func (d Dot) Compare(e Dot) int { return cmp.Or(d.Chain.compare(&e.Chain), cmp.Compare(d.Seq, e.Seq)) }

// compare is bytes.Compare, which for so few bytes is mostly the cost of a call.
func (c *ChainID) compare(e *ChainID) int {
	if a, b := binary.BigEndian.Uint64(c[:]), binary.BigEndian.Uint64(e[:]); a != b {
		return cmp.Compare(a, b)
	}
	return cmp.Compare(binary.BigEndian.Uint32(c[8:]), binary.BigEndian.Uint32(e[8:]))
}

// AppendDot encodes d.
func AppendDot(b []byte, d Dot) []byte {
	return binary.AppendUvarint(append(b, d.Chain[:]...), uint64(d.Seq))
}

// ReadDot decodes a dot, which may be the zero Dot.
func ReadDot(r *compact.Reader) Dot {
	return Dot{ChainID(r.Fixed(len(ChainID{}))), uint32(r.UpTo(MaxSeq))}
}

// Span is the dots of a chain from From to To, both included.
type Span struct {
	Chain    ChainID
	From, To uint32
}

// First returns the span's first dot.
func (s Span) First() Dot { return Dot{s.Chain, s.From} }

// Set returns the span's dots.
func (s Span) Set() Set {
	if s.From > s.To {
		return nil
	}
	return Set{solid(s)}
}
