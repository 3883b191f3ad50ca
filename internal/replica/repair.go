package replica

import (
	"slices"

	"lockbox/internal/content"
	"lockbox/internal/envelope"
	"lockbox/internal/store"
)

// noteDamage is called, with or without the lock, when a chunk has been dropped.
func (r *Replica) noteDamage() {
	r.upkeep.everDamaged.Store(true)
	r.upkeep.damaged.Store(true)
	r.cfg.Wake(Upkeep)
}

func (r *Replica) findDamage() error {
	if !r.upkeep.damaged.Swap(false) {
		return nil
	}
	return r.refetchDamaged()
}

// refetchDamaged stops vouching for the versions that have lost a chunk.
func (r *Replica) refetchDamaged() error {
	var entries, damaged []*entry
	var refs []content.Ref
	r.locked(func() {
		// A fetch may have walked past the chunk already, and may end during the search.
		for _, t := range slices.Clone(r.fetcher.fetches) {
			if !t.done && !t.hopeless {
				r.startFetch(t.entry, 0)
			}
		}
		for e := range r.journal.all() {
			if e.whole && e.Content.Stored() {
				entries, refs = append(entries, e), append(refs, e.Content)
			}
		}
	})
	w := r.newWalker(nil)
	for i, ref := range refs {
		if !w.whole(ref) {
			damaged = append(damaged, entries[i])
		}
	}
	if w.err != nil {
		return w.err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	damaged = slices.DeleteFunc(damaged, func(e *entry) bool { return !e.whole })
	for _, e := range damaged {
		e.whole, e.durable = false, false
		r.catalog.recount(e)
		r.startFetch(e, r.peers.flowing())
	}
	r.retract(damaged)
	return nil
}

// loseEnvelopes stops vouching for versions whose records are damaged. Their
// files stay readable from memory, and peers send the envelopes again.
func (r *Replica) loseEnvelopes(entries ...*entry) {
	for _, e := range entries {
		if s := r.journal.segment(e.loc.File); s != nil {
			s.dead = s.size
		}
		r.journal.discard(e)
		e.durable, e.holders = false, 0 // its holders will offer it again
		if !r.catalog.essential(e) && r.fetcher.byEntry[e] == nil {
			r.forget(e)
		} else {
			r.catalog.recount(e)
			r.disqualify(e)
		}
	}
	r.retract(entries)
}

// retract has every flow start anew, so that peers count copies again and offer
// what is now lacking.
func (r *Replica) retract(damaged []*entry) {
	for report := range r.upkeep.verifying {
		report.found = append(report.found, damaged...)
	}
	if len(damaged) > 0 {
		r.resetSessions()
		r.cfg.Wake(Rewrap)
		r.signal(Progress)
	}
}

// checkSegment checks every record's signature and wrap, and returns how many
// it checked.
func (r *Replica) checkSegment(s *segment) (int, error) {
	var entries []*entry
	var locs []store.Loc
	r.locked(func() {
		for e := range s.all() {
			entries, locs = append(entries, e), append(locs, e.loc)
		}
	})
	data, err := r.store.Index.ReadSegment(s.num, nil)
	if err != nil {
		return 0, err
	}
	// A restart would lose the file if its table were gone.
	table, _ := segmentTable(data)
	_, firstIntact := store.ParseRecord(data)
	var verifier envelope.Verifier
	var bad []int
	for i, loc := range locs {
		var found entry
		o, err := openEnvelope(r.cfg.Circle, store.RecordAt(data, loc.Off).Payload, s.opener, &found)
		if err != nil || found.ID != entries[i].ID || verifier.Verify(o.envelope, &found.Header) != nil {
			bad = append(bad, i)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var lost []*entry
	for _, i := range bad {
		if entries[i].loc == locs[i] {
			lost = append(lost, entries[i])
		}
	}
	if len(locs) > 0 && (table == nil || !firstIntact || len(lost) > 0) {
		if s.dead = s.size; s == r.journal.active {
			r.journal.finish()
		}
		r.cfg.Wake(Rewrap)
	}
	r.loseEnvelopes(lost...)
	return len(locs), nil
}

// scrub checks a few packs and a segment, so that damage is found while other
// copies still exist. At this pace 30 GB takes five days.
func (r *Replica) scrub() error {
	const packsAtOnce = 4
	r.mu.Lock()
	if r.upkeep.scrubbed == 0 {
		r.upkeep.scrubbed = int(r.author.run >> 40) // runs are short, so each starts somewhere new
	}
	r.upkeep.scrubbed++
	turn, segments := r.upkeep.scrubbed, slices.Clone(r.journal.segments)
	r.mu.Unlock()
	if len(segments) > 0 {
		if _, err := r.checkSegment(segments[turn%len(segments)]); err != nil {
			return err
		}
	}
	packs := r.store.Chunks.Packs()
	if len(packs) > packsAtOnce {
		start := turn * packsAtOnce % len(packs)
		packs = slices.Concat(packs[start:], packs[:start])[:packsAtOnce]
	}
	return r.store.Chunks.Check(packs, func(_, damaged int) bool {
		if damaged > 0 {
			r.noteDamage()
		}
		return true
	})
}
