package replica

import (
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// reprieves has versions that stay in history for a moment, although history is off.
type reprieves map[causal.Dot]time.Time

// Reprieve keeps a version restorable for a while, should it be replaced or deleted, unless it is purged.
// A restart forgets that.
func (r *Replica) Reprieve(d causal.Dot, while time.Duration) {
	if r.cfg.Retention.Age != folder.None {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.historian.reprieves == nil {
		r.historian.reprieves = reprieves{}
	}
	r.historian.reprieves[d] = r.cfg.Now().Add(while)
}

// reprieved returns the versions whose time is not up, and arranges a thinning for when one's is.
func (h *historian) reprieved() (dots causal.Set) {
	now := h.r.cfg.Now()
	for d, end := range h.reprieves {
		if now.Before(end) {
			dots.Add(d)
			h.r.alarms[Upkeep].By(end.Add(time.Second))
		} else {
			delete(h.reprieves, d)
			h.backlog.Versions++
		}
	}
	return dots
}
