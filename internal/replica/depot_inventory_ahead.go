package replica

import (
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/inventory"
	"lockbox/internal/rules/parcel"
)

// A rescued machine can open no deposit, and the deposits may go on for hours. So the cheap part of an inventory passes
// them: its names, the contents whose chunks the depot has already, and a little new content.

// passing is a series' part in that.
type passing struct {
	// Once the queue is sorted, its first ready items may pass.
	sorted bool
	ready  int
	// slow has the contents that have proved to need more bytes.
	slow causal.Set
}

// stockAhead is stockUp for a bulk lane that has deposits on their way.
func (s *DepotSession) stockAhead() bool {
	return s.own != nil && !s.stirred && slices.ContainsFunc(s.loads, func(x *load) bool { return x.lane == lane.Bulk }) && s.stockUp(true)
}

// advanceAhead is advanceStock for that part. It is called for each chunk of the deposits.
func (s *DepotSession) advanceAhead(w *stockWork) bool {
	switch b := w.batch; {
	case w.unjudged && (w.Complete || !w.naming):
		s.judgeContent(w)
	case w.naming:
		s.sealStock(w, nil)
	case b != nil && b.ahead:
		return s.advanceStock(w)
	case !w.sorted || b != nil && w.ready > 0:
		s.sortReady(w)
	case w.ready > 0:
		s.beginAhead(w)
	default:
		return false
	}
	s.r.clock.Signal(Progress)
	return true
}

// sortReady puts the items that may pass at the head of the queue. It takes the batch back too, which would keep them waiting.
func (s *DepotSession) sortReady(w *stockWork) {
	r, policy := s.r, s.r.policy(w)
	if b := w.batch; b != nil {
		if b.retries > 0 {
			w.slow.AddAll(b.kept)
		}
		w.putBack()
	}
	var deposited causal.Set
	for _, p := range r.book.Peers {
		deposited.AddAll(r.depot.listing.For(p.ID).Content)
	}
	var ready, rest []inventory.Item
	coming, little := s.due.Content.Minus(s.unfit.Content), parcel.SmallKept(w.Quota)
	for _, it := range w.queue {
		switch bytes := it.Size * int64(btoi(!deposited.Includes(it.Dots))); {
		case len(w.slow.Intersect(it.Dots)) > 0, bytes > little, bytes > 0 && (policy.IsBacklog(it) || len(coming.Intersect(it.Dots)) > 0):
			rest = append(rest, it)
		default:
			ready, little = append(ready, it), little-bytes
		}
	}
	w.queue, w.ready, w.sorted = append(ready, rest...), len(ready), true
}

// beginAhead begins a batch that asks nothing, since a depot takes a question for the end of the upload before it, and may then
// drop that one's chunks. A refusal names what the depot lacks. It lets go of the lock meanwhile.
func (s *DepotSession) beginAhead(w *stockWork) {
	s.beginBatch(w, w.ready)
	if b := w.batch; b != nil {
		b.ahead, b.unasked = true, nil
	}
}
