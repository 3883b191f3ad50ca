package replica

import (
	"errors"
	"slices"

	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// A checkpoint from an inventory may list content that was lost with its signers. Every device must take it on all the same, since
// nothing else leads past the headers that it has let go. So a member does not install it until that content has a holder, or all have
// denied it. The device then takes back what rests on the lost files by ordinary changes. journal/rescue-and-checkpoints.md has the reasons.

// vouchedBy returns the versions that would be firm here only on k's word, if that may have come from an inventory.
func (r *Replica) vouchedBy(k *causal.Checkpoint) causal.Set {
	answers := slices.ContainsFunc(k.Signers, func(s causal.Signer) bool { return r.log.Live(s.ID) })
	rescued := func(d circle.Device) bool { return r.log.Rescued(d.ID) }
	if answers && !r.inventories.taking || !slices.ContainsFunc(r.log.Machines(), rescued) {
		return nil
	}
	a := &r.archive
	settled := a.log.Frontier.Dots().Minus(a.firm.Pending())
	unheld, _ := r.book.Count(k.Live.Minus(k.Pending).Minus(settled).Minus(a.firm.KnownSynced()))
	return unheld
}

// doubtVouched makes those durable, ahead of k itself. It lets go of the lock meanwhile.
func (r *Replica) doubtVouched(k *causal.Checkpoint) error {
	taken, dots := &r.record.Taken, r.vouchedBy(k)
	if taken.Vouched.Includes(dots) {
		return nil
	}
	taken.Vouched = taken.Vouched.Union(dots)
	return lock.Without(&r.mu, r.saveRecord)
}

// vouched returns those of them that give a file its content or are about to, and that no member is known to hold.
func (r *Replica) vouched() causal.Set {
	a, dots := &r.archive, r.record.Taken.Vouched
	if len(dots) == 0 {
		return nil
	}
	live := dots.Intersect(a.tree.Files).Union(dots.Intersect(a.tree.Waiting).Minus(a.firm.Empty()).Minus(a.missing))
	unheld, _ := r.book.Count(live.Minus(a.log.Dead()).Minus(r.committer.undurable()))
	if len(unheld.Intersect(a.firm.Spared())) > 0 {
		unheld = unheld.Minus(a.firm.ReplacedBy(r.hopeful()))
	}
	kept, _ := r.book.Count(dots.Intersect(a.tree.Kept).Minus(r.committer.undurable())) // A unit shows those, though another side has replaced them.
	return unheld.Union(kept)
}

// hopeful returns the waiting versions that can be expected to take effect. A lost device's may be lost too, or follow one that is.
func (r *Replica) hopeful() causal.Set {
	a := &r.archive
	waiting := a.firm.Waiting().Minus(a.firm.Waived())
	dots := folder.WrittenBy(a.tree, waiting, r.log.Live)
	if a.staging() { // They may wait for nothing else.
		unheld, _ := r.book.Count(waiting.Minus(a.firm.Empty()))
		dots = dots.Union(waiting.Minus(unheld))
	}
	return dots
}

// leaning returns the versions that rest on an inventory's word alone.
func (r *Replica) leaning() causal.Set { return r.archive.firm.Leaning().Union(r.vouched()) }

// awaitsVouched reports whether to go on showing what a checkpoint replaces. A device that has taken the inventories has nothing better to show.
func (r *Replica) awaitsVouched() bool { return len(r.awaitedVouched()) > 0 }

// awaitedVouched returns the versions for which it does.
func (r *Replica) awaitedVouched() causal.Set {
	a, taken := &r.archive, &r.record.Taken
	if !a.staging() {
		return nil
	}
	return r.vouched().Intersect(a.tree.Waiting).Minus(taken.Headers).Minus(taken.Disproved)
}

// reviewVouched forgets those that have been found, or replaced for good.
func (r *Replica) reviewVouched() {
	a, taken := &r.archive, &r.record.Taken
	if len(taken.Vouched)+len(taken.Disproved) == 0 || r.inventories.taking || r.checkpoints.unsteady {
		return
	}
	left, _ := r.book.Count(taken.Vouched.Intersect(a.log.Covered()).Minus(a.log.Dead()))
	left = left.Intersect(a.tree.Files.Union(a.tree.Waiting).Union(a.firm.Spared()).Union(a.tree.Kept).Union(a.missing))
	disproved, _ := r.book.Count(taken.Disproved.Intersect(left.Union(r.catchUp.Untold)))
	if !slices.Equal(left, taken.Vouched) || !slices.Equal(disproved, taken.Disproved) {
		taken.Vouched, taken.Disproved = left, disproved
		r.recordLater()
	}
	if len(r.vouched()) > 0 { // A member's report may end the wait.
		r.alarms[Reconcile].Hopeful = true
	}
}

// disprove is called with those that every member has denied.
func (r *Replica) disprove(denied causal.Set) {
	if taken := &r.record.Taken; len(denied) > 0 {
		taken.Disproved, taken.Absent = taken.Disproved.Union(denied), taken.Absent.Minus(denied)
		r.recordLater()
		r.alarms[Reconcile].Soon()
	}
}

// mayFallBackOn reports whether a past version may yet have to take the place of one from an inventory, or name it to the user.
func (r *Replica) mayFallBackOn(d causal.Dot) bool {
	a, taken := &r.archive, &r.record.Taken
	return a.firm.Spared().Has(d) && taken.Headers.Has(d) || len(taken.Vouched) > 0 && a.log.Dead().Has(d) || taken.Disproved.Has(d)
}

// membersAwaitVouched reports whether one has yet to install the checkpoints. What it shows until then may be better than any state that this device knows of.
func (r *Replica) membersAwaitVouched() bool {
	covered := r.archive.log.Covered()
	for _, p := range r.book.Peers {
		if !p.Headers.Includes(covered) || len(p.Blocked.Intersect(covered).Minus(r.archive.log.Pending())) > 0 {
			return true
		}
	}
	return false
}

// doWithoutDisproved takes those out of the folder, and has the user told. It lets go of the lock meanwhile.
func (rc *reconciler) doWithoutDisproved() error {
	r, tree, taken := rc.r, rc.r.archive.tree, &rc.r.record.Taken
	if len(taken.Disproved.Intersect(taken.Vouched)) == 0 {
		return nil
	}
	r.checkpoints.finish()
	lost := r.vouched().Intersect(taken.Disproved)
	// A lost unit that was only believed may hide a state that is lost too.
	if len(lost) == 0 || r.archive.staging() || len(taken.Recanted) > 0 || taken.Headers.Includes(lost) && r.membersAwaitVouched() {
		r.alarms[Reconcile].Hopeful = true
		return nil
	}
	r.catchUp.do(r.catchUp.GiveUp(lost))
	if err := rc.undeleteAfter(lost); err != nil {
		return err
	}
	units := map[folder.DirID]bool{}
	for v := range r.each(lost) {
		var err error
		if top, inUnit := tree.UnitOf(v); !inUnit {
			err = rc.mend(func(p *folder.Plan) error { return p.DoWithout(v) })
		} else if !units[top] {
			units[top] = true
			err = rc.mend(func(p *folder.Plan) error { return p.UnitWithout(top, lost.Has) })
		}
		if errors.Is(err, folder.ErrUnitBusy) {
			r.alarms[Reconcile].By(r.cfg.Now().Add(retryTime))
			return nil
		} else if err != nil {
			return err
		}
	}
	taken.Vouched = taken.Vouched.Minus(lost.Intersect(r.vouched())) // No name shows these.
	r.clock.Signal(Membership)
	return nil
}

// undeleteAfter saves again what has been deleted after some lost saves. It lets go of the lock meanwhile.
func (rc *reconciler) undeleteAfter(lost causal.Set) error {
	r, a := rc.r, &rc.r.archive
	changes := r.record.Taken.Headers.Union(a.log.Covered()).Intersect(a.kept())
	for _, v := range a.tree.DeletedAfter(lost, changes, func() { r.mu.Pace() }) {
		if err := rc.mend(func(p *folder.Plan) error { return p.Undelete(v) }); err != nil {
			return err
		}
	}
	return nil
}

// mend writes what some work plans, with any content that a member holds. Work that a name forbids changes nothing,
// and what it would have taken from history is still there. It lets go of the lock meanwhile.
func (rc *reconciler) mend(work func(*folder.Plan) error) error {
	r, tree := rc.r, rc.r.archive.tree
	r.mu.Pace()
	p := tree.At(folder.DirID{}).Plan(r.cfg.Rand, r.cfg.Now().UnixNano())
	p.Bound(func(v *folder.Version) folder.Reach {
		if r.Reach(v) == folder.Nowhere {
			return folder.Nowhere
		}
		return folder.InReach
	}, nil)
	p.Pausing(func() { r.mu.Pace() })
	if err := work(p); errors.Is(err, folder.ErrUnitBusy) {
		return err
	} else if err != nil {
		return r.health.check()
	}
	drafts, err := tree.Stamp(p.Drafts, folder.Author{Device: r.self, Rand: r.cfg.Rand, Bulk: true})
	if err != nil {
		return err
	}
	return rc.write(drafts)
}
