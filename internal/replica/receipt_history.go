package replica

import (
	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
)

// UnsyncedFor returns a receipt for what this device has written for a cause and has yet to sync, or nil if there
// is none. A restore or an undo that is tried again finds its work done, and must still wait for that.
func (r *Replica) UnsyncedFor(cause causal.Cause) *Receipt {
	r.mu.LockFor(lane.Bulk)
	defer r.mu.Unlock()
	var dots causal.Set
	for v := range r.each(r.archive.unsynced(r.archive.owed())) {
		if v.Author == r.self && v.Intent.Cause == cause {
			dots.Add(v.Dot)
		}
	}
	if len(dots) == 0 {
		return nil
	}
	receipt := new(Receipt)
	receipt.addOwed(r)
	for level := range receipt.left {
		receipt.left[level] = receipt.left[level].Intersect(dots)
	}
	return receipt
}
