package replica

import "lockbox/internal/rules/causal"

// Lone returns the current files that are here and not synced. Call it inside View.
func (r *Replica) Lone() causal.Set {
	thin := r.archive.unsynced(r.archive.owed()).Intersect(r.archive.tree.Files)
	return thin.Intersect(r.book.Content.Union(r.committer.undurable())).Minus(r.heldAfar(thin))
}
