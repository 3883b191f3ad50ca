package chunks

import (
	"lockbox/internal/base/lane"
	"lockbox/internal/rules/content"
)

// This file takes a content by ranges of its bytes. A leaf is never divided, and goes with the lists above it.

// Held returns the first ranges of a content whose chunks are all here, with the lists above them.
func (s *Stock) Held(ref content.Ref, most int) content.Ranges {
	h := holding{stock: s, most: most, generation: s.Chunks.Generation(), barren: map[content.Ref]bool{}, whole: map[content.Ref]lane.Lane{}}
	h.visit(ref, 0)
	return h.ranges
}

type holding struct {
	stock      *Stock
	most       int
	generation uint64
	ranges     content.Ranges
	// These spare the walk a list that a hostile tree repeats. One that is partly here uses up the ranges.
	barren map[content.Ref]bool
	whole  map[content.Ref]lane.Lane
	full   bool
}

// visit reports whether all under ref is here, and which commit makes that durable.
func (h *holding) visit(ref content.Ref, at int64) (commit lane.Lane, whole bool) {
	if h.full || h.barren[ref] {
		return commit, false
	} else if commit, whole = h.whole[ref]; !whole && ref.Level > 0 {
		commit, whole = h.stock.KnownWhole(ref)
	}
	if !whole && ref.Stored() && !ref.IsLeaf() {
		return h.descend(ref, at)
	} else if !whole {
		walker := Walker{stock: h.stock}
		whole = walker.Whole(ref)
		commit = walker.Commit
	}
	if n := len(h.ranges); whole && n > 0 && h.ranges[n-1].To == at {
		h.ranges[n-1].To += ref.Size
	} else if whole && n < h.most && ref.Size > 0 {
		h.ranges = append(h.ranges, content.Range{From: at, To: at + ref.Size})
	} else if whole {
		h.full = true
	}
	return commit, whole
}

func (h *holding) descend(list content.Ref, at int64) (commit lane.Lane, whole bool) {
	commit, whole = h.stock.Chunks.Has(list.ID)
	if !whole {
		return commit, false
	}
	entries, err := h.stock.open(list, content.Entries)
	whole, from := err == nil, at
	for _, entry := range entries {
		under, here := h.visit(entry, at)
		commit, whole, at = max(commit, under), whole && here, at+entry.Size
	}
	if n := len(h.ranges); whole {
		h.whole[list] = commit
		h.stock.NoteWhole(list, commit, h.generation)
	} else if n == 0 || h.ranges[n-1].To <= from {
		h.barren[list] = true
	}
	return commit, whole
}

// A Set has chunks.
type Set map[content.ChunkID]bool

// AddUnder adds to a set the chunks that some ranges of a content need, as far as its lists are here.
func (s *Stock) AddUnder(set Set, ref content.Ref, ranges content.Ranges) {
	for _, id := range s.Gather(ref, ranges, nil, All()).IDs {
		set[id] = true
	}
}

// A Gathering has what a range of a content needs, each list before the chunks under it.
type Gathering struct {
	content.Range
	IDs []content.ChunkID
	// Bytes is their sealed size, with their ids.
	Bytes int64
}

// Gather returns the chunks, apart from those to skip, of as much of the wanted ranges as a limit
// allows, from the start. It takes one leaf whatever the limit.
func (s *Stock) Gather(ref content.Ref, want content.Ranges, skip Set, limit Limit) Gathering {
	if len(want) == 0 {
		return Gathering{}
	}
	g := gatherer{stock: s, want: want, skip: skip, limit: limit, met: Set{}, done: map[content.Ref]bool{}}
	g.Range = content.Range{From: want[0].From, To: want[0].From}
	g.visit(ref, 0)
	g.IDs, g.Bytes = g.IDs[:g.kept], g.keptBytes
	return g.Gathering
}

type gatherer struct {
	Gathering
	stock     *Stock
	want      content.Ranges
	skip, met Set
	limit     Limit
	// done has the lists of which all has been gathered.
	done map[content.Ref]bool
	// kept and keptBytes count the chunks as far as the last leaf that has fitted.
	kept      int
	keptBytes int64
}

// visit reports whether to go on.
func (g *gatherer) visit(ref content.Ref, at int64) bool {
	span := content.Range{From: at, To: at + ref.Size}
	switch {
	case !g.want.Overlaps(span):
		return true
	case !ref.Stored() || g.done[ref]:
	case ref.IsLeaf():
		g.addLeaf(ref)
	default:
		g.add(ref.ID)
		entries, _ := g.stock.open(ref, content.Entries) // What cannot be read is left out.
		for _, entry := range entries {
			if !g.visit(entry, at) {
				return false
			}
			at += entry.Size
		}
		g.done[ref] = g.want.Includes(content.Ranges{span})
		return true
	}
	if g.kept > 0 && (len(g.IDs) > g.limit.Chunks || g.Bytes > g.limit.Bytes) {
		return false
	}
	g.To, g.kept, g.keptBytes = span.To, len(g.IDs), g.Bytes
	return true
}

func (g *gatherer) addLeaf(ref content.Ref) {
	if !g.add(ref.ID) || ref.Level == 0 {
		return
	}
	pieces, _ := g.stock.Children(ref)
	for _, piece := range pieces {
		g.addLeaf(piece)
	}
}

// add reports whether the chunk is new to the walk.
func (g *gatherer) add(id content.ChunkID) bool {
	if g.met[id] {
		return false
	}
	g.met[id] = true
	if !g.skip[id] {
		g.IDs, g.Bytes = append(g.IDs, id), g.Bytes+int64(len(id))+g.stock.Chunks.Weigh([]content.ChunkID{id})
	}
	return true
}
