package replica

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// A part of a file is not given once a later state of it is known. That state takes effect only with all its
// content, which may be out of reach or too large for this disk. So readers are shown it meanwhile, and read it as
// they would any file that is not here.

var errFollows = fmt.Errorf("%w: its latest state waits for an earlier save by the same program", ErrNotHere)

// Later puts the latest known state of a file in the place of a part of it, and reports whether it has. Call it inside View.
func (r *Replica) Later(e *folder.Entry) bool {
	latest := r.latestState(r.outgrownPart(e))
	if latest == nil {
		return false
	}
	if !r.log.Live(latest.Author) {
		r.alarms[Reconcile].Later() // The members may have yet to be asked for it.
	}
	// A reader has waited for what was on its way as it came: see awaitChanges. This state is news since then.
	if first := r.followed(latest); len(first) > 0 && r.catchUp.advances(first) {
		return false
	}
	e.ShowAs(latest)
	return true
}

// LaterByID is Later for the state that has an id, which it may have given before.
func (r *Replica) LaterByID(e *folder.Entry, id string) bool {
	states := r.laterStates(r.outgrownPart(e))
	i := slices.IndexFunc(states, func(v *folder.Version) bool { named, _, _ := v.Byline(); return named.String() == id })
	if i >= 0 {
		e.ShowAs(states[i])
	}
	return i >= 0
}

// OutOfOrder refuses to open a state that Later has given, if it would overtake an earlier change. Call it inside View.
func (r *Replica) OutOfOrder(e *folder.Entry) error {
	if e.Version != nil && r.archive.tree.Waiting.Has(e.Dot) && len(r.followed(e.Version)) > 0 {
		return errFollows
	}
	return nil
}

// outgrownPart is nil in a home that is salvaged, where a part is all that there is to save: see Stale.
func (r *Replica) outgrownPart(e *folder.Entry) *folder.Version {
	if r.cfg.Salvage || len(r.archive.tree.Waiting) == 0 {
		return nil
	}
	return r.archive.tree.OutgrownPart(e)
}

// latestState returns the last of laterStates that is no other side of a conflict, or nil.
func (r *Replica) latestState(part *folder.Version) *folder.Version {
	for _, v := range r.laterStates(part) {
		if r.archive.tree.Ancestors(causal.SetOf(v.Dot)).Has(part.Dot) {
			return v
		}
	}
	return nil
}

// laterStates returns the waiting edits of a part's file, the latest first. It leaves out those that are lost.
func (r *Replica) laterStates(part *folder.Version) []*folder.Version {
	if part == nil {
		return nil
	}
	r.catchUp.noteAllWaiting()
	tree := r.archive.tree
	states := slices.DeleteFunc(slices.Collect(tree.Each(r.mayYetCome(r.catchUp.ChangesTo(part)))), func(v *folder.Version) bool {
		return v.Strike || v.Kind != folder.File || v.Role != folder.Edit
	})
	slices.SortFunc(states, func(a, b *folder.Version) int { return cmp.Compare(b.Order, a.Order) })
	return states
}

// mayYetCome returns those of some versions that wait, apart from saves that have been given up, or were lost with a former member.
// The rest of a part is lost only once every member has denied it.
func (r *Replica) mayYetCome(among causal.Set) causal.Set {
	a := &r.archive
	waiting := among.Intersect(a.tree.Waiting).Minus(a.firm.Waived())
	unheld, _ := r.book.Count(waiting)
	left := unheld.Minus(folder.WrittenBy(a.tree, unheld, r.log.Live))
	return waiting.Minus(left).Union(r.catchUp.UndeniedRests(r.holdings(), left))
}

// followed returns the changes to other files that a waiting version follows, and that are waiting too.
func (r *Replica) followed(v *folder.Version) causal.Set {
	a := &r.archive
	first := causal.SetOf(a.firm.Awaited(v.Dot, math.MaxInt)...).Intersect(a.firm.Waiting()).Minus(a.firm.Waived())
	if len(first) == 0 {
		return nil
	}
	return first.Minus(a.tree.Ancestors(causal.SetOf(v.Dot))).Minus(r.catchUp.ChangesTo(v))
}

// noteAllWaiting tells the machine of the waiting versions that it has not been given, as those of an earlier run. It
// takes them in one hold, since a listing cannot wait between steps. Each is read only once.
func (c *catchUp) noteAllWaiting() {
	tree := c.r.archive.tree
	for v := range tree.Each(tree.Waiting.Minus(c.Changes())) {
		c.NoteChange(v)
	}
	c.publishChanges()
}
