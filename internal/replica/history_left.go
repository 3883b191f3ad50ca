package replica

import (
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/folder"
)

// A removed device may have left a rename, or a change to a unit, that needs this device's copy. So all that this
// device had then stays, until every keeper has answered and nothing is left to recover.

// noteRemovals is called whenever the log may have changed. What a kill forgets is found again, with more versions.
func (r *Replica) noteRemovals() {
	m, heads := &r.depot.memory, r.log.Heads()
	if slices.Equal(m.Heads, heads) {
		return
	}
	if len(r.log.RemovedSince(m.Heads)) > 0 {
		m.MayBeLeft, m.Exposed = true, r.archive.log.Frontier.Dots().Union(r.archive.bodies())
	}
	m.Heads = heads
	r.index.touch()
}

// MayLackLeftWork reports whether a removed device may have left work in a depot that has not been recovered.
func (r *Replica) MayLackLeftWork() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.noteRemovals()
	if s := r.depot.open(); s != nil {
		s.reviewLeft()
	}
	return r.depot.expected && !r.depot.none && r.depot.memory.MayBeLeft
}

// reviewLeft looks for the proof that removed devices have left nothing more.
func (s *DepotSession) reviewLeft() {
	r, d := s.r, &s.r.depot
	if !d.memory.MayBeLeft || s.pressing > 0 || !r.hasReadLabels() {
		return
	}
	if s.census == 0 || s.hasAnswered(s.census) && s.polled.Short && r.clock.Passed(s.censusAt.Add(maxShun)) {
		s.takeCensus()
	}
	if !s.hasAnswered(s.census) || s.polled.Short || r.hasLeftWork() {
		return
	}
	d.memory.MayBeLeft, d.memory.Exposed = false, nil
	r.index.touch()
	r.historian.reviewBases()
	if len(r.abandoned()) > 0 {
		r.collector.Urge()
		r.alarms[Upkeep].Soon()
	}
}

// abandoned returns the unfinished saves of removed devices of which no member is known to have all, and no depot has any more.
func (r *Replica) abandoned() causal.Set {
	a := &r.archive
	if !r.depot.expected || r.depot.memory.MayBeLeft {
		return nil
	}
	w := &r.wants
	unheld, _ := r.book.Count(a.tree.Waiting.Minus(a.firm.KnownSynced()).Minus(r.committer.undurable()))
	unfinished := unheld.Minus(w.damaged).Minus(w.Unchecked).Minus(w.fetcher.Dots()).Minus(r.depot.listing.Contents())
	return folder.WrittenBy(a.tree, unfinished, func(id circle.DeviceID) bool { return !r.log.Live(id) })
}

// hasReadLabels reports whether namedBases knows of all that is deposited.
func (r *Replica) hasReadLabels() bool {
	d := &r.depot
	awaited := func(it *deposit.Item) bool { return slices.Contains(it.Slips, r.self) && unread(it, r.self) }
	return d.collected() && !d.listing.Partial && !d.listing.Short && !slices.ContainsFunc(d.listing.Of(deposit.Unread), awaited)
}
