package replica

import (
	"iter"
	"slices"

	"lockbox/internal/rules/cache"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// trim starts to drop what the cache has no room for. It surveys the cache only when an
// eighth of it has arrived since the last time, or the disk is short and something can
// go. It lets go of the lock meanwhile.
func (c *cacher) trim() {
	r, changes := c.r, c.changes
	c.barrenAt = -1
	spare := c.count()
	shortfall := c.shortfall()
	if c.stuck = !r.space.urged && !r.space.collecting; len(r.fence.leaving) > 0 {
		return
	}
	open, vouched := r.leases.open(), r.fence.vouchedFor(spare)
	free := vouched.Union(c.expendable).Minus(open)
	unsurveyed := c.counted.Intersect(r.archive.tree.Past).Minus(c.undoPoints)
	pressed := shortfall > 0 && len(c.excess.Intersect(free)) == 0 && (len(c.partial)+len(unsurveyed) > 0 || len(c.counted.Intersect(free)) > 0)
	if c.bytes > r.cfg.CacheSize || pressed {
		c.survey(spare, free, shortfall)
		open, vouched = r.leases.open(), r.fence.vouchedFor(spare)
	}
	going := c.excess.Minus(open)
	if old := c.pastNeed(going.Intersect(c.expendable).Minus(vouched)); len(old) > 0 {
		r.committer.disown(old)
		c.drop(old)
		c.stuck = false
	}
	if going = going.Intersect(vouched); len(going) > 0 {
		r.fence.raise(going)
		c.stuck = false
	}
	if held := open.Intersect(vouched); len(held.Intersect(c.excess)) > 0 || shortfall > 0 && len(held) > 0 {
		c.due.at = earliest(c.due.at, r.cfg.Now().Add(retryTime)) // They may be closed by then.
	}
	if shortfall > 0 && len(r.fence.leaving) == 0 && !r.space.urged {
		c.barrenAt = changes
	}
}

// count returns the spare content, and counts what is new of it. It lets go of the lock
// meanwhile.
func (c *cacher) count() (spare causal.Set) {
	r := c.r
	held := r.book.Content.Intersect(r.archive.bodies())
	spare = held.Minus(c.needed(held))
	c.excess = c.excess.Intersect(spare.Union(r.fence.leaving))
	c.expendable = c.expendable.Intersect(c.excess)
	fresh := spare.Minus(c.counted).Minus(c.excess)
	c.counted.AddAll(fresh)
	added := unlocked(r, func() (size int64) {
		for v := range r.archive.tree.Each(fresh) {
			size += v.Content.Size
		}
		return size
	})
	c.bytes += added
	return spare
}

// pastNeed returns those of some versions that are history here, and that no member
// would have to fall back to.
func (c *cacher) pastNeed(among causal.Set) causal.Set {
	return among.Intersect(c.r.archive.history()).Intersect(c.r.book.Content)
}

// drop lets go of content that the device no longer vouches for. It lets go of the lock
// meanwhile.
func (c *cacher) drop(dots causal.Set) {
	r := c.r
	if len(dots) == 0 {
		return
	}
	c.parked.AddAll(dots)
	c.counted.RemoveAll(dots)
	c.excess.RemoveAll(dots)
	for v := range r.each(dots) {
		addSize(&r.space.garbage, v.Content.Size)
	}
	r.snapshots.soon()
	r.space.collectSoon()
}

// shortfall returns how many bytes the disk lacks for what is needed, and for its
// margin. It leaves out what would not fit anyway. It lets go of the lock meanwhile.
func (c *cacher) shortfall() int64 {
	r := c.r
	if r.space.urged || r.space.collecting {
		c.soon()
		return 0
	}
	_, total := r.space.room()
	spare, lacking := r.space.spare(), int64(0)
	for v := range r.each(r.wants.unfit) {
		if size := v.Content.Size; lacking+size <= spare+c.bytes-c.ownRoom(total, 0) {
			lacking += size
		}
	}
	if lacking > 0 {
		lacking += lacking/8 + content.MaxChunk // for padding, and the store's own records
	}
	return lacking - spare
}

// survey counts the cache afresh, and decides what is in excess: what its size has no
// place for, and then enough of what is free to go to make up the disk's shortfall. It
// lets go of the lock meanwhile.
func (c *cacher) survey(spare, free causal.Set, shortfall int64) {
	r, tree := c.r, c.r.archive.tree
	recency, past := c.recency.Clone(), spare.Intersect(tree.Past)
	coming := c.counted.Intersect(r.wants.fetcher.Dots().Union(r.committer.undurable()))
	var items []*cache.Item
	for d, size := range c.partial {
		items = append(items, &cache.Item{First: d, Size: size, Age: recency.Age(d), Partial: true})
	}
	var kept, excess []*cache.Item
	var expendable causal.Set
	bytes := unlocked(r, func() (bytes int64) {
		if len(past) > 0 {
			expendable = past.Minus(folder.UndoPoints(tree.Keepsakes(), r.self))
		}
		for v := range tree.Each(coming) {
			bytes += v.Content.Size
		}
		items = append(items, itemsOf(tree.Each(spare), past, recency)...)
		cache.Sort(items)
		kept, excess = cache.Split(items, max(0, r.cfg.CacheSize-bytes))
		return bytes
	})
	if none, _ := r.book.Count(tree.Files); len(none) > 0 {
		for v := range r.each(expendable) {
			if a := &r.archive; len(a.standIns(a.absentEdits(v, a.unheld), v.Dot)) > 0 {
				expendable.Remove(v.Dot)
			}
		}
	}
	free = free.Union(expendable)
	canGo := func(it *cache.Item) bool { return free.Includes(it.Dots) }
	if shortfall > 0 {
		kept, excess = cache.Squeeze(kept, excess, shortfall, canGo)
	}
	c.bytes, c.excess = bytes, nil
	for _, it := range excess {
		if c.excess.AddAll(it.Dots); it.Partial {
			delete(c.partial, it.First)
			r.space.collectSoon()
			c.stuck = false
		}
	}
	for _, it := range slices.DeleteFunc(kept, func(it *cache.Item) bool { return it.Partial }) {
		c.bytes += it.Size
	}
	for _, size := range c.partial {
		c.bytes += size
	}
	c.counted, c.expendable = spare.Union(coming).Minus(c.excess), expendable.Intersect(c.excess)
	c.undoPoints = past.Minus(expendable)
}

// itemsOf groups versions by their content.
func itemsOf(versions iter.Seq[*folder.Version], past causal.Set, recency *cache.Recency) (items []*cache.Item) {
	byContent := map[content.ChunkID]*cache.Item{}
	for v := range versions {
		if !v.Content.Stored() {
			continue
		}
		it, age := byContent[v.Content.ID], recency.Age(v.Dot)
		if it == nil {
			it = &cache.Item{First: v.Dot, Size: v.Content.Size, Age: age, MTime: v.MTime, History: true}
			byContent[v.Content.ID], items = it, append(items, it)
		}
		it.Dots.Add(v.Dot)
		it.Age, it.History = min(it.Age, age), it.History && past.Has(v.Dot)
	}
	return items
}
