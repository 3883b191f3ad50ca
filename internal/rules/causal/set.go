package causal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"
	"strings"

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

func (s *Span) endsBefore(d *Dot) bool {
	if s.Chain == d.Chain {
		return s.To < d.Seq
	}
	return s.Chain.compare(&d.Chain) < 0
}

func (s *Span) startsBefore(t *Span) bool {
	if s.Chain == t.Chain {
		return s.From < t.From
	}
	return s.Chain.compare(&t.Chain) < 0
}

// Set is a set of dots: spans in order, of which no two touch. Its methods on a
// pointer change it in place, so a copy that is to last needs slices.Clone.
type Set []Span

// seek returns the first span that does not end before d.
func (s Set) seek(d Dot) int {
	return sort.Search(len(s), func(i int) bool { return !s[i].endsBefore(&d) })
}

// skip returns s from seek(d) on, at a cost that follows how far that is.
func (s Set) skip(d Dot) Set {
	for stride := 1; len(s) > 0 && s[0].endsBefore(&d); stride *= 2 {
		if stride >= len(s) || !s[stride].endsBefore(&d) {
			return s[1+s[1:min(stride, len(s))].seek(d):]
		}
		s = s[stride:]
	}
	return s
}

// Has reports whether d is in s.
func (s Set) Has(d Dot) bool {
	i := s.seek(d)
	return i < len(s) && s[i].Chain == d.Chain && s[i].From <= d.Seq
}

// Tip returns the number up to which s has all of a chain.
func (s Set) Tip(c ChainID) uint32 {
	if i := s.seek(Dot{c, 1}); i < len(s) && s[i].First() == (Dot{c, 1}) {
		return s[i].To
	}
	return 0
}

// Add adds a dot.
func (s *Set) Add(d Dot) { s.AddSpan(Span{d.Chain, d.Seq, d.Seq}) }

// AddSpan adds a span, which may be empty.
func (s *Set) AddSpan(n Span) {
	if n.From > n.To {
		return
	}
	old := *s
	i := old.seek(Dot{n.Chain, n.From - 1})
	j := i
	for ; j < len(old) && old[j].Chain == n.Chain && old[j].From <= n.To+1; j++ {
		n.From, n.To = min(n.From, old[j].From), max(n.To, old[j].To)
	}
	*s = slices.Replace(old, i, j, n)
}

// Remove removes a dot, and reports whether it was there.
func (s *Set) Remove(d Dot) bool { return s.RemoveSpan(Span{d.Chain, d.Seq, d.Seq}) }

// RemoveSpan removes a span, and reports whether any of it was there.
func (s *Set) RemoveSpan(n Span) bool {
	old := *s
	i := old.seek(n.First())
	j := i
	for j < len(old) && old[j].Chain == n.Chain && old[j].From <= n.To {
		j++
	}
	if i == j || n.From > n.To {
		return false
	}
	left := make([]Span, 0, 2)
	if old[i].From < n.From {
		left = append(left, Span{n.Chain, old[i].From, n.From - 1})
	}
	if old[j-1].To > n.To {
		left = append(left, Span{n.Chain, n.To + 1, old[j-1].To})
	}
	if *s = slices.Replace(old, i, j, left...); len(*s) == 0 {
		*s = nil
	}
	return true
}

// Len returns the number of dots.
func (s Set) Len() (n int) {
	for _, span := range s {
		n += int(span.To-span.From) + 1
	}
	return n
}

