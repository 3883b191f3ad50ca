package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"lockbox/internal/rules/causal"
)

var errEntrusted = errors.New("the depot does not supply all that it needs: switch on the device that saved it")

// entrusted returns the current contents in members' parcels that no third member has or can collect, and
// that are not here. The depot would drop them at this device's leave, and their depositor may be lost.
func (r *Replica) entrusted() (dots causal.Set) {
	a, listing := &r.archive, &r.depot.listing
	absent := a.tree.Files.Union(a.tree.Waiting.Minus(a.firm.Waived())).Minus(r.book.Content)
	for _, it := range listing.Items() {
		if it.Label == nil || it.Garbage || it.Damaged || !listing.ByMember(it) || !slices.Contains(it.Slips, r.self) {
			continue
		}
		whole := it.Label.Whole
		only := whole.Intersect(absent).Union(whole.Minus(a.log.Frontier.Within(whole)).Minus(a.forkedOf(whole)))
		for _, p := range r.book.Peers {
			if p.ID != it.Depositor {
				only = only.Minus(p.Content).Minus(listing.KeptFor(p.ID).Content)
			} else if slices.Contains(r.peers.inReach(), p.ID) {
				only = only.Minus(p.Content)
			}
		}
		dots.AddAll(only)
	}
	return dots
}

// CollectEntrusted fetches the deposits that would be lost with this device's leave, even on a metered link.
func (r *Replica) CollectEntrusted(ctx context.Context) error {
	return r.clock.Await(ctx, func() (bool, error) {
		dots := r.entrusted()
		switch r.askFor(dots); {
		case len(dots) == 0:
			return true, nil
		case r.depot.open() == nil:
			return true, cmp.Or(r.health.usable(), r.pausedErr(), ErrNoDepot)
		case r.space.Full() || r.wants.Unfit.Includes(dots):
			return true, errNoRoom
		case len(r.archive.log.Frontier.Within(dots).Intersect(r.depot.offered().Minus(r.wants.Unfit).Union(r.committer.undurable()))) == 0:
			return true, naming(errEntrusted, r.archive.tree, dots)
		}
		return false, r.health.usable()
	})
}
