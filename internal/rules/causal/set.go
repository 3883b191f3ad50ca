package causal

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"
	"strings"

	"lockbox/internal/base/compact"
)

// Set is a set of dots: a Part for each chain that has any, in order. What it costs to
// change, copy or combine sets follows their chains, however scattered the dots are.
//
// Equal sets are equal slices. The methods on a pointer change a set in place, so a copy
// that is to last needs slices.Clone.
type Set []Part

// SetOf returns a set of some dots.
func SetOf(dots ...Dot) (s Set) {
	for _, d := range dots {
		s.Add(d)
	}
	return s
}

// SetOfSpans returns a set of some spans.
func SetOfSpans(spans ...Span) (s Set) {
	for _, span := range spans {
		s.AddSpan(span)
	}
	return s
}

// find returns where a chain's part is, or would be.
func (s Set) find(c *ChainID) (int, bool) {
	// Ids are hashes, so their starts nearly always differ, and a branch on them is a coin toss.
	start, i := binary.BigEndian.Uint64(c[:]), 0
	for n := len(s); n > 0; n /= 2 {
		_, below := bits.Sub64(binary.BigEndian.Uint64(s[i+n/2].Chain[:]), start, 0)
		i += (n - n/2) & -int(below)
	}
	if i == len(s) || s[i].Chain == *c || s[i].Chain.compare(c) > 0 {
		return i, i < len(s) && s[i].Chain == *c
	}
	return slices.BinarySearchFunc(s, *c, func(p Part, c ChainID) int { return p.Chain.compare(&c) })
}

// before is find at a cost that follows how far along the chain is.
func (s Set) before(c *ChainID) int {
	end := 1
	for end <= len(s) && s[end-1].Chain.compare(c) < 0 {
		end *= 2
	}
	i, _ := s[end/2 : min(end-1, len(s))].find(c)
	return end/2 + i
}

// Has reports whether d is in s.
func (s Set) Has(d Dot) bool {
	i, ok := s.find(&d.Chain)
	return ok && s[i].has(d.Seq)
}

// Tip returns the number up to which s has all of a chain.
func (s Set) Tip(c ChainID) uint32 {
	switch i, ok := s.find(&c); {
	case !ok || s[i].from != 1:
		return 0
	case s[i].bits == "":
		return uint32(s[i].to)
	default:
		return s[i].next(1, ^uint64(0)) - 1
	}
}

// First returns the lowest dot of s, which is not empty.
func (s Set) First() Dot { return s[0].First() }

// Add adds a dot.
func (s *Set) Add(d Dot) { s.AddSpan(Span{d.Chain, d.Seq, d.Seq}) }

// AddSpan adds a span, which may be empty.
func (s *Set) AddSpan(n Span) {
	if n.From <= n.To {
		s.add(solid(n))
	}
}

func (s *Set) add(p Part) {
	if i, ok := s.find(&p.Chain); ok {
		(*s)[i] = (*s)[i].union(&p)
	} else {
		*s = slices.Insert(*s, i, p)
	}
}

// Remove removes a dot, and reports whether it was there.
func (s *Set) Remove(d Dot) bool { return s.RemoveSpan(Span{d.Chain, d.Seq, d.Seq}) }

// RemoveSpan removes a span, and reports whether any of it was there.
func (s *Set) RemoveSpan(n Span) bool { return n.From <= n.To && s.remove(solid(n)) }

func (s *Set) remove(p Part) (had bool) {
	i, ok := s.find(&p.Chain)
	if !ok {
		return false
	} else if left, ok := (*s)[i].minus(&p); ok {
		had, (*s)[i] = left != (*s)[i], left
		return had
	}
	if *s = slices.Delete(*s, i, i+1); len(*s) == 0 {
		*s = nil
	}
	return true
}

// fewChains is the most that are cheaper to add or remove one by one.
const fewChains = 8

// AddAll adds the dots of t, which it does not keep.
func (s *Set) AddAll(t Set) {
	if len(t) > fewChains {
		*s = s.Union(t)
		return
	}
	for _, p := range t {
		s.add(p)
	}
}

// RemoveAll removes the dots of t, which must not be s itself.
func (s *Set) RemoveAll(t Set) {
	if len(t) > fewChains {
		*s = s.Minus(t)
		return
	}
	for _, p := range t {
		s.remove(p)
	}
}

// Len returns the number of dots.
func (s Set) Len() (n int) {
	for i := range s {
		n += s[i].count()
	}
	return n
}

// partSize is the memory of a Part, apart from its bits.
const partSize = 32

// Size returns the bytes that s takes in memory, by which a peer's sets are bounded.
func (s Set) Size() (n int) {
	for i := range s {
		n += partSize + len(s[i].bits)
	}
	return n
}

// Spans yields the longest spans that s has, in order. s must not change meanwhile.
func (s Set) Spans() iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for i := 0; i < len(s) && s[i].spans(yield); {
			i++
		}
	}
}

// All yields the dots in order. s must not change meanwhile.
func (s Set) All() iter.Seq[Dot] {
	return func(yield func(Dot) bool) {
		for span := range s.Spans() {
			for seq := span.From; seq <= span.To; seq++ {
				if !yield(Dot{span.Chain, seq}) {
					return
				}
			}
		}
	}
}

