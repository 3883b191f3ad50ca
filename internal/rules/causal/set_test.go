package causal

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"lockbox/internal/base/compact"
)

// naive is a Set's twin.
type naive map[Dot]bool

func (n naive) where(keep func(Dot) bool) naive {
	out := maps.Clone(n)
	maps.DeleteFunc(out, func(d Dot, _ bool) bool { return !keep(d) })
	return out
}

// spans uses none of Set's own methods.
func (n naive) spans() (s []Span) {
	for _, d := range slices.SortedFunc(maps.Keys(n), Dot.Compare) {
		if last := len(s) - 1; last >= 0 && s[last].Chain == d.Chain && s[last].To+1 == d.Seq {
			s[last].To++
		} else {
			s = append(s, Span{d.Chain, d.Seq, d.Seq})
		}
	}
	return s
}

// set builds a Set, and checks that it has n's dots.
func (n naive) set() Set {
	spans := n.spans()
	s := SetOfSpans(spans...)
	if !slices.Equal(slices.Collect(s.Spans()), spans) || s.CountSpans() != len(spans) {
		panic(fmt.Sprintf("the set of %v is %v", spans, s))
	}
	return s
}

// randomDot keeps to the two ends of three chains, and to where one word of bits meets the next.
func randomDot(rng *rand.Rand) Dot {
	d := Dot{ChainID{byte(rng.IntN(3))}, 1 + rng.Uint32N(24)}
	switch rng.IntN(8) {
	case 0, 1:
		d.Seq = MaxSeq + 1 - d.Seq
	case 2:
		d.Seq += 2*wordBits - 12
	}
	return d
}

func randomDots(rng *rand.Rand) naive {
	n := naive{}
	for range []int{0, 2, 20, 200}[rng.IntN(4)] {
		n[randomDot(rng)] = true
	}
	for range rng.IntN(3) {
		d := randomDot(rng)
		for end := min(d.Seq+rng.Uint32N(200), MaxSeq); d.Seq <= end; d.Seq++ {
			n[d] = true
		}
	}
	for range rng.IntN(2) * rng.IntN(30) {
		n[Dot{ChainID{0: byte(rng.IntN(12)), 11: byte(rng.IntN(4))}, 1}] = true
	}
	return n
}

func TestSetAlgebraAgreesWithAMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	for range 1500 {
		a, b := randomDots(rng), randomDots(rng)
		s, u, either := a.set(), b.set(), maps.Clone(a)
		maps.Copy(either, b)
		only := a.where(func(d Dot) bool { return !b[d] })
		added, removed := slices.Clone(s), slices.Clone(s)
		added.AddAll(u)
		removed.RemoveAll(u)
		for name, c := range map[string][2]Set{
			"Union":     {s.Union(u), either.set()},
			"AddAll":    {added, either.set()},
			"Minus":     {s.Minus(u), only.set()},
			"RemoveAll": {removed, only.set()},
			"Intersect": {s.Intersect(u), a.where(func(d Dot) bool { return b[d] }).set()},
			"SetOf":     {SetOf(slices.Collect(maps.Keys(a))...), a.set()},
			"ReadSet":   {ReadSet(compact.NewReader(AppendSet(nil, s))), a.set()},
		} {
			if !slices.Equal(c[0], c[1]) {
				t.Fatalf("%s of %v and %v is %v, want %v", name, s, u, c[0], c[1])
			}
			clear(c[0]) // A result shares nothing with its inputs.
		}
		if !slices.Equal(s, a.set()) || !slices.Equal(u, b.set()) || u.Includes(s) != (len(only) == 0) || s.Len() != len(a) {
			t.Fatalf("%v and %v have changed, or are measured wrongly", s, u)
		}
	}
}

func TestSetChangesAgreeWithAMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 0))
	var s Set
	n := naive{}
	for range 20_000 {
		d := randomDot(rng)
		span, add, had := Span{d.Chain, d.Seq, min(d.Seq+rng.Uint32N(6)-1, MaxSeq)}, rng.IntN(2) == 0, false
		for e := d; e.Seq <= span.To; e.Seq++ {
			if had, n[e] = had || n[e], true; !add {
				delete(n, e)
			}
		}
		if add {
			s.AddSpan(span)
		} else if s.RemoveSpan(span) != had {
			t.Fatalf("removing %v did not report %v", span, had)
		}
		tip, dots := uint32(0), slices.SortedFunc(maps.Keys(n), Dot.Compare)
		for n[Dot{d.Chain, tip + 1}] {
			tip++
		}
		if e := randomDot(rng); !slices.Equal(s, n.set()) || s.Has(e) != n[e] || s.Tip(d.Chain) != tip || !slices.Equal(s.Take(5), dots[:min(5, len(dots))]) {
			t.Fatalf("after %v the set is %v, want %v", span, s, n.set())
		}
	}
}

func FuzzReadSet(f *testing.F) {
	f.Add(AppendSet(nil, SetOfSpans(Span{ChainID{1}, 1, 2}, Span{ChainID{1}, 4, MaxSeq}, Span{ChainID{2}, 7, 7})))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := compact.NewReader(data)
		if s := ReadSet(r); r.Finish() == nil && (!bytes.Equal(AppendSet(nil, s), data) || !slices.Equal(s.Union(nil), s) || s.Has(Dot{})) {
			t.Errorf("accepted %v", s)
		}
	})
}

// BenchmarkScatteredSet changes and combines the versions of a million files, of which every
// other one has been edited.
func BenchmarkScatteredSet(b *testing.B) {
	var all, odd Set
	for c := range 1000 {
		chain := ChainID{byte(c >> 8), byte(c)}
		all.AddSpan(Span{chain, 1, 1000})
		for seq := uint32(1); seq < 1000; seq += 2 {
			odd.Add(Dot{chain, seq})
		}
	}
	b.Run("change", func(b *testing.B) {
		for b.Loop() {
			odd.Add(Dot{Seq: 2})
			odd.Remove(Dot{Seq: 2})
		}
	})
	b.Run("minus", func(b *testing.B) {
		for b.Loop() {
			all.Minus(odd)
		}
	})
}
