package replica

import (
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/replica/compare"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// This file acts on what package compare finds.

// compare answers the peers and, if ask is set, goes on with this device's own
// comparisons. It lets go of the lock meanwhile.
func (rc *reconciler) compare(ask bool) {
	r, a := rc.r, &rc.r.archive
	sum := func(among causal.Set) *protocol.Sum {
		return lock.Without(&r.mu, func() *protocol.Sum { return compare.Sum(a.tree, among) })
	}
	for _, f := range slices.Collect(r.peers.flows()) {
		c, peer := &f.comparing, f.session.peer
		if c.Answer(sum) {
			f.wake(lane.Urgent)
		}
		if agreed, differs := c.Judge(sum); agreed != nil {
			compare.SetAgreed(a.rows, peer, compare.Agreed(a.rows, peer).Union(agreed).Union(a.log.Dead()))
			r.index.touch()
		} else if differs != nil {
			a.stranded.AddAll(differs.Intersect(a.tree.Shown))
			r.alarms[Reconcile].Soon()
		}
		if ask && c.Idle() && f.reported() && c.Ask(a.tree.Shown.Intersect(a.log.Covered()).Minus(a.stranded).Minus(compare.Agreed(a.rows, peer))) {
			f.wake(lane.Urgent)
		}
	}
}

// compareAgain is called when another version takes the place of the one at a dot.
func (a *archive) compareAgain(d causal.Dot) {
	for _, p := range a.r.book.Peers {
		if dots := compare.Agreed(a.rows, p.ID); dots.Remove(d) {
			compare.SetAgreed(a.rows, p.ID, dots)
			a.r.index.touch()
		}
	}
}

// noteOtherBranches strands the covered versions at whose dots v replaces others.
func (a *archive) noteOtherBranches(v *folder.Version) {
	for _, ref := range v.Replaces {
		if a.tree.Shown.Has(ref.Dot) && a.log.Covered().Has(ref.Dot) && a.tree.Named(ref) == nil {
			a.stranded.Add(ref.Dot)
			a.r.alarms[Reconcile].Soon()
		}
	}
}
