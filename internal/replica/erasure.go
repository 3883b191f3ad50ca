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
// waits may have been synced, if its marks had yet to become durable.
// A later waiver does not excuse it, since that may come from an old disk of its author's.
func (e *erasure) begin() {
	e.dots = e.r.wants.damaged.Union(e.waiting().Minus(e.r.archive.firm.Waived()))
}

// waiting returns the versions that have not taken effect, placeholders among them.
func (e *erasure) waiting() causal.Set {
	a := &e.r.archive
	return a.tree.Waiting.Union(a.firm.Placeholders())
}

// left returns those that have not come back.
func (e *erasure) left() causal.Set {
	r := e.r
	return e.dots.Intersect(r.wants.damaged).Union(e.dots.Intersect(e.waiting()).Minus(r.book.Content))
}

// awaited returns the erased versions that a member may yet supply. What every member
// has said that it lacks is damage from then on.
func (e *erasure) awaited() causal.Set {
	r := e.r
	if len(e.dots) == 0 {
		return nil
	}
	if e.dots = e.left(); r.catchUp.askedEveryone() {
		none, _ := r.book.Count(e.dots)
		e.dots = e.dots.Minus(none)
	}
	return e.dots
}

// hides reports whether the folder may lack a synced version because of the erasure.
func (e *erasure) hides() bool { return len(e.awaited().Intersect(e.r.archive.tree.Waiting)) > 0 }

// stalled reports whether the refill needs a member that is out of reach.
func (e *erasure) stalled() bool {
	left := e.awaited().Minus(e.r.archive.tree.Past)
	for f := range e.r.peers.flows() {
		left = left.Minus(f.report.Content)
	}
	return len(left) > 0
}
