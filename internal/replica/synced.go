package replica

import "lockbox/internal/rules/causal"

// Receipts, barriers, the status and a leave all ask this file whether a version is synced. Whether it is
// deposited is in depot_level.go.

// owed returns the current versions and the deletions that this device answers for:
// those that it has written, or whose content it has or had. Its own changes that have yet to
// take effect are among them, unless they are lost, or may have been torn by a crash.
func (a *archive) owed() causal.Set {
	r := a.r
	ours := r.book.Content.Union(r.committer.undurable()).Union(r.author.written).Union(r.author.unsent).Union(r.wants.damaged).Union(a.stranded)
	waiting := a.own(a.tree.Waiting.Minus(a.firm.Waived()))
	torn, _ := r.book.Count(waiting.Minus(r.author.written))
	return a.tree.Shown.Union(a.tree.Strikes.Minus(a.log.Covered()).Intersect(a.log.Frontier.Dots())).Intersect(ours).Union(waiting.Minus(torn))
}

// unsynced returns those of some versions that two members could not each show: they lack a second
// copy that is not blocked, or follow one that does.
func (a *archive) unsynced(among causal.Set) causal.Set {
	elsewhere := a.r.heldAfar(among)
	// A member has a deletion along with its header, even once a checkpoint has let it forget that.
	deletions := among.Intersect(a.tree.Strikes).Intersect(a.r.book.Content).Minus(a.log.Covered())
	for _, p := range a.r.book.Peers {
		elsewhere = elsewhere.Union(deletions.Intersect(p.Headers).Minus(p.Blocked))
	}
	return a.unsyncedWith(among, elsewhere)
}

// unsyncedWith is unsynced for a leave. Beside the reported copies, which a member that leaves too
// withdraws, it counts only afar: what members out of reach have stated afresh.
func (a *archive) unsyncedWith(among, afar causal.Set) causal.Set {
	book := &a.r.book
	among = among.Minus(a.voidCuts())
	none, one := book.Count(among)
	// The header of a move or touch is its copy, if no member has the bytes that it names.
	tweaks := none.Intersect(a.tree.Shown).Minus(a.tree.Files).Minus(a.r.committer.undurable())
	for _, p := range book.Peers {
		none = none.Minus(tweaks.Intersect(p.Headers).Minus(p.Blocked))
	}
	return none.Union(one).Union(book.Stuck(among)).Minus(afar).Union(among.Intersect(a.firm.Pending()))
}

// voidCuts returns the cuts that were made for lost saves. They stay pending with those, and have nothing to sync.
func (a *archive) voidCuts() causal.Set { return a.firm.Waived().Intersect(a.firm.Empty()) }

// Lone returns the current files that are here and not synced. Call it inside View.
func (r *Replica) Lone() causal.Set {
	a := &r.archive
	return a.unsynced(a.owed()).Intersect(a.tree.Files).Intersect(r.book.Content.Union(r.committer.undurable()))
}
