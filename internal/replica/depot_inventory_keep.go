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
	// refused says that the depot has refused a batch. roomThen is the room that could be had.
	refused  bool
	roomThen int64
	// earlier has, by their units, the replaced contents that the last inventory keeps. It is made on demand.
	earlier map[folder.DirID]inventory.Item

	reviewing // depot_inventory_passed.go
	passing   // depot_inventory_ahead.go
}

// A stockBatch is the content for one parcel. Its load is in no list of the session's.
type stockBatch struct {
	load
	items []inventory.Item
	kept  causal.Set
	// cost is what it counts against the budget, weight the sealed bytes of its chunks, and spare is as in the label.
	cost, weight, spare int64
	// ahead says that it passes the deposits.
	ahead bool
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
	w.Quota, w.unjudged, w.sorted = s.own.Quota, false, false
	w.Short = w.Short.Intersect(tree.Files)
	s.retryRefused(w)
	here := tree.Files.Intersect(r.book.Content.Union(r.committer.undurable())).Minus(r.unsendable())
	s.reopenUnits(w, here)
	pins := here.Intersect(r.pins.Versions()).Minus(w.Kept).Minus(w.pins)
	due := here.Minus(w.Judged).Union(pins).Minus(w.tried)
	w.pins.AddAll(pins)
	all := s.itemsOf(w, due)
	looked := dotsOfItems(all)
	items := r.policy(w).Choose(all, func(it inventory.Item) (inventory.Item, bool) { return s.keptInstead(w, it) })
	chosen := dotsOfItems(items)
	w.Judged.AddAll(due.Minus(chosen))
	w.Crowded = w.Crowded.Intersect(tree.Files).Minus(looked)
	for _, it := range all {
		if !chosen.Includes(it.Dots) {
			s.notePassed(w, it)
		}
	}
	items = append(items, s.chooseAgain(w, items, here)...)
	s.withdrawSpares(r.policy(w).Owed(s.own.Room))
	r.inventories.metered = r.inventories.metered.Minus(looked)
	items = slices.DeleteFunc(items, func(it inventory.Item) bool {
		waits := r.awaitsUnmetered(w, it)
		if waits {
			r.inventories.metered.AddAll(it.Dots)
		}
		return waits
	})
	if w.batch != nil && w.batch.large && len(items) > 0 {
		w.putBack()
	}
	for _, it := range items {
		w.tried.AddAll(it.Dots)
	}
	w.queue = append(items, w.queue...)
}

// putBack lets others go before the batch. The depot keeps what it has had of it.
func (k *keeping) putBack() { k.queue, k.batch = slices.Concat(k.batch.items, k.queue), nil }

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

func dotsOfItems(items []inventory.Item) (dots causal.Set) {
	for _, it := range items {
		dots.AddAll(it.Dots)
	}
	return dots
}

// itemsOf returns the files and the whole units that some contents are part of. It lets go of the lock meanwhile.
func (s *DepotSession) itemsOf(w *stockWork, dots causal.Set) (items []inventory.Item) {
	r, units := s.r, map[folder.DirID]bool{}
	for v := range r.each(dots) {
		top, inUnit := r.archive.tree.UnitOf(v)
		if inUnit && !units[top] {
			units[top] = true
			if it, whole := s.unitItem(w, top); !whole {
				s.passUnit(w, it, true)
			} else if len(it.Dots) > 0 {
				items = append(items, it)
			}
		} else if !inUnit && v.Content.Stored() {
			items = append(items, inventory.Item{})
			r.addToItem(&items[len(items)-1], v)
		}
	}
	return items
}

