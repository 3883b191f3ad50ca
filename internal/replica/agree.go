package replica

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// compute returns a checkpoint of what this device has, or nil while that is changing. It
// forgets only what is dead. What is pending is listed as such, with all that it may yet
// replace, so a lost save holds up no checkpoint.
func (c *checkpoints) compute() *causal.Checkpoint {
	r, a, tree := c.r, &c.r.archive, c.r.archive.tree
	if r.catchUp.behind() || a.firm.Busy() || a.firm.Tangled() || len(a.stranded)+len(r.committer.behind)+len(a.doomed()) > 0 {
		return nil
	}
	frontier := a.log.Frontier.Dots()
	pending := a.firm.Pending().Union(a.missing.Minus(a.kept())).Union(a.waivers()).Intersect(frontier).Minus(a.log.Dead())
	if pending.CountSpans() > maxWanted || !pending.Includes(a.missing) {
		return nil
	}
	live := tree.Shown.Union(tree.Waiting).Union(a.firm.Spared()).Union(pending).Intersect(frontier).Minus(a.log.Dead())
	return causal.NewCheckpoint(r.cfg.Circle, slices.Clone(a.log.Frontier), live, pending)
}

// waivers returns those that still speak of a pending version, and forgets the rest.
func (a *archive) waivers() causal.Set {
	for _, v := range slices.Collect(a.tree.Each(a.tree.Waivers)) {
		if len(a.named(v).Intersect(a.firm.Pending())) == 0 {
			a.tree.Waivers.Remove(v.Dot)
		}
	}
	return a.tree.Waivers
}

// agrees reports whether this device would sign a peer's proposal: it finds the same
// versions dead, and those that are vouched for firm.
func (c *checkpoints) agrees(k *causal.Checkpoint) bool {
	ours := c.compute()
	return ours != nil && c.r.archive.log.SameTips(ours, k) && slices.Equal(k.Live, ours.Live) && k.Pending.Includes(ours.Pending)
}

func (c *checkpoints) needless() int {
	a := &c.r.archive
	return a.tree.Stubs.Minus(a.log.Dead()).Minus(a.firm.Pending()).Minus(a.firm.Spared()).Minus(a.tree.Waivers).Len()
}
