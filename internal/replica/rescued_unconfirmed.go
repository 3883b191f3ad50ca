package replica

import (
	"slices"
	"sync"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/deposit"
)

// A rescued machine has no report from the members that are off, so each file that it has taken looks like an only copy.

// syncedBeforeRescue returns the versions that inventories call synced.
func (r *Replica) syncedBeforeRescue() causal.Set {
	firm, taken := &r.archive.firm, r.record.Taken.Headers
	if len(taken) == 0 || !r.log.Rescued(r.self) {
		return nil
	}
	return taken.Minus(firm.Pending().Minus(firm.Believed()))
}

// isSilent reports whether a member has yet to say what it has.
func (r *Replica) isSilent(p *copies.Report) bool {
	m := r.depot.members[p.ID]
	return len(p.Headers) == 0 && (m == nil || !m.Filling)
}

// unconfirmed returns the files among them that are on another member for all that this device knows, since none has reported.
func (r *Replica) unconfirmed() causal.Set {
	if len(r.book.Peers) == 0 || slices.ContainsFunc(r.book.Peers, func(p *copies.Report) bool { return !r.isSilent(p) }) {
		return nil
	}
	return r.syncedBeforeRescue().Intersect(r.archive.tree.Files)
}

// unconfirmedChanges returns those files, with the directories and other changes without content that have come along with them.
func (r *Replica) unconfirmedChanges() causal.Set {
	if files := r.unconfirmed(); len(files) > 0 {
		return files.Union(r.record.Taken.Headers.Minus(r.archive.tree.Files).Intersect(r.elsewhere().Headers))
	}
	return nil
}

// spareSilent takes their content from what is due to members that have not reported. It would pass for the only copy, and keep new saves
// out of the depot. What this device's own changes rest on stays, so that those can be called deposited.
func (r *Replica) spareSilent(demands []deposit.Demand) {
	synced, firm := r.syncedBeforeRescue(), &r.archive.firm
	needed := sync.OnceValue(func() causal.Set { return firm.Ahead(firm.Pending().Minus(r.record.Taken.Headers)) })
	for i := range demands {
		if d := &demands[i]; len(synced) > 0 && r.isSilent(r.book.Peer(d.ID)) {
			spared := synced.Minus(needed()).Intersect(r.archive.tree.Files.Union(r.archive.tree.Past))
			d.Content, d.Shared = d.Content.Minus(spared), d.Shared.Minus(spared)
		}
	}
}

// beyondDeposit returns what a rescue has brought, and this device can do no more to deposit. It may follow content that only a member has.
func (r *Replica) beyondDeposit() causal.Set {
	dots := r.unconfirmed()
	if len(dots)+len(r.leaning()) > 0 {
		dots = dots.Union(r.record.Taken.Headers.Intersect(r.elsewhere().Content))
	}
	return dots
}
