package replica

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

const (
	// reviewDelay gathers changes for one look at the cache.
	reviewDelay = 200 * time.Millisecond
	// Use is remembered in generations, of which each spans an eighth of the cache.
	generations = 16
)

// cache decides what a device with a Config.CacheSize keeps. Content is needed if it
// is pinned, or fewer than two other members have it. The rest is spare: it is
// fetched while the cache is under three quarters full, and once the cache is over
// its size the least recently used is dropped, as fence.go describes.
type cache struct {
	r   *Replica
	due alarm
	// parked has the versions whose content is not here, and is not wanted.
	parked causal.Set
	// partial has about how many bytes readers have fetched of some of them.
	partial map[causal.Dot]int64

	// bytes is no less than the size of the spare content in counted and partial.
	counted causal.Set
	bytes   int64
	// used has the versions that have been opened or saved here, the latest first,
	// and usedBytes is the size of the first generation.
	used      [generations]causal.Set
	usedBytes int64
	// stuck is set if the last look found nothing that should and could go.
	stuck bool
	// changes counts the calls of soon. barrenAt is its value at the start of the last
	// look, if that found the disk short of room and began no drop.
	changes, barrenAt int
}

func (c *cache) on() bool { return c.r.cfg.CacheSize > 0 }

// soon is called whenever what is needed, or what is here, may have changed.
func (c *cache) soon() {
	if c.changes++; c.on() || len(c.r.pins.unsorted) > 0 {
		c.due.within(c.r, Cache, reviewDelay)
	}
}

// begin is called once the archive is loaded, before anything is queued.
func (c *cache) begin() {
	r := c.r
	c.parked = c.parked.Intersect(r.archive.bodies()).Minus(r.book.Content)
	if !c.on() {
		c.parked, c.used = nil, [generations]causal.Set{}
		return
	} else if r.store.Chunks.Inventory().Size() < r.cfg.CacheSize/2 {
		c.parked = nil // It may have been given more room.
	}
	// Content that the last run dropped just before it died looks damaged. It counts
	// as such only if two other members do not have it.
	r.wants.damaged = c.scarce(r.wants.damaged)
	c.soon()
}

// scarce returns those of some versions that fewer than two other members have.
func (c *cache) scarce(among causal.Set) causal.Set {
	none, one := among, causal.Set(nil)
	for _, p := range c.r.book.Peers {
		none, one = none.Minus(p.Content), one.Minus(p.Content).Union(none.Intersect(p.Content))
	}
	return none.Union(one)
}

func (c *cache) needed(among causal.Set) causal.Set {
	return c.scarce(among).Union(among.Intersect(c.r.pins.versions))
}

// unsure reports whether a member may be about to report for the first time in this
// run. Until it has, all that it holds may look needed.
func (c *cache) unsure() bool {
	r, until, reported := c.r, c.r.catchUp.startedAt.Add(callTime), 0
	for f := range r.peers.flows() {
		reported += btoi(f.reported())
	}
	if !c.on() || reported == len(r.book.Peers) || !r.cfg.Now().Before(until) {
		return false
	}
	c.due.within(r, Cache, until.Sub(r.cfg.Now()))
	return true
}

// excuses reports whether the cache has chosen not to hold a version's content.
func (c *cache) excuses(d causal.Dot) bool { return c.parked.Has(d) || c.r.fence.leaving.Has(d) }

// use is called when a version is opened or saved here.
func (c *cache) use(d causal.Dot, size int64) {
	if !c.on() || c.used[0].Has(d) {
		return
	}
	if c.usedBytes >= c.r.cfg.CacheSize/8 {
		copy(c.used[1:], c.used[:])
		c.used[0], c.usedBytes = nil, 0
	}
	c.used[0].Add(d)
	c.usedBytes += size
	c.r.snapshots.touch()
}

// noteRead is called when a reader asks a peer for a chunk of a version.
func (c *cache) noteRead(d causal.Dot, size int64) {
	if !c.parked.Has(d) {
		return
	} else if c.partial == nil {
		c.partial = map[causal.Dot]int64{}
	}
	more := min(content.MaxChunk, size-c.partial[d])
	c.partial[d] += more
	if c.bytes += more; c.bytes > c.r.cfg.CacheSize {
		c.due.within(c.r, Cache, 0)
	}
}

