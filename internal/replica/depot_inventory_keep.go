package replica

import (
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/inventory"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/storage/chunks"
)

// This file gives an inventory the content that package inventory chooses. The depot is asked about each chunk,
// since another parcel or another member's inventory has most.

// maxStockRetries is how often a batch is tried again. Each ordinary parcel that goes meanwhile can take some of its chunks.
const maxStockRetries = 8

// manyItems is more than go in a parcel for which a depot reserves room in its memory.
const manyItems = 32

// keeping is a series' part in that.
type keeping struct {
	queue []inventory.Item
	batch *stockBatch
	// tried has the contents that this session has queued, and pins those that it has looked at for being pinned.
	tried, pins causal.Set
	// refused says that the depot has refused a batch. roomThen is the room that it had.
	refused  bool
	roomThen int64
	// earlier has, by their units, the replaced contents that the last inventory keeps. It is made on demand.
	earlier map[folder.DirID]inventory.Item
}

// A stockBatch is the content for one parcel. Its load is in no list of the session's.
type stockBatch struct {
	load
	items []inventory.Item
	kept  causal.Set
	// cost is what it counts against the budget, and spare is as in the label.
	cost, spare int64
	// retries counts the times that the depot has let go of chunks that it said it had.
	retries int
}

func (r *Replica) policy(w *stockWork) inventory.Policy {
	return inventory.Policy{Series: w.Series, Now: r.cfg.Now(), Alone: len(r.book.Peers) == 0}
}

// left returns the bytes of content that are yet to go.
func (k *keeping) left() (bytes int64) {
	for _, it := range k.queue {
		bytes += it.Size
	}
	if k.batch != nil {
		bytes += k.batch.size
	}
	return bytes
}

func (r *Replica) addToItem(it *inventory.Item, v *folder.Version) {
	it.Dots.Add(v.Dot)
	it.Size, it.Saved, it.Modified = it.Size+v.Content.Size, max(it.Saved, v.Time), max(it.Modified, v.MTime)
	it.Pinned = it.Pinned || r.pins.Versions().Has(v.Dot)
}

// judgeContent puts the new contents that are worth keeping at the head of the queue. It lets go of the lock meanwhile.
func (s *DepotSession) judgeContent(w *stockWork) {
	r, tree := s.r, s.r.archive.tree
	if s.own.Quota > w.Quota+w.Quota/4 {
		w.Judged = slices.Clone(w.Kept)
	}
	w.Quota, w.unjudged = s.own.Quota, false
	w.Short = w.Short.Intersect(tree.Files)
	if w.refused && s.own.Room > w.roomThen+w.Quota/16 {
		w.refused = false
		w.tried.RemoveAll(w.Short)
	}
	here := tree.Files.Intersect(r.book.Content.Union(r.committer.undurable())).Minus(r.unsendable())
	pins := here.Intersect(r.pins.Versions()).Minus(w.Kept).Minus(w.pins)
	due := here.Minus(w.Judged).Union(pins).Minus(w.tried)
	w.pins.AddAll(pins)
	var items []inventory.Item
	units := map[folder.DirID]bool{}
	for v := range r.each(due) {
		top, inUnit := tree.UnitOf(v)
		if inUnit && !units[top] {
			units[top] = true
			if it, whole := s.unitItem(w, top); whole {
				items = append(items, it)
			}
		} else if !inUnit && v.Content.Stored() {
			items = append(items, inventory.Item{})
			r.addToItem(&items[len(items)-1], v)
		}
	}
	var looked causal.Set
	for _, it := range items {
		looked.AddAll(it.Dots)
	}
	passed := slices.Clone(looked)
	items = r.policy(w).Choose(items, func(it inventory.Item) (inventory.Item, bool) { return s.keptInstead(w, it) })
	for _, it := range items {
		due.RemoveAll(it.Dots)
		passed.RemoveAll(it.Dots)
	}
	if r.policy(w).Alone { // Nothing else has them.
		w.Short.AddAll(passed)
	}
	w.Judged.AddAll(due)
	r.inventories.metered = r.inventories.metered.Minus(looked)
	items = slices.DeleteFunc(items, func(it inventory.Item) bool {
		waits := r.awaitsUnmetered(w, it)
		if waits {
			r.inventories.metered.AddAll(it.Dots)
		}
		return waits
	})
	if w.batch != nil && w.batch.large && len(items) > 0 { // The depot keeps what it has had of that.
		w.queue, w.batch = slices.Concat(w.batch.items, w.queue), nil
	}
	for _, it := range items {
		w.tried.AddAll(it.Dots)
	}
	w.queue = append(items, w.queue...)
}