// Take returns the first n dots, or all if there are fewer.
func (s Set) Take(n int) (dots []Dot) {
	for d := range s.All() {
		if len(dots) == n {
			break
		}
		dots = append(dots, d)
	}
	return dots
}

// CountSpans returns the number of spans, to which the length of s's encoding is tied.
func (s Set) CountSpans() (n int) {
	for i := range s {
		n += s[i].countSpans()
	}
	return n
}

// Head returns a copy of as few of the first chains as have n spans, or of all.
func (s Set) Head(n int) Set {
	end := 0
	for ; end < len(s) && n > 0; end++ {
		n -= s[end].countSpans()
	}
	return slices.Clone(s[:end])
}

// common returns how many parts s and t begin with alike. Most large sets that meet
// are nearly equal, as two devices' frontiers are.
func (s Set) common(t Set) (n int) {
	for most := min(len(s), len(t)); n < most && s[n] == t[n]; {
		n++
	}
	return n
}

// Intersect returns the dots that are in both. It is quick if either is small.
func (s Set) Intersect(t Set) (out Set) {
	for len(s) > 0 && len(t) > 0 {
		if n := s.common(t); n > 0 {
			out, s, t = append(out, s[:n]...), s[n:], t[n:]
		} else if s[0].Chain != t[0].Chain {
			s, t = t[t.before(&s[0].Chain):], s
		} else {
			if p, ok := s[0].intersect(&t[0]); ok {
				out = append(out, p)
			}
			s, t = s[1:], t[1:]
		}
	}
	return out
}

// Minus returns the dots that are not in t. It is quick if s is small.
func (s Set) Minus(t Set) (out Set) {
	for len(s) > 0 && len(t) > 0 {
		if n := s.common(t); n > 0 {
			s, t = s[n:], t[n:]
		} else if n := s.before(&t[0].Chain); n > 0 {
			out, s = append(out, s[:n]...), s[n:]
		} else if s[0].Chain != t[0].Chain {
			t = t[t.before(&s[0].Chain):]
		} else {
			if p, ok := s[0].minus(&t[0]); ok {
				out = append(out, p)
			}
			s, t = s[1:], t[1:]
		}
	}
	return append(out, s...)
}

// Union returns the dots that are in either.
func (s Set) Union(t Set) (out Set) {
	out = slices.Grow(out, max(len(s), len(t)))
	for len(s) > 0 && len(t) > 0 {
		if s[0].Chain == t[0].Chain {
			out, s, t = append(out, s[0].union(&t[0])), s[1:], t[1:]
		} else {
			n := s.before(&t[0].Chain)
			out, s, t = append(out, s[:n]...), t, s[n:]
		}
	}
	return append(append(out, s...), t...)
}

// Includes reports whether all of t is in s.
func (s Set) Includes(t Set) bool { return len(t.Minus(s)) == 0 }

// AppendSet encodes s as its spans. One that goes on with the same chain takes two numbers.
func AppendSet(b []byte, s Set) []byte {
	b = binary.AppendUvarint(b, uint64(s.CountSpans()))
	var last Span
	for span := range s.Spans() {
		if last.To > 0 && last.Chain == span.Chain {
			b = binary.AppendUvarint(b, uint64(span.From-last.To-1))
		} else {
			b = AppendDot(append(b, 0), span.First())
		}
		b, last = binary.AppendUvarint(b, uint64(span.To-span.From)), span
	}
	return b
}

// ReadSet decodes a set from untrusted input.
func ReadSet(r *compact.Reader) Set { return readSet(r, math.MaxInt) }

// readSet refuses a set whose Size is over most.
func readSet(r *compact.Reader, most int) (s Set) {
	var last Span
	var gaps bitmap // the last chain's dots, if it has more than one span
	endChain := func() {
		if n := len(s) - 1; n >= 0 && uint32(s[n].to) != last.To {
			gaps.add(&s[n])
			s[n], _ = gaps.part(last.Chain, 0, int(last.To/wordBits))
			gaps, most = bitmap{}, most-len(s[n].bits)
		}
	}
	for n := r.UpTo(math.MaxUint32); n > 0 && r.OK(); n-- {
		gap := uint32(r.UpTo(MaxSeq))
		first := Dot{last.Chain, last.To + 1 + gap}
		if gap == 0 {
			first = ReadDot(r)
		}
		span := Span{first.Chain, first.Seq, first.Seq + uint32(r.UpTo(MaxSeq))}
		if span.From == 0 || span.To > MaxSeq || s == nil && gap > 0 || s != nil && gap == 0 && last.Chain.compare(&span.Chain) >= 0 || most < partSize {
			r.Fail()
			return nil
		} else if p := solid(span); gap == 0 {
			endChain()
			s, most = append(s, p), most-partSize
		} else {
			gaps.add(&p)
		}
		last = span
	}
	endChain()
	return s
}

func (s Set) String() string {
	var parts []string
	for span := range s.Spans() {
		parts = append(parts, fmt.Sprintf("%v-%d", span.First(), span.To))
	}
	return strings.Join(parts, " ")
}
