package hub

// A hub that is removed while out of reach erases nothing, and would go on unlocking a device whose eviction the
// others have accepted. Once such hubs have enough for that, the share counts as known, and its device draws another.

import (
	"slices"

	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
)

// holdersOf returns the generation of an entry's share, and the hubs that are known to have been given a piece of it.
func holdersOf(e *vault.Entry) (share.Generation, []vault.FormerKeeper) {
	ticket, err := e.Ticket.Peek()
	if err != nil || e.Piece == nil {
		return 0, nil
	}
	holders := slices.Clone(e.Former)
	for _, hub := range e.Account.Keepers {
		holders = append(holders, vault.FormerKeeper{Hub: hub, Whole: len(e.Account.Keepers) < keepers.Count})
	}
	return ticket.Generation, holders
}

// noteFormer takes what holdersOf gave before a change of the entry.
func noteFormer(e *vault.Entry, generation share.Generation, holders []vault.FormerKeeper) {
	e.Former = nil
	if ticket, err := e.Ticket.Peek(); err == nil && ticket.Generation == generation {
		for _, h := range holders {
			if !slices.Contains(e.Account.Keepers, h.Hub) {
				e.Former = append(e.Former, h)
			}
		}
	}
}

// breakAstray breaks the seal if hubs that were removed unreached could unlock the home, and reports whether it did.
func (s *shares) breakAstray(e *vault.Entry, generation share.Generation, holders []vault.FormerKeeper) bool {
	if e.Account.Seal.Broken >= generation {
		return false
	}
	var astray []org.Key
	whole := false
	for _, h := range holders {
		if s.register.Unreached(h.Hub) {
			astray, whole = append(astray, h.Hub), whole || h.Whole
		}
	}
	if !whole && len(astray) < keepers.Count-1 {
		return false
	}
	e.Account.Seal = e.Account.Seal.Break(generation)
	e.ForgetClosed() // Admins are told that they cannot know, since those hubs may be gone for good.
	return true
}
