package replica

import (
	"slices"
	"time"

	"lockbox/internal/base/lock"
	"lockbox/internal/rules/cache"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/folder"
)

// reviewDelay gathers changes for one look at the cache.
const reviewDelay = 200 * time.Millisecond

// cacher decides what a device with a Config.CacheSize fetches. Content is needed if it
// is pinned, is being passed on, has just been recovered, or is current and fewer than two other members
// have it. The rest is spare: it is fetched while the cache is under three quarters full, and trim.go
// drops it once the cache is over its size.
type cacher struct {
	r *Replica
	// parked has the versions whose content is not here, and is not wanted.
	parked causal.Set
	// inherited has those that an earlier run parked, and that this one has yet to look for.
	inherited causal.Set
	ledger    cache.Ledger
	recency   cache.Recency
	// stuck is set if the last look found nothing that should and could go.
	stuck bool
	// changes counts the calls of soon. barrenAt is its value at the start of the last
	// look, if that found the disk short of room and began no drop.
	changes, barrenAt int
}

func (c *cacher) on() bool { return c.r.cfg.CacheSize > 0 }

// soon is called whenever what is needed, or what is here, may have changed.
func (c *cacher) soon() {
	if c.changes++; c.on() || c.r.pins.Sorting() {
		c.r.alarms[Cache].Within(reviewDelay)
	}
}

// begin is called once the archive is loaded, before anything is queued.
func (c *cacher) begin() {
	r := c.r
	c.parked = c.parked.Intersect(r.archive.bodies()).Minus(r.book.Content)
	if !c.on() {
		c.parked, c.recency = nil, cache.Recency{}
		return
	} else if r.store.Chunks.Inventory().Size() < r.cfg.CacheSize/2 {
		c.parked = nil // It may have been given more room.
	}
	// Content that the last run dropped just before it died looks damaged. It counts
	// as such only if it is current, and two other members do not have it.
	r.wants.damaged = c.scarce(r.wants.damaged.Minus(r.archive.tree.Past))
	// So does all that it ever dropped, once the index has been rebuilt, and who has it is
	// then unknown. What was synced is only absent, and is fetched again if it is needed.
	if !slices.ContainsFunc(r.book.Peers, func(p *copies.Report) bool { return len(p.Headers) > 0 }) && len(r.book.Peers) > 1 {
		r.wants.damaged = r.wants.damaged.Intersect(r.archive.firm.Pending())
	}
	c.inherited = slices.Clone(c.parked)
	c.soon()
}

// reclaim finds the content that an earlier run fetched after it had last saved its index. That
// run may have vouched for it, and so it can go only through the fence. It lets go of the lock meanwhile.
func (c *cacher) reclaim() error {
	r := c.r
	doubted, walker := c.inherited.Intersect(c.parked).Minus(r.archive.history()), r.stock.Walker(nil)
	if len(doubted) == 0 {
		return nil
	}
	absent := lock.Without(&r.mu, func() causal.Set { return walker.Broken(r.archive.tree.Each(doubted)) })
	if walker.Err != nil {
		return walker.Err
	}
	for v := range r.each(doubted.Minus(absent)) {
		if c.inherited.Has(v.Dot) {
			r.wants.consider(v, nil)
		}
	}
	c.inherited = nil
	return nil
}

// scarce returns those of some versions that fewer than two other members have, and will keep.
// So is what a member that is leaving has, and no other in reach: see unpassedNear.
func (c *cacher) scarce(among causal.Set) causal.Set {
	others := copies.Book{Peers: c.r.firstHand()}
	var handed causal.Set
	for f := range c.r.peers.flows() {
		if f.session.leaving() {
			others.Peers = slices.DeleteFunc(slices.Clone(others.Peers), func(p *copies.Report) bool { return p.ID == f.report.ID })
			handed = handed.Union(among.Intersect(f.report.Content))
		}
	}
	if len(handed) == 0 {
		return others.Thin(among)
	}
	for f := range c.r.peers.flows() {
		if !f.session.leaving() {
			handed = handed.Minus(f.report.Content.Minus(f.report.Blocked))
		}
	}
	return others.Thin(among).Union(handed)
}

func (c *cacher) needed(among causal.Set) causal.Set {
	return c.scarce(among.Minus(c.r.archive.history())).Union(among.Intersect(c.r.pins.Versions())).Union(among.Intersect(c.r.earlier.Dots())).
		Union(among.Intersect(c.r.peers.passing())).Union(among.Intersect(c.r.depot.relieving())).Union(c.r.recovered(among))
}

// unsure reports whether a member may be about to report for the first time in this
// run. Until it has, all that it holds may look needed.
func (c *cacher) unsure() bool {
	r, until, reported := c.r, c.r.catchUp.AllCalled(), 0
	for f := range r.peers.flows() {
		reported += btoi(f.reported())
	}
	if !c.on() || reported == len(r.book.Peers) || !r.cfg.Now().Before(until) {
		return false
	}
	r.alarms[Cache].Within(until.Sub(r.cfg.Now()))
	return true
}

// excuses reports whether the cache has chosen not to hold a version's content.
func (c *cacher) excuses(d causal.Dot) bool { return c.parked.Has(d) || c.r.fence.Leaving().Has(d) }

// opened is called when a version is opened for reading.
func (c *cacher) opened(v *folder.Version) {
	if r := c.r; c.on() && v != nil {
		c.recency.Opened(v.Dot, v.Content.Size, r.cfg.CacheSize, r.Has(v), r.cfg.Now())
		c.ledger.Reprieve(v.Dot)
		r.index.touch()
	}
}

