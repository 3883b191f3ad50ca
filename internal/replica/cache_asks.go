package replica

import "lockbox/internal/rules/causal"

// unsupplied returns the synced contents that a cache would fetch, and that neither a member in reach nor the
// depot offers. Members deposit for a cache only what is new or has one copy, so its note must name the rest.
func (c *cacher) unsupplied() causal.Set {
	const mostSpare = 4096
	r := c.r
	if !c.on() || r.wants.short() || !r.peers.answered(0) {
		return nil
	}
	dots := r.affordable(r.wants.lacking().Minus(r.archive.firm.Pending()))
	if dots = dots.Minus(r.peers.offered(dots)); len(dots) == 0 {
		return nil
	}
	// The ledger leaves out what cannot be dropped, which is all that comes until two members have been met.
	held := max(c.ledger.Bytes(), r.store.Chunks.Inventory().Size())
	asked, room := dots.Intersect(r.pins.Versions()), min(r.cfg.CacheSize/2-held, r.space.Disk().Spare()-r.cfg.CacheSize/4)
	for v := range r.archive.tree.Each(causal.SetOf(dots.Minus(asked).Take(mostSpare)...)) {
		if v.Content.Size <= room {
			room -= v.Content.Size
			asked.Add(v.Dot)
		}
	}
	return asked
}
