package replica

// A program can write faster than a cache drops, which takes a round trip, the peers'
// reading and a collection. So a writer that reaches the disk's margin waits while room
// is being made. If none can be, it goes on until the disk is full.

// awaitRoomToWrite is called without the lock. Only a lease that may wait for peers
// waits here.
func (l *Lease) awaitRoomToWrite() {
	if c := &l.r.cache; c.on() && l.ctx.Done() != nil {
		// A writer that is interrupted, as by an unmount, still has its bytes to store.
		_ = l.r.clock.Await(l.ctx, func() (bool, error) { return !c.holdsWriters(), nil })
	}
}

// holdsWriters reports whether writers should wait, and if so sees that something wakes them.
func (c *cacher) holdsWriters() bool {
	r := c.r
	switch {
	case r.space.Disk().Readable() >= 0 || r.health.usable() != nil || r.cfg.Salvage:
		return false
	case r.collector.Busy() || len(r.fence.Leaving()) > 0:
		return true
	case c.barrenAt != c.changes:
		r.alarms[Cache].Soon()
		return true
	}
	retrying := !c.stuck && r.fence.Refusals() == 1 // A second refusal may be one of many.
	return retrying || r.wants.reconnecting() || c.handingOver()
}

// handingOver reports whether current files are here only until two peers, which are
// in reach and take everything, have fetched them.
func (c *cacher) handingOver() bool {
	r, takers := c.r, 0
	for f := range r.peers.flows() {
		h := f.session.theirs
		takers += btoi(h != nil && !h.Full && !h.Caches)
	}
	held := r.book.Content.Intersect(r.archive.bodies()).Minus(r.archive.tree.Past).Minus(r.pins.Versions())
	return takers >= 2 && len(c.scarce(held)) > 0
}
