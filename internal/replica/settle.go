package replica

import "time"

// settleRest is the pause after settling the tree, for each version or name gone through.
// It is at least five times what that takes.
const settleRest = 200 * time.Microsecond

func (rc *reconciler) noteBacklog() {
	rc.r.noteUnitChores()
	if r := rc.r; !r.archive.tree.Settled() {
		rc.r.alarms[Reconcile].Within(max(rc.restUntil.Sub(r.cfg.Now()), 0))
	}
}

// settle makes the changes to crowded names that the tree has put off, if it is time. It
// reports whether none is left. It lets go of the lock while the folder is counted afresh.
func (rc *reconciler) settle() bool {
	r, tree := rc.r, rc.r.archive.tree
	if !tree.Settled() && !r.cfg.Now().Before(rc.restUntil) {
		work := tree.Settle()
		for tree.Recounting() && r.health.err == nil {
			if r.mu.Yield(); tree.Recounting() { // One that has been upset starts again after the rest.
				work += tree.Settle()
			}
		}
		rc.restUntil = r.cfg.Now().Add(time.Duration(work) * settleRest)
	}
	return tree.Backlog() == 0
}
