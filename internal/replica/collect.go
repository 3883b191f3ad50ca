package replica

import (
	"errors"
	"io"
	"slices"

	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/store"
)

// collect frees the chunks that no version, reader or writer uses. It lets go of
// the lock meanwhile.
func (s *upkeeper) collect() error {
	r := s.r
	urged := r.collector.Begin()
	defer r.collector.End()
	r.mu.Unlock()
	r.store.Chunks.FinishPacks()
	r.mu.Lock()
	if err := r.cache.reclaim(); err != nil || s.blind() {
		return err
	}
	// A store that has lost headers may have the last copy of their content, and so frees none even if it is full.
	if c := &r.catchUp; r.attic.any() || r.health.usable() != nil || c.Refilling(r.holdings()) || (!c.Filled || c.Partial) && !r.space.KnownFull() {
		return nil // chunks may be here ahead of their versions
	}
	r.wants.writeOff()
	collection := r.store.Chunks.BeginCollection()
	defer collection.End()
	before, released := r.store.Chunks.Inventory().Size(), r.collector.Released
	defer func() { r.collector.Freed(before-r.store.Chunks.Inventory().Size(), released, r.cfg.Now()) }()
	freeing := released > 0 || urged && r.cache.on()
	r.collector.Released, r.collector.Claimed = 0, 0
	marker := r.stock.Walker(nil)
	var marked causal.Set
	// The second pass is for versions that have taken over content meanwhile, from
	// some that have then gone. Any later one takes it from these.
	for range 2 {
		bodies, passing := r.archive.bodies(), s.unkept()
		roots, pins := bodies.Minus(passing).Minus(marked), r.leases.Pinned(bodies, passing)
		marked = marked.Union(roots)
		err := lock.Without(&r.mu, func() error {
			marker.Broken(r.archive.tree.Each(roots))
			for _, ref := range pins {
				marker.Whole(ref)
			}
			return marker.Err
		})
		if err := errors.Join(err, r.health.check()); err != nil {
			return err
		}
	}
	if r.wants.chunkLost.Load() { // It may have been a list. The next try knows.
		r.collector.Urge()
		return nil
	} else if err := r.committer.secureMarks(); err != nil {
		return err
	}
	err := r.snapshots.sweep(collection)
	r.collector.Kept = r.store.Chunks.Inventory().Size()
	r.space.Collected(len(r.wants.Unfit) > 0 && !r.collector.Demanded() && !freeing, freeing && r.cache.on())
	r.index.soon()
	if errors.Is(err, store.ErrDamaged) {
		r.wants.noteDamage()
		return nil
	}
	return err
}

// blind reports whether a damaged file has lost a list, and so the rest of its chunks would pass
// for garbage. Only a full disk is collected then. It lets go of the lock meanwhile.
func (s *upkeeper) blind() bool {
	r := s.r
	damaged, walker := r.wants.damaged.Intersect(r.archive.tree.Files).Minus(r.catchUp.Refetching()), r.stock.Walker(nil)
	if len(damaged) == 0 || r.space.KnownFull() {
		return false
	}
	lock.Without(&r.mu, func() causal.Set { return walker.Broken(r.archive.tree.Each(damaged)) })
	return walker.Blind
}

// unkept returns the versions of which no part needs to stay. A pending save of this
// device's may have chunks that are nowhere else, though the rest of its file does not fit.
// What is left of a damaged copy may be all that can mend another.
func (s *upkeeper) unkept() causal.Set {
	r := s.r
	dots := r.wants.Unfit.Minus(r.wants.damaged).Union(r.cache.unkept()).Union(r.abandoned())
	return dots.Minus(r.archive.own(dots.Intersect(r.archive.firm.Pending())))
}

// scrub checks a few packs and a segment, so that damage is found while other
// copies still exist. At this pace 30 GB takes five days. It lets go of the lock
// meanwhile.
func (s *upkeeper) scrub() error {
	const packsAtOnce = 4
	r := s.r
	if s.scrubbed == 0 {
		var start [2]byte // Runs are short, so each starts somewhere new.
		if _, err := io.ReadFull(r.cfg.Rand, start[:]); err != nil {
			return err
		}
		s.scrubbed = int(start[0])<<8 | int(start[1])
	}
	s.scrubbed++
	r.rewrapper.scrub(s.scrubbed)
	packs := r.store.Chunks.Packs()
	if len(packs) > packsAtOnce {
		start := s.scrubbed * packsAtOnce % len(packs)
		packs = slices.Concat(packs[start:], packs[:start])[:packsAtOnce]
	}
	doubted := r.store.Chunks.Doubted()
	packs = append(slices.DeleteFunc(packs, func(pack uint32) bool { return slices.Contains(doubted, pack) }), doubted...)
	return lock.Without(&r.mu, func() error {
		defer r.store.Rest()
		return r.store.Chunks.Check(packs, func(_, damaged int) bool {
			if damaged+len(doubted) > 0 {
				r.wants.noteDamage()
			}
			return true
		})
	})
}
