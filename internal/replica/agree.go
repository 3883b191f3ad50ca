package replica

import (
	"slices"

	"lockbox/internal/replica/pull"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// compute returns a checkpoint of what this device has, or nil while that is changing.
func (c *checkpoints) compute() *causal.Checkpoint {
	r, a := c.r, &c.r.archive
	if r.catchUp.behind() || a.firm.Busy() || a.firm.Tangled() || len(a.stranded)+len(r.committer.behind)+len(a.doomed())+len(r.leaning().Intersect(a.tree.Shown)) > 0 {
		return nil
	}
	return c.local().Propose(a.waivers().Union(a.undoRecords()), pull.MaxWanted)
}

// waivers returns those that still speak of a pending version, and forgets the rest.
func (a *archive) waivers() causal.Set {
	for _, v := range slices.Collect(a.tree.Each(a.tree.Waivers)) {
		if len(folder.Victims(a.tree, v).Intersect(a.firm.Pending())) == 0 {
			a.tree.Waivers.Remove(v.Dot)
		}
	}
	return a.tree.Waivers
}

func (a *archive) undoRecords() causal.Set { return a.tree.UndoRecords(a.r.log.Devices()) }

func (c *checkpoints) needless() int {
	a := &c.r.archive
	needed := a.tree.Waivers.Union(a.undoRecords())
	return a.tree.Stubs.Minus(a.log.Dead()).Minus(a.firm.Pending()).Minus(a.firm.Spared()).Minus(needed).Len()
}
