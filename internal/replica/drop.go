package replica

import (
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/replica/fence"
	"lockbox/internal/rules/causal"
)

// This file acts on what package fence decides.

// vouchers returns the flows' parts in dropping.
func (p *peers) vouchers() (all []*fence.Peer) {
	for f := range p.flows() {
		all = append(all, &f.vouching)
	}
	return all
}

// askToDrop stops vouching for some versions, and asks the peers whether they have them.
func (c *cacher) askToDrop(dots causal.Set) {
	r, n := c.r, &c.r.fence
	if dots = dots.Intersect(r.book.Content); len(dots) == 0 {
		return
	} else if n.Raise(dots, r.cfg.Now()) {
		r.committer.disown(n.Leaving())
		for f := range r.peers.flows() {
			if n.Ask(&f.vouching) {
				f.wake(lane.Urgent)
			}
		}
	}
	r.alarms[Cache].By(n.Until())
}

// dropGranted drops what has two yeses. It keeps the rest, once no more can come. It lets go
// of the lock meanwhile.
func (c *cacher) dropGranted() {
	r, n := c.r, &c.r.fence
	if !n.Raised() {
		return
	}
	var gone causal.Set
	open, granted := r.leases.Open(), n.Granted(r.peers.vouchers(), r.cfg.Now())
	for v := range r.archive.tree.Each(granted) {
		if !r.pins.Claim(v) && !open.Has(v.Dot) { // Unclaimed, a pinned one would be offered again at once.
			gone.Add(v.Dot)
			n.Forget(v.Dot)
			r.health.tap(Event{Kind: ContentDropped, ID: v.ID, Version: v})
		}
	}
	c.drop(gone)
	kept := n.Lower(r.peers.vouchers(), granted, r.cfg.Now(), r.cfg.Rand)
	r.alarms[Cache].By(n.Until())
	for v := range r.archive.tree.Each(kept) {
		r.wants.consider(v, nil)
	}
}

// drop lets go of content that the device no longer vouches for. It lets go of the lock
// meanwhile.
func (c *cacher) drop(dots causal.Set) {
	r := c.r
	if len(dots) == 0 {
		return
	}
	c.parked.AddAll(dots)
	c.ledger.Dropped(dots)
	for v := range r.each(dots) {
		r.collector.Release(v.Content.Size)
	}
	r.index.soon()
	r.collector.Urge()
}

// answer reads back what the peers have asked about. It lets go of the lock meanwhile.
func (c *cacher) answer() {
	r := c.r
	sound := func(asked causal.Set) causal.Set {
		held := asked.Intersect(r.book.Content)
		return lock.Without(&r.mu, func() causal.Set { return r.stock.ReadBack(r.archive.tree.Each(held), &r.moved) })
	}
	for _, f := range slices.Collect(r.peers.flows()) {
		if f.vouching.Answer(sound) {
			f.wake(lane.Urgent)
		}
	}
}
