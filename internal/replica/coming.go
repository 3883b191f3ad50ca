package replica

import (
	"context"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/fetch"
)

// A change that a device finds as it starts takes effect only with its content. While that can come, the
// version before it is not served: a reader has the content fetched, and waits.

// needed returns the content, absent here and offered by a member or a depot in reach, for which
// the changes that the start has found to v's file are waiting.
func (c *catchUp) needed(v *folder.Version) (dots causal.Set) {
	r, a := c.r, &c.r.archive
	here := r.book.Content.Union(r.committer.undurable())
	changes := c.ChangesTo(v).Intersect(a.tree.Waiting)
	usable := r.peers.offered(changes).Union(changes.Intersect(here))
	for d := range usable.Minus(a.tree.Ancestors(usable)).All() {
		dots.AddAll(r.withFollowed(d))
	}
	return r.peers.offered(dots.Minus(here))
}

// withFollowed returns a version, and the pending ones without which it does not take effect.
func (r *Replica) withFollowed(d causal.Dot) causal.Set {
	return causal.SetOf(append(r.archive.firm.Awaited(d, maxFollowed), d)...)
}

// overtaken reports whether v is about to be replaced by a change that the start has found.
func (c *catchUp) overtaken(v *folder.Version) bool {
	if !c.AwaitsEdits() || !c.r.peers.anySupplier() || !c.r.archive.tree.Outdated(v) {
		return false
	}
	return len(c.needed(v)) > 0 || c.advances(c.Awaited())
}

// advances reports whether some of that content is on its way, or has come and is taking effect.
func (c *catchUp) advances(dots causal.Set) bool {
	r := c.r
	return len(r.peers.offered(dots).Intersect(r.wants.coming())) > 0 && !r.space.Full() || r.holdings().Advancing()
}

// demand fetches some versions ahead of all else, even on a cache or a metered link.
func (w *wants) demand(dots causal.Set) {
	w.r.askFor(dots)
	for _, d := range dots.Minus(w.Unfit).Take(maxFetches) {
		if v := w.r.archive.tree.Get(d); v != nil && v.Content.Stored() && !w.fetcher.Has(d) && !w.Expected.Has(d) {
			w.r.cache.forget(d)
			w.Unqueue(d)
			w.start(v, nil)
		}
		w.fetcher.Promote(d, fetch.Awaited)
	}
	w.poke()
}

// AwaitsEdits reports, without the lock, whether AwaitCurrent may have anything to wait for.
func (r *Replica) AwaitsEdits() bool { return r.catchUp.awaitsEdits.Load() }

// AwaitCurrent fetches the change that is about to replace what is at a path, which starts at dir, and waits
// while that is on its way. With its source gone, the earlier version is served again.
func (r *Replica) AwaitCurrent(ctx context.Context, dir folder.DirID, path string) error {
	if !r.AwaitsEdits() {
		return nil
	}
	c := &r.catchUp
	var demanded causal.Set
	return c.await(ctx, func() bool {
		e, err := r.archive.tree.At(dir).Lookup(path)
		if err != nil || e.Version == nil || !c.overtaken(e.Version) {
			return false
		}
		needed := c.needed(e.Version)
		if more := needed.Minus(demanded); len(more) > 0 && !r.space.Full() {
			demanded.AddAll(more)
			r.wants.demand(more)
		}
		return c.advances(needed.Union(c.Awaited()))
	})
}