// shed gives up the parts of files that readers have fetched.
func (c *cache) shed() {
	for _, size := range c.partial {
		c.bytes -= size
	}
	c.partial = nil
}

// forget is called when a version is whole here, or has expired.
func (c *cache) forget(d causal.Dot) {
	c.parked.Remove(d)
	c.bytes -= c.partial[d]
	delete(c.partial, d)
	c.r.fence.leaving.Remove(d)
}

// unkept returns the versions whose chunks need not stay.
func (c *cache) unkept() causal.Set {
	var read causal.Set
	for d := range c.partial {
		read.Add(d)
	}
	return c.parked.Minus(read)
}

// admits reports whether v may be fetched, and parks it if not.
func (c *cache) admits(v *folder.Version) bool {
	if !c.on() || c.counted.Has(v.Dot) || c.r.wants.damaged.Has(v.Dot) || c.r.Has(v) {
		return true
	}
	if c.r.archive.live(v.Dot) {
		if len(c.scarce(causal.SetOf(v.Dot))) > 0 || c.r.pins.covers(v) {
			return true
		} else if size := v.Content.Size; c.bytes+size <= c.r.cfg.CacheSize/4*3 && c.r.space.fits(size+c.r.cfg.CacheSize/4) {
			c.counted.Add(v.Dot)
			c.bytes += size
			return true
		}
	}
	c.parked.Add(v.Dot)
	c.r.snapshots.touch()
	return false
}

// makingRoom reports whether what does not fit now may fit soon.
func (c *cache) makingRoom() bool {
	return c.on() && (!c.stuck || len(c.r.fence.leaving) > 0 || c.r.space.urged || c.r.space.collecting)
}

// work is the Cache job.
func (c *cache) work() time.Time {
	r := c.r
	r.mu.Lock()
	defer r.mu.Unlock()
	if c.due.rung(r.cfg.Now()) && r.health.usable() == nil && !r.cfg.Salvage {
		r.pins.sort()
		r.wants.poke()
		r.fence.answer()
		if c.on() {
			c.rewant()
			r.fence.settle()
			c.trim()
		}
		r.clock.signal(Progress)
	}
	return c.due.at
}

// rewant queues what has become needed, and gives up on what no longer is.
func (c *cache) rewant() {
	r, w, tree := c.r, &c.r.wants, c.r.archive.tree
	if needed := c.needed(c.parked.Minus(tree.Past)); len(needed) > 0 {
		for d := range needed.All() {
			c.forget(d)
		}
		w.requeue(needed)
	}
	going := w.fetcher.Dots().Union(w.unfit).Minus(c.counted).Minus(w.damaged)
	idle := going.Minus(c.needed(going.Minus(tree.Past))).Union(w.history.Minus(w.unchecked).Minus(w.damaged))
	short := r.space.short()
	for v := range tree.Each(idle) {
		if !w.fetcher.Finishing(v.Dot) && !c.admits(v) {
			if w.unqueue(v.Dot); w.fetcher.Stop(v.Dot) {
				r.space.collectSoon()
			}
		}
	}
	if short && !r.space.short() {
		r.peers.sayHello()
	}
}

// A tenant is some spare content, with the versions that have it.
type tenant struct {
	dots causal.Set
	size int64
	// age is the generation of its last use. It is higher for what has had none, and
	// highest for history.
	age   int
	mtime int64
}

