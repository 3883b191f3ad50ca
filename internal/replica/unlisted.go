package replica

import (
	"context"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// A new name may wait for another file's content, or for the rest of its unit. Whoever would be told that it is not
// there has that fetched, and waits, unless the save is still crossing the link on which it began.

// awaitUnlisted is awaitChanges for a name that is absent.
func (r *Replica) awaitUnlisted(ctx context.Context, dir folder.DirID, path string) error {
	absent := func() bool {
		_, err := r.archive.tree.At(dir).Lookup(path)
		return err != nil
	}
	return r.awaitNames(ctx, absent, func(w *folder.Unshown, among causal.Set) causal.Set {
		return w.Giving(r.archive.tree.At(dir), path).Intersect(among)
	})
}

// AwaitUnlistedUnder is awaitUnlisted for whoever copies a directory: it covers each name that is to come there.
func (r *Replica) AwaitUnlistedUnder(ctx context.Context, dir folder.DirID, path string) error {
	var changes causal.Set
	return r.awaitNames(ctx, func() bool { return true }, func(w *folder.Unshown, among causal.Set) causal.Set {
		if changes == nil {
			changes = w.EnteringUnder(r.archive.tree.At(dir), path).Intersect(among)
		}
		return changes
	})
}

// awaitEntries is awaitUnlisted for a listing, and only for what a start has found. It spends nothing on a metered link.
func (r *Replica) awaitEntries(ctx context.Context, dir folder.DirID, path string) error {
	var changes causal.Set
	return r.awaitNames(ctx, func() bool { return !r.meter.on }, func(w *folder.Unshown, among causal.Set) causal.Set {
		if changes == nil {
			changes = w.Unlisted(among.Intersect(r.catchUp.Found()), r.archive.tree.At(dir), path)
		}
		return changes
	})
}

// awaitNames waits for the versions that pick finds, for as long as they are on their way and it matters. It offers
// those that the device has heard of by now, and no later one, so that a steady writer cannot keep a reader waiting.
func (r *Replica) awaitNames(ctx context.Context, matters func() bool, pick func(*folder.Unshown, causal.Set) causal.Set) error {
	c := &r.catchUp
	var heard, demanded causal.Set
	return c.await(ctx, func() bool {
		tree := r.archive.tree
		if !matters() || !r.peers.anySupplier() {
			return false
		}
		if heard == nil {
			heard = c.unwatched()
		}
		if len(heard) == 0 {
			return false
		} else if !r.meter.readNames(tree) {
			r.clock.SignalAt(r.cfg.Now())
			return true
		}
		return c.fetches(pick(&r.meter.names, heard), &demanded)
	})
}

// unwatched returns the waiting versions for which a reader may have to wait.
func (c *catchUp) unwatched() causal.Set {
	dots := c.r.archive.tree.Waiting
	if !c.r.meter.on {
		dots = dots.Intersect(c.Changes())
	}
	for f := range c.r.peers.flows() {
		dots = dots.Minus(f.watched)
	}
	return append(causal.Set{}, dots...)
}
