package replica

import "time"

// settleRest is the pause after settling the tree, for each version or name gone through.
// It is at least five times what that takes.
const settleRest = 200 * time.Microsecond

func (m *mender) noteBacklog() {
	if r := m.r; !r.archive.tree.Settled() {
		m.r.alarms[Mend].Within(max(m.restUntil.Sub(r.cfg.Now()), 0))
	}
}

// settle makes the changes to crowded names that the tree has put off, if it is time. It
// reports whether none is left. It lets go of the lock while the folder is counted afresh.
func (m *mender) settle() bool {
	r, tree := m.r, m.r.archive.tree
	if !tree.Settled() && !r.cfg.Now().Before(m.restUntil) {
		work := tree.Settle()
		for tree.Recounting() && r.health.err == nil {
			if r.mu.Yield(); tree.Recounting() { // One that has been upset starts again after the rest.
				work += tree.Settle()
			}
		}
		m.restUntil = r.cfg.Now().Add(time.Duration(work) * settleRest)
	}
	return tree.Backlog() == 0
}
