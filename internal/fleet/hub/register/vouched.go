package register

import (
	"slices"

	"lockbox/internal/rules/org"
)

// Vouched reports whether an admin has vouched for hubs that lost their records at some time.
// A time that came from a hub's fast clock excuses no other loss after the admin's word.
func (r *Register) Vouched(lost int64) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.ContainsFunc(r.lists.vouched, func(n *org.Notice) bool { return lost == n.Lost || lost <= min(n.Lost, n.Time) })
}
