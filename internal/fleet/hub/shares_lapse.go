package hub

import (
	"slices"

	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
)

// lapse starts an account again if a change of hubs has left a gap in it, and reports whether it did.
//
// Admins take enough keepers' silence to mean that nothing happened, since any unlock needs one of them.
// That is untrue of a time when this hub was no keeper, or when a hub that has gone could unlock alone.
func (s *shares) lapse(e *vault.Entry) bool {
	list, self := s.list.get(), org.KeyOf(s.key)
	keeps := func(list *org.HubList) bool {
		return slices.Contains(keysOf(keepers.Of(list, e.Account.Home.Circle)), self)
	}
	gap := func(n *org.Notice) bool {
		switch serial := n.List.Serial; {
		case serial < e.Listed || serial > list.Serial || !n.List.IsHub(self):
			return false
		case len(n.List.Hubs) == 1:
			return serial > e.Listed && len(n.Retired) > len(n.Added)
		default:
			return serial < list.Serial && !keeps(n.List)
		}
	}
	if e.Listed >= list.Serial || !slices.ContainsFunc(s.register.Changes(), gap) || !keeps(list) {
		return false
	}
	e.Listed, e.Account.Since = list.Serial, now()
	e.ForgetClosed()
	return true
}
