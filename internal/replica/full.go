package replica

func (r *Replica) noteFull() {
	if r.store.Reserve.MarkShort(); !r.upkeep.full {
		r.upkeep.full = true
		r.sweepSoon()
		r.sayHello()
		r.cfg.Wake(Upkeep)
		r.signal(Membership)
	}
}

// isFull reports whether the disk has no room but what was reserved.
func (r *Replica) isFull() bool {
	if r.store.Reserve.Check() != nil {
		r.noteFull()
	}
	return r.upkeep.full
}

// rewritable is what an eviction has to write anew: the index and the log.
func (r *Replica) rewritable() int64 { return r.journal.size() + r.log.Size() }

// refillReserve sizes the reserve, and ends a spell of being full.
func (r *Replica) refillReserve() error {
	r.mu.Lock()
	size := r.rewritable()
	due := r.upkeep.full || size >= r.upkeep.reserved
	size += size/4 + 32<<10
	r.mu.Unlock()
	if !due {
		return nil
	}
	err := r.store.Reserve.Refill(size)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.upkeep.reserved = size; err == nil && r.upkeep.full && r.store.Reserve.Check() == nil {
		// Pushes were dropped meanwhile. New sessions find out which.
		r.upkeep.full, r.upkeep.thinnedFull = false, false
		r.resetSessions()
		r.cfg.Wake(Rewrap)
		r.cfg.Wake(CommitBulk) // for the marks that were refused
		r.signal(Membership)
	}
	return err
}
