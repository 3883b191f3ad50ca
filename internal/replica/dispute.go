package replica

import (
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
)

// checkable reports whether the device has every header that k covers. Like the next
// three, it is called before the log has k.
func (c *checkpoints) checkable(k *causal.Checkpoint) bool {
	return c.r.archive.log.Frontier.Dots().Includes(k.Frontier.Dots())
}

func (c *checkpoints) believes(k *causal.Checkpoint) bool {
	return !c.checkable(k) && (len(k.Signers) > 1 || k.SignedBy(c.r.self))
}

// excused returns the stranded versions that k speaks for. Their chain was only cut
// short here, which is no fork.
func (c *checkpoints) excused(k *causal.Checkpoint) causal.Set {
	a := &c.r.archive
	if !c.believes(k) {
		return nil
	}
	return a.stranded.Intersect(k.Frontier.Dots()).Minus(a.log.Frontier.Dots()).Minus(a.forked())
}

// wouldDispute returns the versions under k that are to be said again once it is adopted.
func (c *checkpoints) wouldDispute(k *causal.Checkpoint) causal.Set {
	a := &c.r.archive
	removed := k.Dead().Minus(a.log.Dead())
	var forking causal.Set
	for _, t := range k.Frontier {
		if a.forks(causal.Tip{Dot: t.Dot, Tag: t.Tag}) {
			forking.AddSpan(causal.Span{Chain: t.Chain, From: a.log.Floor(t.Chain).Seq + 1, To: causal.MaxSeq})
		}
	}
	stranded := a.stranded.Minus(c.excused(k)).Union(forking).Intersect(a.tree.Shown).Intersect(removed)
	return stranded.Union(c.denied(k, removed, c.believes(k))).Union(c.revived(k, a.log.Frontier.Dots()))
}

// denied returns the shown versions that k has removed, and that stay all the same.
func (c *checkpoints) denied(k *causal.Checkpoint, removed causal.Set, believed bool) (dots causal.Set) {
	r, tree := c.r, c.r.archive.tree
	discredited := !slices.ContainsFunc(k.Signers, func(s causal.Signer) bool { return r.log.Live(s.ID) })
	if believed && !discredited {
		return nil
	}
	replacers := r.archive.firm.Replacers()
	for v := range tree.Each(tree.Shown.Intersect(removed)) {
		// Removed devices are not believed about a save that only this one is known to have.
		private := discredited && v.Author == r.self && len(r.book.Knowers(v.Dot)) < 2
		// A header here explains the removal only if k says that it has settled.
		explained := len(replacers[v.Dot].Minus(k.Pending)) > 0 || v.Superseded && replacers[v.Dot] == nil
		if (!believed || private) && !explained {
			dots.Add(v.Dot)
		}
	}
	return dots
}

// revived returns the versions that k lists as live, though it lets the header that
// replaced them be forgotten. They must be struck again.
func (c *checkpoints) revived(k *causal.Checkpoint, had causal.Set) (dots causal.Set) {
	a, tree := &c.r.archive, c.r.archive.tree
	dead := a.log.Dead().Union(k.Dead())
	for v := range tree.Each(k.Live.Minus(dead).Intersect(had).Minus(tree.Shown).Minus(tree.Waiting)) {
		if by := v.ReplacedBy(); dead.Has(by) && k.Frontier.Has(by) {
			dots.Add(v.Dot)
		}
	}
	return dots
}

// closeDisputes forgets the exceptions once the disputed have been said again, and the doomed have gone.
// It lets go of the lock meanwhile.
func (c *checkpoints) closeDisputes() error {
	r := c.r
	over := func() bool {
		return len(c.disputed)+len(c.doomed) > 0 && len(c.disputed.Intersect(r.archive.stranded))+len(r.archive.doomed()) == 0
	}
	if !over() {
		return nil
	}
	unlocked(r, func() bool { c.writing.Lock(); return true })
	defer c.writing.Unlock()
	if !over() {
		return nil
	}
	err := unlocked(r, func() error { return r.store.Commit(lane.Bulk) })
	if err == nil {
		err = c.write(r.archive.log.Checkpoints(), exceptions{})
	}
	r.health.diskError(err)
	return err
}