// unitItem returns what a series lacks of a unit, and whether all of that is here. It lets go of the lock meanwhile.
func (s *DepotSession) unitItem(w *stockWork, top folder.DirID) (it inventory.Item, whole bool) {
	r := s.r
	it.Unit, whole = true, true
	for _, v := range r.archive.tree.UnitFiles(top, func() { r.mu.Pace() }) {
		if !w.Kept.Has(v.Dot) {
			r.addToItem(&it, v)
			whole = whole && r.committer.has(v.Dot)
		}
	}
	return it, whole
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

// beginBatch lists the chunks of some of the queue's first items, apart from those of versions that the series keeps. It lets go of the lock meanwhile.
func (s *DepotSession) beginBatch(w *stockWork, among int) {
	r, policy := s.r, s.r.policy(w)
	n := policy.Batch(w.queue[:among])
	b := &stockBatch{load: load{lane: lane.Bulk, marks: *s.stockMarks(), drops: r.store.Chunks.Drops()}, items: w.queue[:n:n]}
	w.queue, w.ready = w.queue[n:], max(0, w.ready-n)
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
		b.weight = r.store.Chunks.Weigh(ids)
		return ids
	})
	if !w.naming && policy.IsSpare(b.weight, s.own.Room) {
		b.spare = b.weight
	}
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
		b.ahead = b.ahead && s.r.policy(w).IsSmall(bytes)
		if !s.own.Takes(bytes) && !s.makeRoom(s.own.Lacks(bytes), b) {
			s.dropBatch(w)
		}
	case len(b.unsent) > 0:
		s.mark(&b.load)
		s.queue(lane.Bulk, &parcel.Chunk{ID: pop(&b.unsent)})
	default:
		s.sealStock(w, b)
	}
	return true
}

func (r *Replica) currentContent() causal.Set {
	return r.archive.tree.Files.Union(r.archive.retained())
}

// reachableRoom counts what this device could withdraw. Another member may hold the same chunks, so it can be too much.
func (s *DepotSession) reachableRoom() int64 {
	return s.own.Room + s.r.inventories.own.Stale(s.r.currentContent())
}

// withdrawSpares lets about so many bytes of replaced content go. The depot's next listing says what that has freed.
func (s *DepotSession) withdrawSpares(bytes int64) {
	r := s.r
	if bytes <= 0 {
		return
	}
	for _, spare := range r.inventories.own.GiveWay(bytes, r.currentContent()) {
		s.queue(lane.Bulk, parcel.NewRelease(r.cfg.Sign, spare.ID, parcel.Discarded))
		r.index.touch()
	}
}

// makeRoom withdraws replaced content for a batch, if that can free so many bytes.
func (s *DepotSession) makeRoom(bytes int64, b *stockBatch) bool {
	if bytes <= 0 || s.r.inventories.own.Stale(s.r.currentContent()) < bytes {
		return false
	}
	s.withdrawSpares(bytes)
	b.retries = maxStockRetries - 1 // One more try brings the chunks that it shared with those.
	return true
}

// batchRefused tries a batch again if that may help. Only the depot knows how many of the chunks that it has count against the room. It lets go of the lock meanwhile.
func (s *DepotSession) batchRefused(w *stockWork, refusal *parcel.Refusal) {
	b := w.batch
	again := refusal != nil && refusal.Code == parcel.Missing && b.retries < maxStockRetries
	if !again && refusal != nil {
		again = s.makeRoom(s.own.Lacks(b.weight), b)
	}
	switch {
	case !again:
		s.dropBatch(w)
	case b.ahead:
		b.retries, b.unsent, b.weighing = b.retries+1, refusal.Chunks, len(refusal.Chunks) > 0
	default:
		b.retries, b.unasked = b.retries+1, b.chunks
	}
}

// dropBatch passes over a batch until the next session or more room. It lets go of the lock meanwhile.
func (s *DepotSession) dropBatch(w *stockWork) {
	b := w.batch
	w.batch, w.refused, w.roomThen = nil, true, s.reachableRoom()
	w.Short.AddAll(b.kept)
	if len(b.items) > manyItems && len(b.unsent) == 0 { // It had room for the bytes. So it has too many files, and the next batches would fare no better.
		for _, it := range w.queue {
			w.Short.AddAll(it.Dots)
		}
		w.queue, w.ready = nil, 0
	}
	s.r.index.touch()
	for _, it := range b.items {
		s.passUnit(w, it, false)
		if instead, ok := s.keptInstead(w, it); ok {
			w.queue = append(w.queue, instead)
		}
	}
}
