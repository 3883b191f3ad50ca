package replica

import (
	"lockbox/internal/rules/causal"
)

// erasure tells content that went with all the packs from damage. The device is being
// refilled with it, and says that it is catching up while the members in reach lack some.
type erasure struct {
	r    *Replica
	dots causal.Set
}

// begin is called when a store has been loaded that has lost its packs. A version that now
// waits may have been synced, if its marks had yet to become durable. A later waiver does
// not excuse it, even at the next start, since that may come from an old disk of its author's.
func (e *erasure) begin() {
	e.r.store.Chunks.SkipLost(e.r.cfg.Now())
	e.dots = e.left().Union(e.r.wants.damaged).Union(e.waiting().Minus(e.r.archive.firm.Waived()))
}

// suspect is called with versions that this device wrote, or knew to be firm, before it lost them.
// Those that now wait may have been synced, though only a member that is away knows so.
func (e *erasure) suspect(dots causal.Set) {
	if dots = dots.Intersect(e.waiting()).Minus(e.r.archive.firm.Waived()); len(dots) > 0 {
		e.dots.AddAll(dots)
		e.r.index.soon()
	}
}

// waiting returns the versions that have not taken effect, placeholders among them.
func (e *erasure) waiting() causal.Set {
	a := &e.r.archive
	return a.tree.Waiting.Union(a.firm.Waiting())
}

// left returns those that have yet to come back, or to take effect again.
func (e *erasure) left() causal.Set {
	return e.dots.Intersect(e.r.wants.damaged).Union(e.dots.Intersect(e.waiting())).Union(e.unvouched())
}

// unvouched returns those that are pending, and whose content is not in the report.
func (e *erasure) unvouched() causal.Set {
	return e.dots.Intersect(e.r.archive.firm.Pending()).Minus(e.r.book.Content)
}

// awaited returns the erased versions that the members may yet bring back. What every member
// has said that it lacks is damage from then on, unless its successor may be on the way.
func (e *erasure) awaited() causal.Set {
	r, a := e.r, &e.r.archive
	if len(e.dots) == 0 {
		return nil
	}
	if e.dots = e.left(); r.catchUp.askedEveryone() {
		none, _ := r.book.Count(e.dots.Minus(r.committer.undurable()))
		waiting := e.dots.Intersect(a.tree.Waiting)
		// These wait for other versions, and not for content of their own.
		heldUp := waiting.Intersect(r.book.Content).Union(waiting.Intersect(a.firm.Spared())).Union(waiting.Intersect(a.log.Dead()))
		if e.dots = e.dots.Minus(none).Minus(heldUp); len(heldUp) > 0 && e.moreToShow() {
			e.dots.AddAll(heldUp)
		} else if len(heldUp) > 0 { // Nobody waives a save while this device says that it may mislead.
			r.doubts.unsure.AddAll(heldUp.Intersect(r.doubts.behindLost()))
		}
	}
	return e.dots
}

// wanted returns the waiting versions whose content this device means to fetch. Those that it
// has put off, since they are replaced, count too: their successors may be lost. So do those that
// do not fit, except on a new device, which never held them and may never have room.
func (e *erasure) wanted() causal.Set {
	w := &e.r.wants
	dots := w.lacking().Union(w.History)
	if !e.r.catchUp.joined {
		dots = dots.Union(w.Unfit)
	}
	return dots.Intersect(e.waiting())
}

// advancing reports whether some versions may be about to show, with nothing more from a peer.
func (e *erasure) advancing() bool { return e.r.archive.firm.Busy() || e.r.archive.firm.Tangled() }

// moreToShow reports whether that is so, or a checkpoint is being installed, or a member has,
// or may have, content that this device waits for.
func (e *erasure) moreToShow() bool {
	wanted := e.wanted()
	none, _ := e.r.book.Count(wanted)
	return e.advancing() || e.r.archive.staging() || !none.Includes(wanted) || e.unheard()
}

// unheard reports whether a save waits that is known to be synced, and some member has yet to supply all that it can.
func (e *erasure) unheard() bool {
	a := &e.r.archive
	return len(a.tree.Waiting.Intersect(a.firm.KnownSynced()).Minus(a.firm.Empty())) > 0 && !e.r.catchUp.askedEveryone()
}

// hides reports whether the folder may lack a synced version because of the erasure.
func (e *erasure) hides() bool { return len(e.awaited().Intersect(e.r.archive.tree.Waiting)) > 0 }

// misleads reports whether a peer that refills from this device's report might. The folder
// here can be right before the report has the content, or the headers, that made it so.
func (e *erasure) misleads() bool {
	return e.hides() || len(e.unvouched().Minus(e.r.archive.firm.Placeholders())) > 0
}

// stalled reports whether the refill needs a member that is out of reach.
func (e *erasure) stalled() bool {
	left := e.awaited().Minus(e.r.archive.tree.Past)
	for f := range e.r.peers.flows() {
		left = left.Minus(f.report.Content)
	}
	return len(left) > 0
}