// awaitsUnmetered reports whether an item waits for a look on another network. A new save of an only device has no other way out.
func (r *Replica) awaitsUnmetered(w *stockWork, it inventory.Item) bool {
	policy := r.policy(w)
	return r.meter.on && !r.inventories.own.HasKept(it.Dots) && (policy.IsBacklog(it) || !policy.Alone && !policy.IsSmall(it.Size))
}

// hasUnjudged reports whether some content from inventories has come since a series' files were last looked at.
func (r *Replica) hasUnjudged(w *stockWork) bool {
	here := r.record.Taken.Headers.Intersect(r.archive.tree.Files).Intersect(r.book.Content.Union(r.committer.undurable()))
	return len(here.Minus(r.unsendable()).Minus(w.Judged).Minus(w.Kept).Minus(w.tried)) > 0
}

// unitItem returns what a series lacks of a unit, and whether all of that is here. It lets go of the lock meanwhile.
func (s *DepotSession) unitItem(w *stockWork, top folder.DirID) (it inventory.Item, whole bool) {
	r := s.r
	it.Unit = true
	for _, v := range r.archive.tree.UnitFiles(top, func() { r.mu.Pace() }) {
		if w.Kept.Has(v.Dot) {
			continue
		} else if !r.committer.has(v.Dot) {
			return it, false
		}
		r.addToItem(&it, v)
	}
	return it, len(it.Dots) > 0
}

// keptInstead returns what the last inventory keeps of an item that a fresh one has no room for. It lets go of the lock meanwhile.
func (s *DepotSession) keptInstead(w *stockWork, it inventory.Item) (instead inventory.Item, ok bool) {
	r, tree := s.r, s.r.archive.tree
	r.mu.Pace()
	kept := r.inventories.own.Kept()
	if w.Complete || len(kept) == 0 || kept.Includes(it.Dots) {
		return instead, false
	}
	v := tree.Get(it.Dots.First())
	if v == nil {
		return instead, false
	}
	top, inUnit := tree.UnitOf(v)
	if !inUnit {
		if old := tree.LastWhole(v, func(old *folder.Version) bool { return kept.Has(old.Dot) && r.Has(old) }); old != nil {
			r.addToItem(&instead, old)
		}
		return instead, len(instead.Dots) > 0
	}
	if w.earlier == nil {
		w.earlier = map[folder.DirID]inventory.Item{}
		for old := range r.each(kept.Intersect(tree.Past).Intersect(r.book.Content)) {
			if top, inUnit := tree.UnitOf(old); inUnit {
				earlier := w.earlier[top]
				r.addToItem(&earlier, old)
				w.earlier[top] = earlier
			}
		}
	}
	instead = w.earlier[top]
	instead.Dots, instead.Unit = slices.Clone(instead.Dots), true
	for v := range r.each(it.Dots.Intersect(kept)) {
		r.addToItem(&instead, v)
	}
	return instead, len(instead.Dots) > 0
}

