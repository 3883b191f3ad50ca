package fetch

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
)

// A Part is some of a version's chunks, which one source has.
type Part struct {
	Chunks []content.ChunkID
	// Bytes is about their size together.
	Bytes int64
	From  *Source
	// Ended is called once, however the fetch ends. It is told whether all the chunks are here, and whether From has lacked one.
	Ended func(here, lacked bool)
}

// StartPart gets a part in place of the whole of a version, which must not be being fetched. That never calls the version whole.
func (x *Fetcher) StartPart(d causal.Dot, ref content.Ref, rank Rank, p *Part) {
	t := &fetch{dot: d, rank: rank, barred: x.Barred, offered: p.From, part: p}
	x.add(t, ref)
	x.advance(t)
}

// steps takes each chunk for a leaf, so that no list among them is opened.
func (p *Part) steps() []step {
	steps := make([]step, 0, len(p.Chunks))
	for _, id := range slices.Backward(p.Chunks) {
		steps = append(steps, step{ref: content.Ref{ID: id, Size: max(1, p.Bytes/int64(len(p.Chunks)))}})
	}
	return steps
}
