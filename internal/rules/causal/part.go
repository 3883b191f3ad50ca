package causal

import (
	"encoding/binary"
	"math/bits"
)

// Part is the dots that a Set has of one chain. It never changes, and parts with the
// same dots are equal. Any operation on one takes at most a word for each 64 dots.
type Part struct {
	Chain ChainID
	// from and to are its lowest and highest numbers.
	from, to uint16
	// bits is empty if it has every number between those. Otherwise it has a bit for each
	// number, from the word that holds from to the word that holds to.
	bits string
}

const (
	wordBits  = 64
	wordBytes = wordBits / 8
)

// solid returns the part with all the dots of a span, which is not empty.
func solid(s Span) Part { return Part{Chain: s.Chain, from: uint16(s.From), to: uint16(s.To)} }

// First returns the part's lowest dot.
func (p Part) First() Dot { return Dot{p.Chain, uint32(p.from)} }

// Last returns the part's highest dot.
func (p Part) Last() Dot { return Dot{p.Chain, uint32(p.to)} }

func (p *Part) words() (first, last int) { return int(p.from / wordBits), int(p.to / wordBits) }

// word returns the bits of the numbers from 64i to 64i+63.
func (p *Part) word(i int) uint64 {
	first, last := p.words()
	if i < first || i > last {
		return 0
	} else if p.bits != "" {
		return binary.LittleEndian.Uint64([]byte(p.bits[(i-first)*wordBytes:][:wordBytes]))
	}
	w := ^uint64(0)
	if i == first {
		w &= w << (p.from % wordBits)
	}
	if i == last {
		w &= ^uint64(0) >> (wordBits - 1 - p.to%wordBits)
	}
	return w
}

func (p *Part) has(seq uint32) bool {
	return uint32(p.from) <= seq && seq <= uint32(p.to) && (p.bits == "" || p.word(int(seq/wordBits))>>(seq%wordBits)&1 == 1)
}

func (p *Part) count() (n int) {
	if p.bits == "" {
		return int(p.to-p.from) + 1
	}
	for i, last := p.words(); i <= last; i++ {
		n += bits.OnesCount64(p.word(i))
	}
	return n
}

func (p *Part) countSpans() (n int) {
	if p.bits == "" {
		return 1
	}
	var below uint64
	for i, last := p.words(); i <= last; i++ {
		w := p.word(i)
		n, below = n+bits.OnesCount64(w&^(w<<1|below)), w>>(wordBits-1)
	}
	return n
}

// next returns the lowest number from seq on that p has, or with flip all ones lacks.
// There must be one.
func (p *Part) next(seq uint32, flip uint64) uint32 {
	for w := (p.word(int(seq/wordBits)) ^ flip) >> (seq % wordBits); ; w = p.word(int(seq/wordBits)) ^ flip {
		if w != 0 {
			return seq + uint32(bits.TrailingZeros64(w))
		}
		seq += wordBits - seq%wordBits
	}
}

// spans yields p's spans in order, and reports whether it came to the end.
func (p *Part) spans(yield func(Span) bool) bool {
	if p.bits == "" {
		return yield(Span{p.Chain, uint32(p.from), uint32(p.to)})
	}
	for end := uint32(p.from); end <= uint32(p.to); {
		from := p.next(end, 0)
		if end = p.next(from, ^uint64(0)); !yield(Span{p.Chain, from, end - 1}) {
			return false
		}
	}
	return true
}

// A bitmap has a bit for each number of a chain.
type bitmap [MaxSeq/wordBits + 1]uint64

func (m *bitmap) add(p *Part) {
	for i, last := p.words(); i <= last; i++ {
		m[i] |= p.word(i)
	}
}

// part returns the dots of m, all of which lie in the words from first to last, and
// whether there are any.
func (m *bitmap) part(c ChainID, first, last int) (Part, bool) {
	for first <= last && m[first] == 0 {
		first++
	}
	for first <= last && m[last] == 0 {
		last--
	}
	if first > last {
		return Part{}, false
	}
	p := Part{Chain: c, from: uint16(first*wordBits + bits.TrailingZeros64(m[first])), to: uint16(last*wordBits + bits.Len64(m[last]) - 1)}
	var buf [len(m) * wordBytes]byte
	b, n := buf[:0], 0
	for _, w := range m[first : last+1] {
		b, n = binary.LittleEndian.AppendUint64(b, w), n+bits.OnesCount64(w)
	}
	if n < p.count() {
		p.bits = string(b)
	}
	return p, true
}

// covers reports whether p has no gaps, and reaches as far as q both ways.
func (p *Part) covers(q *Part) bool { return p.bits == "" && p.from <= q.from && q.to <= p.to }

func (p *Part) union(q *Part) Part {
	switch {
	case p.covers(q) || *p == *q:
		return *p
	case q.covers(p):
		return *q
	case p.bits == "" && q.bits == "" && p.from <= q.to+1 && q.from <= p.to+1:
		return Part{Chain: p.Chain, from: min(p.from, q.from), to: max(p.to, q.to)}
	}
	var m bitmap
	m.add(p)
	m.add(q)
	both, _ := m.part(p.Chain, int(min(p.from, q.from)/wordBits), int(max(p.to, q.to)/wordBits))
	return both
}

// intersect and minus report whether anything is left.
func (p *Part) intersect(q *Part) (Part, bool) {
	switch {
	case p.to < q.from || q.to < p.from:
		return Part{}, false
	case q.covers(p) || *p == *q:
		return *p, true
	case p.covers(q):
		return *q, true
	}
	return p.masked(q, 0)
}

func (p *Part) minus(q *Part) (Part, bool) {
	switch solids := p.bits == "" && q.bits == ""; {
	case p.to < q.from || q.to < p.from:
		return *p, true
	case q.covers(p) || *p == *q:
		return Part{}, false
	case solids && q.from <= p.from:
		return Part{Chain: p.Chain, from: q.to + 1, to: p.to}, true
	case solids && q.to >= p.to:
		return Part{Chain: p.Chain, from: p.from, to: q.from - 1}, true
	}
	return p.masked(q, ^uint64(0))
}

// masked returns the dots of p that q has, or with flip all ones lacks.
func (p *Part) masked(q *Part, flip uint64) (Part, bool) {
	var m bitmap
	first, last := p.words()
	var dropped uint64
	for i := first; i <= last; i++ {
		w := p.word(i)
		m[i] = w & (q.word(i) ^ flip)
		dropped |= w ^ m[i]
	}
	if dropped == 0 {
		return *p, true
	}
	return m.part(p.Chain, first, last)
}