// trim starts to drop what the cache has no room for. It lets go of the lock meanwhile.
func (c *cache) trim() {
	r, tree, changes := c.r, c.r.archive.tree, c.changes
	c.barrenAt = -1
	held := r.book.Content.Intersect(r.archive.bodies())
	spare := held.Minus(c.needed(held))
	fresh := spare.Minus(c.counted)
	c.counted.AddAll(fresh)
	added := unlocked(r, func() (size int64) {
		for v := range tree.Each(fresh) {
			size += v.Content.Size
		}
		return size
	})
	c.bytes += added
	shortfall := c.shortfall()
	if c.stuck = !r.space.urged && !r.space.collecting; c.bytes <= r.cfg.CacheSize && shortfall <= 0 || len(r.fence.leaving) > 0 {
		return
	}
	tenants := c.survey(spare)
	excess := shortfall
	if c.bytes > r.cfg.CacheSize {
		excess = max(excess, c.bytes-r.cfg.CacheSize/8*7)
	}
	var victims causal.Set
	vouched, open := r.fence.vouchedFor(spare), r.leases.open()
	for _, t := range tenants {
		if first := t.dots[0].First(); excess <= 0 {
			break
		} else if c.partial[first] > 0 {
			c.bytes -= c.partial[first]
			delete(c.partial, first)
			r.space.collectSoon()
		} else if vouched.Includes(t.dots) && len(t.dots.Intersect(open)) == 0 {
			victims.AddAll(t.dots)
		} else {
			continue
		}
		excess, c.stuck = excess-t.size, false
	}
	if r.fence.raise(victims); excess > 0 && len(open.Intersect(vouched)) > 0 {
		c.due.at = earliest(c.due.at, r.cfg.Now().Add(retryTime)) // They may be closed by then.
	}
	if shortfall > 0 && len(r.fence.leaving) == 0 && !r.space.urged {
		c.barrenAt = changes
	}
}

// shortfall returns how many bytes the disk lacks for what is needed, and for its
// margin. It leaves out what would not fit anyway.
func (c *cache) shortfall() int64 {
	r := c.r
	if r.space.urged || r.space.collecting {
		c.soon()
		return 0
	}
	spare, lacking := r.space.spare(), int64(0)
	for v := range r.archive.tree.Each(r.wants.unfit) {
		if size := v.Content.Size; lacking+size <= spare+c.bytes {
			lacking += size
		}
	}
	if lacking > 0 {
		lacking += lacking/8 + content.MaxChunk // for padding, and the store's own records
	}
	return lacking - spare
}

// survey counts the cache afresh, and returns its tenants, the first to go first.
// It lets go of the lock meanwhile.
func (c *cache) survey(spare causal.Set) (tenants []*tenant) {
	r, tree := c.r, c.r.archive.tree
	var used [generations]causal.Set
	for i := range used {
		used[i] = slices.Clone(c.used[i])
	}
	ageOf := func(d causal.Dot) int {
		if i := slices.IndexFunc(used[:], func(s causal.Set) bool { return s.Has(d) }); i >= 0 {
			return i
		}
		return generations
	}
	past := spare.Intersect(tree.Past)
	coming := c.counted.Intersect(r.wants.fetcher.Dots().Union(r.committer.undurable()))
	c.counted = spare.Union(coming)
	c.bytes = unlocked(r, func() (bytes int64) {
		byContent := map[content.ChunkID]*tenant{}
		for v := range tree.Each(spare) {
			if !v.Content.Stored() {
				continue
			}
			t, age := byContent[v.Content.ID], ageOf(v.Dot)
			if past.Has(v.Dot) {
				age += generations + 1
			}
			if t == nil {
				t = &tenant{size: v.Content.Size, age: age, mtime: v.MTime}
				byContent[v.Content.ID], tenants, bytes = t, append(tenants, t), bytes+t.size
			}
			t.dots.Add(v.Dot)
			t.age = min(t.age, age)
		}
		for v := range tree.Each(coming) {
			bytes += v.Content.Size
		}
		return bytes
	})
	for d, size := range c.partial {
		t := &tenant{dots: causal.SetOf(d), size: size, age: ageOf(d)}
		if size > r.cfg.CacheSize/2 {
			t.age = 3 * generations // One long film must not push out all else.
		}
		tenants, c.bytes = append(tenants, t), c.bytes+size
	}
	slices.SortFunc(tenants, func(a, b *tenant) int {
		return cmp.Or(cmp.Compare(b.age, a.age), cmp.Compare(a.mtime, b.mtime), a.dots[0].First().Compare(b.dots[0].First()))
	})
	return tenants
}
