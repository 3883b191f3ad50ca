package replica

import (
	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/sidecar"
	"lockbox/internal/storage/store"
)

// write replaces the file. The caller holds c.writing, and the lock, which it lets go of
// meanwhile.
func (c *checkpoints) write(list []*causal.Checkpoint, e sidecar.Exceptions) error {
	r := c.r
	if err := c.noteSkipped(list); err != nil {
		return err
	}
	if tree := r.archive.tree; tree.HasUnits() {
		e.Kept = tree.Kept.Union(r.archive.doomed())
	}
	err := lock.Without(&r.mu, func() error {
		// A replay drops what the file calls dead, so it must find what replaced that.
		if err := r.store.Commit(lane.Urgent); err != nil {
			return err
		}
		return sidecar.WriteCheckpoints(r.cfg.Disk, store.IndexDir(r.cfg.Tenure), list, e)
	})
	if err == nil {
		c.Exceptions = e
	}
	return err
}

// verify writes the file again, in case it is lost or damaged. It lets go of the lock meanwhile.
func (c *checkpoints) verify() error {
	r := c.r
	lock.Without(&r.mu, func() bool { c.writing.Lock(); return true })
	defer c.writing.Unlock()
	if len(c.ids) == 0 {
		return nil
	}
	// Writing it costs less than reading it from the medium, and comparing.
	err := c.write(r.archive.log.Checkpoints(), c.Exceptions)
	if r.health.diskError(err); store.IsFull(err) {
		return nil
	}
	return err
}

// closeDisputes forgets the exceptions once the disputed have been said again, and the doomed have gone.
// It lets go of the lock meanwhile.
func (c *checkpoints) closeDisputes() error {
	r := c.r
	over := func() bool {
		return len(c.Disputed)+len(c.Doomed) > 0 && len(c.Disputed.Intersect(r.archive.stranded))+len(r.archive.doomed()) == 0
	}
	if !over() {
		return nil
	}
	lock.Without(&r.mu, func() bool { c.writing.Lock(); return true })
	defer c.writing.Unlock()
	if !over() {
		return nil
	}
	err := lock.Without(&r.mu, func() error { return r.store.Commit(lane.Bulk) })
	if err == nil {
		err = c.write(r.archive.log.Checkpoints(), sidecar.Exceptions{})
	}
	r.health.diskError(err)
	return err
}
