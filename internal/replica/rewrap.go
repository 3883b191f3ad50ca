package replica

import (
	"sync"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/envelope"
	"lockbox/internal/storage/audit"
	"lockbox/internal/storage/shelf"
	"lockbox/internal/storage/store"
)

// rewrapper rewrites segments: first those whose wraps are of another epoch, and then
// those that are mostly envelopes which are no longer needed.
type rewrapper struct {
	r *Replica
	// thorough is set until no segment has any waste.
	thorough bool
	// cramped is set from a rewrap that finds no room until none is left.
	cramped bool
	// auditDue is set when some segment may have lost an envelope.
	auditDue bool
	// scrubDue, unless zero, picks the segment that the scrub is to check next.
	scrubDue int

	// busy is held while segments are rewritten or audited. It comes before the gate.
	busy sync.Mutex
}

// stale counts the envelopes that are still to be rewrapped. With no room for that, blanking is all that can be done.
func (w *rewrapper) stale() int {
	if w.cramped {
		return w.r.archive.shelf.Exposed(w.r.log.Epoch()) + w.r.attic.stale()
	}
	return w.r.archive.shelf.Stale(w.r.log.Epoch()) + w.r.attic.stale()
}

// compact has all that is no longer needed removed from the segments.
func (w *rewrapper) compact() {
	w.thorough = true
	w.r.archive.shelf.Finish()
	w.r.cfg.Wake(Rewrap)
}

func (w *rewrapper) scrub(turn int) {
	w.scrubDue = turn + 1
	w.r.cfg.Wake(Rewrap)
}

// work does one rewrite, and asks to be run again for the next.
func (w *rewrapper) work() time.Time {
	r, a := w.r, &w.r.archive
	w.busy.Lock()
	defer w.busy.Unlock()
	r.mu.LockFor(lane.Bulk)
	defer r.mu.Unlock()
	if r.health.usable() != nil || r.index.unstored {
		return time.Time{}
	}
	rewrite := a.shelf.Plan(r.log.Epoch(), r.index.position, w.thorough)
	if rewrite != nil && rewrite.Replayed && !rewrite.Epochs && !w.thorough && a.tree.HasUnits() {
		r.index.soon() // A stub has no stamp, so a replay could not tell which state it led to.
		rewrite = nil
	}
	if rewrite == nil || !rewrite.Epochs && r.space.Full() {
		w.thorough, w.cramped = false, false
		r.health.diskError(w.check())
		r.clock.Signal(Progress)
		return time.Time{}
	}
	err := w.rewrite(rewrite)
	r.health.diskError(err)
	if rewrite.Epochs && store.IsFull(err) {
		w.cramped = true
		r.health.diskError(w.blank())
	}
	if err != nil {
		w.thorough = false
		r.clock.Signal(Progress)
		return r.cfg.Now().Add(retryTime)
	}
	if rewrite.Epochs && w.stale() == 0 {
		r.peers.sayHello()
		r.clock.Signal(Membership)
	}
	w.auditDue = w.auditDue || rewrite.Flawed
	if rewrite.Epochs {
		r.moved.Add(1)
	}
	r.index.touch()
	r.clock.Signal(Progress)
	r.cfg.Wake(Rewrap)
	return time.Time{}
}

// blank destroys the wraps for removed devices where they lie. It lets go of the lock meanwhile.
func (w *rewrapper) blank() error {
	r := w.r
	for r.health.usable() == nil {
		blanking := r.archive.shelf.PlanBlanking(r.log)
		if blanking == nil {
			break
		}
		err := lock.Without(&r.mu, func() error {
			if err := r.store.Commit(lane.Bulk); err != nil {
				return err
			}
			return blanking.Write()
		})
		if err != nil {
			return err
		}
		blanking.End()
		if r.moved.Add(1); w.stale() == 0 {
			r.peers.sayHello()
			r.clock.Signal(Membership)
		}
	}
	return nil
}

// rewrite lets go of the lock meanwhile.
func (w *rewrapper) rewrite(rewrite *shelf.Rewrite) error {
	r, a, tree := w.r, &w.r.archive, w.r.archive.tree
	wrapper, err := a.shelf.Wrapper(r.log)
	if err != nil {
		return err
	}
	defer lock.Without(&r.mu, func() error { rewrite.Wait(); return nil }) //nolint:errcheck // There is none.
	var dots causal.Set
	if err := lock.Without(&r.mu, func() (err error) { dots, err = rewrite.Read(); return err }); err != nil {
		return err
	}
	whole := dots.Intersect(tree.Shown).Union(dots.Intersect(tree.Past)).Union(dots.Intersect(tree.Waiting))
	needs := shelf.Needs{Whole: whole, Headers: dots.Intersect(tree.Stubs)}
	needs.Marked = whole.Union(dots.Intersect(a.lost)) // Their marks are all that shows the loss.
	needs.Firm = dots.Intersect(r.book.Firm).Union(dots.Intersect(tree.Files).Minus(a.firm.Pending()))
	if err := r.committer.secureMarks(); err != nil {
		return err
	}
	written, takeBack := false, func() {}
	defer lock.Without(&r.mu, func() error { takeBack(); return nil }) //nolint:errcheck // There is none.
	err = lock.Without(&r.mu, func() (err error) {
		if written, err = w.write(rewrite, wrapper, needs, &takeBack); err == nil && written {
			if err = rewrite.Sync(); err == nil {
				err = rewrite.Replace()
				takeBack()
			}
		}
		return err
	})
	if err != nil || !written {
		return err
	}
	rewrite.Swap()
	if err := lock.Without(&r.mu, rewrite.Remove); err != nil {
		return err
	}
	rewrite.End()
	return nil
}

// write wraps and writes while it holds r.gate, so that no eviction is seen meanwhile.
// It writes nothing if the epoch has moved on. If it may spend the reserve, it sets takeBack.
func (w *rewrapper) write(rewrite *shelf.Rewrite, wrapper *envelope.Wrapper, needs shelf.Needs, takeBack *func()) (bool, error) {
	r := w.r
	r.gate.Lock()
	defer r.gate.Unlock()
	if r.Log().Epoch() != wrapper.Epoch {
		return false, nil
	}
	err := rewrite.Encode(wrapper, needs, func(it *shelf.Item) error { return r.archive.wrap(wrapper, it, EnvelopeStored, r.self) })
	if err != nil {
		return false, err
	} else if rewrite.Epochs {
		*takeBack, err = r.store.Reserve.ForRewrap(rewrite.Size(), r.Log().Size(), rewrite.Write)
		return true, err
	}
	return true, rewrite.Write()
}

func (w *rewrapper) audited() audit.Archive {
	r, a := w.r, &w.r.archive
	return audit.Archive{Lock: &r.mu, Shelf: a.shelf, Tree: a.tree, Log: &a.log, Done: &r.moved}
}

// check does any scrub and audit that are due.
func (w *rewrapper) check() (err error) {
	flawed := false
	if w.scrubDue > 0 {
		flawed, err = w.audited().Scrub(w.scrubDue)
	}
	if w.scrubDue, w.auditDue = 0, w.auditDue || flawed; w.auditDue && err == nil {
		w.auditDue = false
		_, err = w.audit(false)
	}
	return err
}

// audit returns how many envelopes it has checked. The caller holds busy. It lets go of the
// lock meanwhile.
func (w *rewrapper) audit(signatures bool) (audit.Findings, error) {
	found, err := w.audited().Audit(signatures)
	if found.Condemned {
		w.r.cfg.Wake(Rewrap)
	}
	w.r.archive.lose(found.Lost)
	return found, err
}
