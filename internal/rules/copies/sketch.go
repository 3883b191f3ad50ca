package copies

import (
	"bytes"
	"compress/flate"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"io"
	"math"
	"slices"

	"lockbox/internal/base/compact"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
)

// Everything names every bucket.
var Everything = Ask{math.MaxUint32, math.MaxUint32, math.MaxUint32}

// A Sketch is a whole report in a bounded size, for a reader that cannot be asked what it has. Tips are
// random bytes, and nearly all are the reader's own too. So they are summed in an invertible Bloom
// lookup table, from which the reader takes its own, and finds those that differ.
type Sketch struct {
	// Sum is that of the News, and tells whether a later report says the same.
	Sum [sha256.Size]byte

	tipsSum [sha256.Size]byte
	cells   table
	// sets has the copies, the blocked and the firm, deflated, by chain in the order of the tips.
	sets []byte
}

const (
	tipSize, checkSize = 32, 8
	cellSize           = tipSize + checkSize
	// ways is how many cells a tip is in: one in each part of the table.
	ways = 3
	// maxSets bounds a sketch's sets, once they are inflated.
	maxSets = 8 << 20
)

// Sum returns what a Sketch of n has as its own.
func (n *News) Sum() [sha256.Size]byte { return sha256.Sum256(n.Append(nil)) }

// Sketch sums up News that is a whole report, in twice so many bytes at most. If the sets are too
// scattered for that, it claims fewer marks, and then fewer copies.
func (n *News) Sketch(size int) *Sketch {
	s := &Sketch{Sum: n.Sum(), tipsSum: sha256.Sum256(causal.AppendFrontier(nil, n.Tips)), cells: make(table, size-size%(ways*cellSize))}
	for _, t := range n.Tips {
		s.cells.toggle(cellOf(t))
	}
	content, blocked, firm := n.Gained, n.Blocked, n.Firm
	for s.sets = deflateSets(n.Tips, content, blocked, firm); len(s.sets) > size && len(content)+len(firm) > 0; s.sets = deflateSets(n.Tips, content, blocked, firm) {
		if len(firm) > 0 {
			firm = nil
		} else {
			content = content.Head(content.CountSpans() / 2)
		}
	}
	return s
}

// Resolve returns the News, unless its tips differ from the reader's own in more than about three for each four cells.
func (s *Sketch) Resolve(own causal.Frontier) (n News, ok bool) {
	cells, tips := slices.Clone(s.cells), map[causal.Tip]bool{}
	for _, t := range own {
		cells.toggle(cellOf(t))
		tips[t] = true
	}
	for _, t := range cells.peel() {
		tips[t] = !tips[t]
	}
	for t, in := range tips {
		if in {
			n.Tips = append(n.Tips, t)
		}
	}
	slices.SortFunc(n.Tips, func(a, b causal.Tip) int { return a.Compare(b.Dot) })
	encoded := causal.AppendFrontier(nil, n.Tips)
	frontier := compact.NewReader(encoded)
	if causal.ReadFrontier(frontier); !frontier.OK() || sha256.Sum256(encoded) != s.tipsSum {
		return News{}, false
	}
	sets, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(s.sets)), maxSets))
	r := compact.NewReader(sets)
	n.Cleared, n.Gained, n.Blocked, n.Firm = Everything, readRuns(r, n.Tips), readRuns(r, n.Tips), readRuns(r, n.Tips)
	if err != nil || r.Finish() != nil {
		return News{}, false
	}
	return n, true
}

// Append encodes s.
func (s *Sketch) Append(b []byte) []byte {
	return compact.AppendBytes(compact.AppendBytes(slices.Concat(b, s.Sum[:], s.tipsSum[:]), []byte(s.cells)), s.sets)
}

// ReadSketch decodes a Sketch, which aliases nothing.
func ReadSketch(r *compact.Reader) *Sketch {
	s := &Sketch{[sha256.Size]byte(r.Fixed(sha256.Size)), [sha256.Size]byte(r.Fixed(sha256.Size)), slices.Clone(r.Bytes()), slices.Clone(r.Bytes())}
	if len(s.cells) == 0 || len(s.cells)%(ways*cellSize) != 0 {
		r.Fail()
	}
	return s
}

// A table is a row of cells. Each is the XOR of some tips, padded, each with the start of its hash.
type table []byte

func cellOf(t causal.Tip) (tip [tipSize]byte) {
	copy(tip[:], causal.AppendTip(nil, t))
	return tip
}

// toggle adds or removes a tip, and returns its cells.
func (t table) toggle(tip [tipSize]byte) (at [ways]int) {
	sum, part := sha256.Sum256(tip[:]), len(t)/cellSize/ways
	entry := append(tip[:], sum[:checkSize]...)
	for i := range at {
		at[i] = i*part + int(binary.BigEndian.Uint32(sum[checkSize+4*i:])%uint32(part))
		cell := t[at[i]*cellSize:][:cellSize]
		subtle.XORBytes(cell, cell, entry)
	}
	return at
}

// peel takes out the tips that are alone in a cell, until none is.
func (t table) peel() (tips []causal.Tip) {
	count := len(t) / cellSize
	work := make([]int, count)
	for i := range work {
		work[i] = i
	}
	for ; len(work) > 0 && len(tips) < count; work = work[1:] {
		cell := t[work[0]*cellSize:][:cellSize]
		tip := [tipSize]byte(cell)
		if sum := sha256.Sum256(tip[:]); bytes.Equal(sum[:checkSize], cell[tipSize:]) {
			at := t.toggle(tip)
			tips, work = append(tips, causal.ReadTip(compact.NewReader(tip[:]))), append(work, at[:]...)
		}
	}
	return tips
}

func deflateSets(tips causal.Frontier, sets ...causal.Set) []byte {
	var out bytes.Buffer
	w := must.Get(flate.NewWriter(&out, flate.DefaultCompression))
	for _, set := range sets {
		must.Get(w.Write(appendRuns(nil, tips, set)))
	}
	must.Get(0, w.Close())
	return out.Bytes()
}

// appendRuns encodes a set as the lengths of the runs, in it and not in turn, that make up each chain.
// The last of a chain is written as zero and the others as one more, so most chains look alike.
func appendRuns(b []byte, tips causal.Frontier, set causal.Set) []byte {
	for i, t := range tips {
		done := uint32(0)
		for span := range tips[i : i+1].Dots().Intersect(set).Spans() {
			if span.From > 1 && done == 0 {
				b = append(b, 1)
			}
			if span.From > 1 {
				b = binary.AppendUvarint(b, uint64(span.From-done))
			}
			if done = span.To; done < t.Seq {
				b = binary.AppendUvarint(b, uint64(span.To-span.From+2))
			}
		}
		if done == 0 {
			b = append(b, 1)
		}
		b = append(b, 0)
	}
	return b
}

func readRuns(r *compact.Reader, tips causal.Frontier) (set causal.Set) {
	for _, t := range tips {
		for done, in, last := uint32(0), true, false; !last; in = !in {
			n, to := uint32(r.UpTo(uint64(t.Seq-done)+1)), t.Seq
			if last = n == 0; !last {
				to = done + n - 1
			}
			if in && to > done {
				set.AddSpan(causal.Span{Chain: t.Chain, From: done + 1, To: to})
			}
			done = to
		}
	}
	return set
}
