package replica

import "time"

// settleRest is the pause after settling the tree, for each version or name gone through.
// It is at least five times what that takes.
const settleRest = 200 * time.Microsecond

func (m *mender) noteBacklog() {
	if r := m.r; !r.archive.tree.Settled() {
		m.due.within(r, Mend, max(m.restUntil.Sub(r.cfg.Now()), 0))
	}
}

// settle makes the changes to crowded names that the tree has put off, if it is time. It
// reports whether none is left.
func (m *mender) settle() bool {
	r, tree := m.r, m.r.archive.tree
	if !tree.Settled() && !r.cfg.Now().Before(m.restUntil) {
		rest := time.Duration(tree.Settle()) * settleRest
		m.restUntil = r.cfg.Now().Add(rest)
	}
	return tree.Settled()
}
