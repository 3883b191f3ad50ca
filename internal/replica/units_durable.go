package replica

import (
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// Only the device that has made a state of a unit is sure to have all its files. This file keeps a power cut
// from taking those, once a user or a peer knows of the state.

// ownUnits is what that takes to know of this device's own versions.
type ownUnits struct {
	// intact has those in units that this run has written, or that have a mark.
	intact causal.Set
	// relived has those of any device that a checkpoint calls dead, and that a replay shows all the same.
	relived causal.Set
	// waiting has those that had yet to take effect as this run began.
	waiting causal.Set
	// unsaved has those that may not leave until their headers are durable. queue has them in order.
	unsaved causal.Set
	queue   []heldBack
	// bulkCommit is the number of the one that makes durable all the content that units have here.
	bulkCommit uint64
}

type heldBack struct {
	dot  causal.Dot
	lane lane.Lane
}

// noteStamped is called as any version is entered. large says that its content may be here, though it is not held yet.
func (r *Replica) noteStamped(v *folder.Version, x *arrival, large bool) {
	if !v.InUnit() {
		return
	}
	if a := &r.archive; a.replaying && !x.Covered && a.log.Dead().Has(v.Dot) {
		r.units.relived.Add(v.Dot)
	}
	if !x.own {
		return
	}
	if x.marked || !r.archive.replaying {
		r.units.intact.Add(v.Dot)
	}
	if large {
		r.units.bulkCommit = r.committer.started + 1
	}
}

// endRelived is called after a replay, and takes out of the view what checkpoints had taken out of it before.
// That is not all that they call dead: the other side of a fork may have replaced files of the state that shows.
func (c *checkpoints) endRelived() {
	r, tree := c.r, c.r.archive.tree
	dead := r.archive.log.Dead().Minus(c.Doomed).Minus(c.Disputed)
	due := r.units.relived.Intersect(r.archive.doomed()).Intersect(dead)
	if r.units.relived = nil; len(due)+len(tree.Kept) > 0 {
		unkeep := func() { tree.Unkeep(tree.Kept.Intersect(dead).Minus(c.Kept)) }
		unkeep()
		defer tree.Leap()()
		c.remove(slices.Collect(tree.Each(due))...)
		unkeep()
	}
}

// withWholeVictims adds to some versions, which are about to take effect, the waiting ones in units that they
// replace and that lack nothing. A state that branches off between the two needs those.
func (a *archive) withWholeVictims(dots causal.Set) causal.Set {
	if !a.tree.HasUnits() {
		return dots
	}
	r := a.r
	var met, whole causal.Set
	for work := slices.Collect(a.tree.Each(dots)); len(work) > 0; work = work[1:] {
		for _, ref := range work[0].Replaces {
			if !a.tree.Waiting.Has(ref.Dot) || met.Has(ref.Dot) || dots.Has(ref.Dot) {
				continue
			} else if old := a.tree.Named(ref); old != nil && !work[0].GivesUp {
				met.Add(old.Dot)
				work = append(work, old)
				synced := r.book.Firm.Has(old.Dot) || a.firm.KnownSynced().Has(old.Dot)
				if old.InUnit() && (r.Has(old) || a.replaying && synced) {
					whole.Add(old.Dot)
				}
			}
		}
	}
	return dots.Union(whole)
}

// laneThatSaves is given the lane whose commit makes v's content durable. A change to a unit is saved only
// along with the state that it was made from.
func (r *Replica) laneThatSaves(v *folder.Version, l lane.Lane) lane.Lane {
	switch {
	case !v.InUnit():
	case l == lane.Bulk:
		r.units.bulkCommit = r.committer.started + 1
	case v.Author == r.self && r.committer.finished < r.units.bulkCommit:
		return lane.Bulk
	}
	return l
}

// secureFetched makes durable the content that some drafts copy, if it has just come from another device. The end of
// the originals follows, and a power cut must not leave that without the copy. It lets go of the lock meanwhile.
func (r *Replica) secureFetched(drafts []folder.Draft) error {
	copied := map[content.Ref]bool{}
	for i := range drafts {
		if drafts[i].Content.Stored() {
			copied[drafts[i].Content] = true
		}
	}
	if len(copied) == 0 {
		return nil
	}
	for v := range r.each(r.committer.undurable()) {
		if v.Author != r.self && copied[v.Content] {
			err := lock.Without(&r.mu, func() error { return r.store.Commit(lane.Bulk) })
			r.health.diskError(err)
			return err
		}
	}
	return nil
}

// holdUntilSaved is called with each new version. If peers had a change that a power cut took from its author, that
// would fork from itself, and no device might have the rest of the forgotten state.
func (r *Replica) holdUntilSaved(v *folder.Version, l lane.Lane) {
	if u := &r.units; len(u.unsaved) > 0 || v.InUnit() {
		u.unsaved.Add(v.Dot)
		u.queue = append(u.queue, heldBack{v.Dot, l})
	}
}

// sendSaved is called after a commit. It lets go of the lock meanwhile.
func (r *Replica) sendSaved() {
	u := &r.units
	if len(u.queue) == 0 {
		return
	}
	for ; len(u.queue) > 0; r.mu.Pace() {
		if d := u.queue[0].dot; !r.book.Frontier.Has(d) && r.archive.log.Frontier.Has(d) {
			break
		}
		next := pop(&u.queue)
		u.unsaved.Remove(next.dot)
		if v := r.archive.tree.Get(next.dot); v != nil {
			r.sender.push(v, next.lane)
		}
	}
	r.depot.stir()
	r.sender.review()
}

// unsendable returns the versions that may not leave yet.
func (r *Replica) unsendable() causal.Set {
	if len(r.units.unsaved) == 0 {
		return r.withheld.Dots()
	}
	return r.withheld.Dots().Union(r.units.unsaved)
}

// neededForUnits returns those of some past versions from which a state may have to be rebuilt. It lets go of the lock meanwhile.
func (r *Replica) neededForUnits(past causal.Set) (needed causal.Set) {
	a := &r.archive
	r.units.waiting = r.units.waiting.Intersect(a.tree.Waiting).Minus(a.firm.Waived())
	if needs := a.tree.Rebuilds(r.units.waiting); needs != nil {
		for v := range r.each(past) {
			if needs(v) {
				needed.Add(v.Dot)
			}
		}
	}
	return needed
}