// All yields the dots in order. s must not change meanwhile.
func (s Set) All() iter.Seq[Dot] {
	return func(yield func(Dot) bool) {
		for _, span := range s {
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

// common returns how many spans s and t begin with alike. Most large sets that meet
// are nearly equal, as two devices' frontiers are.
func (s Set) common(t Set) (n int) {
	for most := min(len(s), len(t)); n < most && s[n] == t[n]; {
		n++
	}
	return n
}

// Intersect returns the dots that are in both. It is quick if either is small.
func (s Set) Intersect(t Set) (out Set) {
	if len(s) > len(t) {
		s, t = t, s
	}
	for len(s) > 0 {
		a := s[0]
		t = t.skip(a.First())
		if n := s.common(t); n > 0 {
			out, s, t = append(out, s[:n]...), s[n:], t[n:]
			continue
		}
		for _, b := range t {
			if b.Chain != a.Chain || b.From > a.To {
				break
			}
			out = append(out, Span{a.Chain, max(a.From, b.From), min(a.To, b.To)})
		}
		s = s[1:]
	}
	return out
}

// Minus returns the dots that are not in t. It is quick if s is small.
func (s Set) Minus(t Set) (out Set) {
	for len(s) > 0 {
		a := s[0]
		if t = t.skip(a.First()); len(t) == 0 || t[0].Chain != a.Chain {
			n := len(s)
			if len(t) > 0 {
				n -= len(s.skip(Dot{Chain: t[0].Chain}))
			}
			out, s = append(out, s[:n]...), s[n:]
			continue
		} else if n := s.common(t); n > 0 {
			s, t = s[n:], t[n:]
			continue
		}
		for _, b := range t {
			if b.Chain != a.Chain || b.From > a.To {
				break
			} else if b.From > a.From {
				out = append(out, Span{a.Chain, a.From, b.From - 1})
			}
			a.From = b.To + 1
		}
		if s = s[1:]; a.From <= a.To {
			out = append(out, a)
		}
	}
	return out
}

// Union returns the dots that are in either.
func (s Set) Union(t Set) (out Set) {
	out = slices.Grow(out, max(len(s), len(t)))
	for len(s)+len(t) > 0 {
		if len(s) == 0 || len(t) > 0 && t[0].startsBefore(&s[0]) {
			s, t = t, s
		}
		if n := len(out) - 1; n >= 0 && out[n].Chain == s[0].Chain && out[n].To+1 >= s[0].From {
			out[n].To = max(out[n].To, s[0].To)
		} else {
			out = append(out, s[0])
		}
		s = s[1:]
	}
	return out
}

// Includes reports whether all of t is in s.
func (s Set) Includes(t Set) bool { return len(t.Minus(s)) == 0 }

// AppendSet encodes s. A span that goes on with the same chain takes two numbers.
func AppendSet(b []byte, s Set) []byte {
	b = binary.AppendUvarint(b, uint64(len(s)))
	for i, span := range s {
		if i > 0 && s[i-1].Chain == span.Chain {
			b = binary.AppendUvarint(b, uint64(span.From-s[i-1].To-1))
		} else {
			b = AppendDot(append(b, 0), span.First())
		}
		b = binary.AppendUvarint(b, uint64(span.To-span.From))
	}
	return b
}

// ReadSet decodes a set from untrusted input.
func ReadSet(r *compact.Reader) Set { return readSet(r, math.MaxUint32) }

func readSet(r *compact.Reader, most uint64) (s Set) {
	var last Span
	for n := r.UpTo(most); n > 0 && r.OK(); n-- {
		gap := uint32(r.UpTo(MaxSeq))
		first := Dot{last.Chain, last.To + 1 + gap}
		if gap == 0 {
			first = ReadDot(r)
		}
		span := Span{first.Chain, first.Seq, first.Seq + uint32(r.UpTo(MaxSeq))}
		if span.From == 0 || span.To > MaxSeq || s == nil && gap > 0 || s != nil && gap == 0 && bytes.Compare(last.Chain[:], span.Chain[:]) >= 0 {
			r.Fail()
			return nil
		}
		s, last = append(s, span), span
	}
	return s
}

// fewSpans is the most that are cheaper to add or remove one by one.
const fewSpans = 8

// AddAll adds the dots of t, which it does not keep.
func (s *Set) AddAll(t Set) {
	if len(t) > fewSpans {
		*s = s.Union(t)
		return
	}
	for _, span := range t {
		s.AddSpan(span)
	}
}

// RemoveAll removes the dots of t, which must not be s itself.
func (s *Set) RemoveAll(t Set) {
	if len(t) > fewSpans {
		*s = s.Minus(t)
		return
	}
	for _, span := range t {
		s.RemoveSpan(span)
	}
}

// SetOf returns a set of some dots.
func SetOf(dots ...Dot) (s Set) {
	for _, d := range dots {
		s.Add(d)
	}
	return s
}

func (s Set) String() string {
	parts := make([]string, len(s))
	for i, span := range s {
		parts[i] = fmt.Sprintf("%v-%d", span.First(), span.To)
	}
	return strings.Join(parts, " ")
}
