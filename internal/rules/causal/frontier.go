package causal

import (
	"bytes"
	"slices"
	"sort"

	"lockbox/internal/base/compact"
)

// Tip is the last header of a chain.
type Tip struct {
	Dot
	Tag Tag
	// Closed is set on a chain that has forked. Its headers are no longer passed on.
	Closed bool
}

// AppendTip encodes t.
func AppendTip(b []byte, t Tip) []byte {
	return compact.AppendFlags(append(AppendDot(b, t.Dot), t.Tag[:]...), t.Closed)
}

// ReadTip decodes a tip.
func ReadTip(r *compact.Reader) Tip {
	t := Tip{Dot: ReadDot(r), Tag: Tag(r.Fixed(len(Tag{})))}
	r.Flags(&t.Closed)
	return t
}

// Frontier has the tip of each chain, in order of their ids.
type Frontier []Tip

func (f Frontier) find(c ChainID) (int, bool) {
	i := sort.Search(len(f), func(i int) bool { return f[i].Chain.compare(&c) >= 0 })
	return i, i < len(f) && f[i].Chain == c
}

// Tip returns a chain's tip, whose Seq is 0 if the chain is not known.
func (f Frontier) Tip(c ChainID) Tip {
	if i, ok := f.find(c); ok {
		return f[i]
	}
	return Tip{Dot: Dot{Chain: c}}
}

// Next is Tip for chains that are asked about in order. It drops from f the tips
// before c, which are usually few.
func (f *Frontier) Next(c ChainID) Tip {
	if len(*f) > 1 && (*f)[1].Chain == c {
		*f = (*f)[1:]
		return (*f)[0]
	}
	i, _ := f.find(c)
	*f = (*f)[i:]
	return (*f)[:min(len(*f), 1)].Tip(c)
}

// Has reports whether d is at or before its chain's tip.
func (f Frontier) Has(d Dot) bool { return d.Seq <= f.Tip(d.Chain).Seq }

// Within returns those of some dots that f has. Its cost follows their chains.
func (f Frontier) Within(among Set) (dots Set) {
	var tips Frontier
	for _, part := range among {
		tips = append(tips, f.Tip(part.Chain))
	}
	return among.Intersect(tips.Dots())
}

// Put sets a chain's tip.
func (f *Frontier) Put(t Tip) {
	switch i, ok := f.find(t.Chain); {
	case t.Seq == 0 && !t.Closed:
		if ok {
			*f = slices.Delete(*f, i, i+1)
		}
	case ok:
		(*f)[i] = t
	default:
		*f = slices.Insert(*f, i, t)
	}
}

// PutAll is Put for tips that are in order, and are each on a dot or closed. It is
// linear in the two lists.
func (f *Frontier) PutAll(tips Frontier) {
	if len(tips) <= fewChains {
		for _, t := range tips {
			f.Put(t)
		}
		return
	}
	merged, rest := make(Frontier, 0, len(*f)), *f
	for _, t := range tips {
		i, found := rest.find(t.Chain)
		if merged, rest = append(append(merged, rest[:i]...), t), rest[i:]; found {
			rest = rest[1:]
		}
	}
	*f = append(merged, rest...)
}

// Beyond returns the dots of f's chains that come after their tips.
func (f Frontier) Beyond() (s Set) {
	for _, t := range f {
		if t.Seq < MaxSeq {
			s = append(s, solid(Span{t.Chain, t.Seq + 1, MaxSeq}))
		}
	}
	return s
}

// Dots returns all the dots that f has.
func (f Frontier) Dots() Set {
	s := make(Set, 0, len(f))
	for _, t := range f {
		if t.Seq > 0 {
			s = append(s, solid(Span{t.Chain, 1, t.Seq}))
		}
	}
	return s
}

// AppendFrontier encodes f.
func AppendFrontier(b []byte, f Frontier) []byte {
	return compact.AppendList(b, f, AppendTip)
}

// ReadFrontier decodes a frontier from untrusted input.
func ReadFrontier(r *compact.Reader) Frontier {
	f := compact.ReadList(r, ReadTip)
	for i := 1; i < len(f); i++ {
		if bytes.Compare(f[i-1].Chain[:], f[i].Chain[:]) >= 0 {
			r.Fail()
		}
	}
	return f
}
