package content

import (
	"cmp"
	"slices"
)

// A plan decides how much of a changed node is stored again. Its lengths are in
// the node's units, as a piece's are.
//
// Storing only what changed would leave ever more pieces, and storing the node
// whole now and then would make that edit as dear as hundreds of others. So
// every edit of a node that is in many pieces joins a few of them.
type plan struct {
	leastShared int // a node that shares no more is stored whole
	tidyAbove   int // the number of pieces that is left alone
	allowance   int // how much that is shared one edit may store again
}

var (
	leafPlan = plan{leastShared: 4 << 10, tidyAbove: 12, allowance: 2560}
	listPlan = plan{leastShared: 6, tidyAbove: 6, allowance: 12}
)

// maxInline is how many fresh entries a list's splice holds itself, which saves
// most edits a chunk on each level.
const maxInline = 4

// pieces returns the pieces of a node of that length, or nil if it is better
// stored whole. The shared ones may overlap, and be in any order.
//
// An edit that moves cuts has several nodes to pay for. It says thrifty, and
// leaves the joining to a later one if it can.
func (pl plan) pieces(length int, shared []piece, thrifty bool) []piece {
	if len(shared) == 0 {
		return nil
	}
	pieces := tile(length, shared)
	kept := length - freshLength(pieces)
	if kept <= pl.leastShared || kept < length/3 || len(pieces) > 2*maxPieces {
		return nil
	}
	runsOn := pieces[0].fresh() && pieces[0].n > 1 // from the node before, it may be
	if !thrifty && !runsOn && kept < length || len(pieces) > maxPieces*3/4 {
		pieces = pl.tidy(pieces)
	}
	if len(pieces) > maxPieces-maxInline {
		return nil
	}
	return pieces
}

// tile covers a node from end to end with shared pieces and fresh ones.
func tile(length int, shared []piece) (pieces []piece) {
	slices.SortStableFunc(shared, func(a, b piece) int { return cmp.Compare(a.at, b.at) })
	end := 0
	for _, p := range shared {
		if p.end() <= end {
			continue
		}
		if p.at > end {
			pieces = append(pieces, piece{at: end, n: p.at - end})
		}
		p, end = p.within(end, length), p.end()
		if i := len(pieces) - 1; i >= 0 && pieces[i].chunk == p.chunk && pieces[i].skip+pieces[i].n == p.skip {
			pieces[i].n += p.n
		} else {
			pieces = append(pieces, p)
		}
	}
	if end < length {
		pieces = append(pieces, piece{at: end, n: length - end})
	}
	return pieces
}

func freshLength(pieces []piece) (n int) {
	for _, p := range pieces {
		if p.fresh() {
			n += p.n
		}
	}
	return n
}

// tidy makes one fresh piece of the longest row of pieces that the allowance
// covers, and goes on with what is left of it.
func (pl plan) tidy(pieces []piece) []piece {
	for left := pl.allowance; len(pieces) > pl.tidyAbove; {
		var from, to, price int
		for i := range pieces {
			cost := 0
			for j := i; j < len(pieces); j++ {
				if !pieces[j].fresh() {
					cost += pieces[j].n
				}
				if cost > left {
					break
				}
				if j-i > to-from || j-i == to-from && cost < price {
					from, to, price = i, j, cost
				}
			}
		}
		if from == to {
			break
		}
		joined := piece{at: pieces[from].at, n: pieces[to].end() - pieces[from].at}
		pieces, left = slices.Replace(pieces, from, to+1, joined), left-price
	}
	return pieces
}
