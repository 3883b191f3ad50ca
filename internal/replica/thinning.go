package replica

import "lockbox/internal/folder"

// A tally counts versions and the bytes of their content.
type tally struct {
	versions int
	size     int64
}

func (t *tally) add(more tally) { t.versions, t.size = t.versions+more.versions, t.size+more.size }

// noteHistory is called when e is replaced.
func (r *Replica) noteHistory(e *entry) { r.addPast(tally{1, e.Content.Size}) }

// noteCommit is called when versions have become durable.
func (r *Replica) noteCommit() {
	r.addPast(r.upkeep.spared)
	r.upkeep.spared = tally{}
}

func (r *Replica) addPast(more tally) {
	if r.upkeep.newPast.add(more); r.thinningDue() {
		r.cfg.Wake(Upkeep)
	}
}

// thinningDue keeps the cost of thinning in step with the saves.
func (r *Replica) thinningDue() bool {
	u, past := &r.upkeep, r.upkeep.newPast
	return past.versions > max(256, r.catalog.tree.Past()/4) || past.size > max(minWritten, u.kept/4) || (u.full || r.cfg.Retention.Age == folder.None) && past.versions > 0
}

// thinHistory forgets the replaced versions that have had their time.
func (r *Replica) thinHistory() {
	u, retention := &r.upkeep, r.cfg.Retention
	u.newPast, u.spared, u.thinnedFull = tally{}, tally{}, u.full
	if r.usable() != nil {
		return // a removed device erases nothing
	}
	if u.full {
		retention.Bytes = 1
	}
	now := r.cfg.Now()
	forgot := false
	for _, v := range r.catalog.tree.Expired(now.UnixNano(), retention, r.self) {
		switch e := r.catalog.of(v); {
		case e == nil || !e.whole:
		case e.thin && e.isThin() && e.next == nil:
			// A save that someone may be waiting on stays until a peer answers.
		case r.standsIn(e) || !u.full && r.refillNeeds(e):
			u.spared.add(tally{1, e.Content.Size})
		default:
			r.forget(e)
			forgot = true
		}
	}
	if r.dropLinks() || forgot {
		r.catalog.skipDropped()
		r.cfg.Wake(Rewrap)
	}
}

// standsIn reports whether none of e's successors is durable yet. Until one is,
// e is what peers are offered, and what a power cut would leave.
func (r *Replica) standsIn(e *entry) bool {
	for e.next != nil {
		if e = e.next; e.durable {
			return false
		}
	}
	return !r.catalog.replaced(e)
}

// refillNeeds reports whether a peer that is refilling lacks e's
// successor. It may have been offered e alone, and would end without the file.
func (r *Replica) refillNeeds(e *entry) bool {
	for f := range r.peers.flows() {
		if h := f.session.theirs; e.next != nil && h != nil && !h.Filled && e.next.holders&f.slot == 0 {
			return true
		}
	}
	return false
}

// forget drops the content and name of a replaced version.
func (r *Replica) forget(e *entry) {
	r.upkeep.garbage += e.Content.Size
	r.catalog.tree.Forget(&e.Version)
	e.whole = false
	if len(e.Replaces) == 0 {
		r.drop(e)
	} else {
		r.journal.shrink(e)
	}
}

// drop gives up the header too.
func (r *Replica) drop(e *entry) {
	delete(r.catalog.entries, e.key())
	r.catalog.dropped++
	r.journal.discard(e)
	if e.next != nil {
		e.holders = 0 // evictions no longer reach it, so a receipt must ask its successor
	}
}

// skipDropped points each entry past the successors that have been dropped, or
// one old version in history would keep all the later ones in memory.
func (c *catalog) skipDropped() {
	if c.dropped < len(c.entries) {
		return
	}
	c.dropped = 0
	for _, e := range c.entries {
		end := e.next
		for end != nil && end.next != nil && !c.holds(end) {
			end = end.next
		}
		for e.next != end {
			e.next, e = end, e.next
		}
	}
}