// worked is called with a version that is saved here.
func (c *cacher) worked(v *folder.Version) {
	if c.on() && v.Content.Stored() {
		c.recency.Saved(v.Dot, v.Content.Size, c.r.cfg.CacheSize)
		c.r.index.touch()
	}
}

// continuesWork reports whether v has replaced a file that is being worked on here, and
// is small enough to take its place.
func (c *cacher) continuesWork(v *folder.Version) bool {
	return v.Content.Size <= c.r.cfg.CacheSize/2 &&
		slices.ContainsFunc(v.Replaces, func(ref causal.Ref) bool { return c.recency.Worked(ref.Dot) })
}

// noteRead is called when a reader asks a peer for a chunk of a version.
func (c *cacher) noteRead(d causal.Dot, size int64) {
	if !c.parked.Has(d) {
		return
	} else if c.ledger.Read(d, size, content.MaxChunk); c.ledger.Bytes() > c.r.cfg.CacheSize {
		c.r.alarms[Cache].Soon()
	}
}

// shed frees the chunks that readers have fetched and that are not meant to stay.
func (c *cacher) shed() {
	c.ledger.Shed()
	c.r.collector.Urge()
}

// forget is called when a version is whole here, or has expired.
func (c *cacher) forget(d causal.Dot) {
	c.parked.Remove(d)
	c.inherited.Remove(d)
	c.ledger.Forget(d)
	c.r.fence.Forget(d)
}

// unkept returns the versions whose chunks need not stay.
func (c *cacher) unkept() causal.Set { return c.parked.Minus(c.ledger.Partial()) }

// admits reports whether v may be fetched, and parks it if not.
func (c *cacher) admits(v *folder.Version) bool {
	if !c.on() || c.ledger.Counted().Has(v.Dot) || c.r.wants.damaged.Has(v.Dot) || c.r.depot.relieving().Has(v.Dot) || c.r.Has(v) {
		return true
	}
	if c.r.archive.live(v.Dot) {
		if len(c.scarce(causal.SetOf(v.Dot))) > 0 || c.r.pins.Covers(v) || c.r.peers.passing().Has(v.Dot) {
			return true
		}
		if work := c.continuesWork(v); c.ledger.Admit(v.Dot, v.Content.Size, work, c.r.cfg.CacheSize, c.r.space.Disk().Spare()) {
			if work {
				c.worked(v)
			}
			return true
		}
	} else if s := c.r.depot.session; s != nil && s.recovering.Has(v.Dot) &&
		c.ledger.Admit(v.Dot, v.Content.Size, false, c.r.cfg.CacheSize, c.r.space.Disk().Spare()) {
		return true // It may be all that is left of a lost device's work.
	}
	c.parked.Add(v.Dot)
	c.r.depot.stir()
	c.r.index.touch()
	return false
}

// makingRoom reports whether what does not fit now may fit soon.
func (c *cacher) makingRoom() bool {
	return c.on() && (!c.stuck || len(c.r.fence.Leaving()) > 0 || c.r.collector.Busy())
}

// undecided reports whether the Cache job may be about to have some of the versions fetched.
func (c *cacher) undecided(among causal.Set) bool {
	r := c.r
	if r.meter.on && r.pins.Any() && len(r.pins.MayCover(among.Minus(r.book.Content)).Minus(r.pins.Versions())) > 0 {
		return true // The pins have yet to sort it.
	} else if !c.on() {
		return false
	}
	parked := c.parked.Intersect(among).Minus(r.archive.tree.Past)
	return len(r.pins.MayCover(parked))+len(c.scarce(parked)) > 0 || len(r.unfitCurrent().Intersect(among)) > 0 && c.makingRoom()
}

// work is the Cache job.
func (c *cacher) work() time.Time {
	r := c.r
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.alarms[Cache].Rung(r.cfg.Now()) && r.health.usable() == nil && !r.cfg.Salvage {
		sorting := r.pins.Sorting()
		r.pins.Sort()
		if sorting && !r.book.Content.Includes(r.pins.Versions()) {
			r.depot.stir() // Its note asks for those first.
		}
		r.askForUpdates()
		r.wants.poke()
		c.answer()
		if c.on() {
			c.rewant()
			c.dropGranted()
		}
		if c.on() && (!r.meter.on || r.wants.short()) { // What it dropped might have to be paid for again.
			c.trim()
		}
		r.clock.Signal(Progress)
	}
	return r.alarms[Cache].At
}

// unpark has those of some versions that are parked considered again.
func (c *cacher) unpark(dots causal.Set) {
	if dots = dots.Intersect(c.parked); len(dots) > 0 {
		for d := range dots.All() {
			c.forget(d)
		}
		c.r.wants.requeue(dots)
	}
}

// rewant queues what has become needed, and gives up on what no longer is. It lets go of the
// lock meanwhile.
func (c *cacher) rewant() {
	r, w, tree := c.r, &c.r.wants, c.r.archive.tree
	c.unpark(c.needed(c.parked.Minus(tree.Past)))
	going := w.fetcher.Dots().Union(w.Unfit).Minus(c.ledger.Counted()).Minus(w.damaged)
	idle := going.Minus(c.needed(going)).Union(w.History.Minus(w.Unchecked).Minus(w.damaged))
	short := r.wants.short()
	for v := range r.each(idle) {
		if !w.fetcher.Finishing(v.Dot) && !c.admits(v) {
			if w.Unqueue(v.Dot); w.fetcher.Stop(v.Dot) {
				r.collector.GiveUp(r.cfg.Now())
			}
		}
	}
	if short && !r.wants.short() {
		r.peers.sayHello()
	}
}