// beginBatch lists the chunks of the queue's first items, apart from those of versions that the series keeps. It lets go of the lock meanwhile.
func (s *DepotSession) beginBatch(w *stockWork) {
	r, policy := s.r, s.r.policy(w)
	n := policy.Batch(w.queue)
	b := &stockBatch{load: load{lane: lane.Bulk, marks: *s.stockMarks(), drops: r.store.Chunks.Drops()}, items: w.queue[:n:n]}
	w.queue = w.queue[n:]
	var picks []pick
	for _, it := range b.items {
		its := s.picksOf(w, it)
		if len(its) == 0 {
			continue
		}
		picks, b.size = append(picks, its...), b.size+it.Size
		b.kept.AddAll(it.Dots)
		if policy.IsBacklog(it) {
			b.cost += it.Size
		}
	}
	b.chunks = lock.Without(&r.mu, func() (ids []content.ChunkID) {
		for _, p := range picks {
			ids = p.list(&r.stock, chunks.All()).AppendIDs(ids)
		}
		return ids
	})
	b.unasked, b.large = b.chunks, !policy.IsSmall(b.size)
	if len(picks) > 0 && r.book.Content.Union(r.committer.undurable()).Includes(b.kept) && b.drops == r.store.Chunks.Drops() {
		w.batch = b
	}
}

// picksOf returns none unless all of an item is still here. It lets go of the lock meanwhile.
func (s *DepotSession) picksOf(w *stockWork, it inventory.Item) (picks []pick) {
	r := s.r
	for v := range r.each(it.Dots) {
		if !r.committer.has(v.Dot) {
			return nil
		}
		p := pick{Version: v}
		for _, ref := range v.Replaces[:min(len(v.Replaces), 4)] {
			if old := r.archive.tree.Named(ref); old != nil && v.Content.Size > maxResent && w.Kept.Has(old.Dot) && !w.IsSpare(old.Dot) && r.Has(old) {
				p.base = old
			}
		}
		picks = append(picks, p)
	}
	if len(picks) < it.Dots.Len() {
		return nil
	}
	return picks
}

// advanceBatch queues its next frames. It reports false if the batch has to wait.
func (s *DepotSession) advanceBatch(w *stockWork) bool {
	b := w.batch
	switch {
	case len(b.unasked) > 0 && len(s.asking) < maxAsking:
		s.ask(&b.load)
		b.weighing = true
	case len(b.unasked) > 0 || slices.Contains(s.asking, &b.load):
		return false
	case b.weighing:
		b.weighing, b.unsent = false, b.lacked()
		bytes := s.r.store.Chunks.Weigh(b.unsent)
		if b.spare == 0 && !w.naming && s.r.policy(w).IsSpare(bytes, s.own.Room) {
			b.spare = bytes
		}
		if !s.own.Takes(bytes) && !s.makeRoom(s.own.Lacks(bytes), b) {
			s.batchRefused(w, false)
		}
	case len(b.unsent) > 0:
		s.mark(&b.load)
		s.queue(lane.Bulk, &parcel.Chunk{ID: pop(&b.unsent)})
	default:
		s.sealStock(w, b)
	}
	return true
}

// makeRoom withdraws replaced content for a batch, and reports whether that frees so many bytes.
func (s *DepotSession) makeRoom(bytes int64, b *stockBatch) bool {
	r := s.r
	for _, series := range r.inventories.own {
		gone := series.GiveWay(bytes, r.archive.tree.Files.Union(r.archive.retained()))
		for _, spare := range gone {
			s.queue(lane.Bulk, parcel.NewRelease(r.cfg.Sign, spare.ID, parcel.Discarded))
			s.own.Room += spare.Room
		}
		if gone != nil {
			b.retries = max(b.retries, maxStockRetries-1) // One more try brings the chunks that it shared with those.
			r.index.touch()
			return true
		}
	}
	return false
}

// batchRefused passes over a batch until the next session or more room, unless it is worth another try. It lets go of the lock meanwhile.
func (s *DepotSession) batchRefused(w *stockWork, missing bool) {
	b := w.batch
	if missing && b.retries < maxStockRetries {
		b.retries, b.unasked = b.retries+1, b.chunks
		return
	}
	w.batch, w.refused, w.roomThen = nil, true, s.own.Room
	w.Short.AddAll(b.kept)
	if len(b.items) > manyItems && len(b.unsent) == 0 { // It had room for the bytes. So it has too many files, and the next batches would fare no better.
		for _, it := range w.queue {
			w.Short.AddAll(it.Dots)
		}
		w.queue = nil
	}
	s.r.index.touch()
	for _, it := range b.items {
		if instead, ok := s.keptInstead(w, it); ok {
			w.queue = append(w.queue, instead)
		}
	}
}
