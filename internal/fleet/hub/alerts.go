package hub

import (
	"sync"
	"time"

	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// alerts counts what an admin should look into.
type alerts struct{ openEvictions, unsynced, unsealed int }

// alerts covers the circles that this hub keeps.
func (s *server) alerts() (a alerts) {
	var g glance
	for r := range s.store.all {
		if !r.placement().keeps(nil) || !g.take(r, true) {
			continue
		}
		a.openEvictions += len(g.summary.Waiting)
		g.addContacts(time.Now())
		for _, m := range g.members {
			if (dossier.Sieve{Unsynced: true}).Passes(m) {
				a.unsynced++
			}
			if !s.shares.sealOf(share.HomeOf(r.id, m.ID)).Intact() {
				a.unsealed++
			}
		}
	}
	return a
}

func (d *desk) listUnsealed(m *wire.ListUnsealed) *wire.Unsealed {
	asked, answer := map[wire.HomePrint]bool{}, &wire.Unsealed{}
	for rest := m.Also; len(rest) >= len(wire.HomePrint{}); rest = rest[len(wire.HomePrint{}):] {
		asked[wire.HomePrint(rest)] = true
	}
	for r := range d.store.all {
		if !r.placement().keeps(nil) {
			continue
		}
		for _, member := range r.dossier().Log.Members() {
			home := share.HomeOf(r.id, member.ID)
			if seal := d.shares.sealOf(home); !seal.Intact() || asked[wire.PrintOf(home)] {
				answer.Homes.Add(wire.PrintOf(home), seal)
			}
		}
	}
	return answer
}

// A sealCache has the seal of each home whose file has been read in this run.
type sealCache struct {
	mu    sync.Mutex
	homes map[wire.HomePrint]share.Seal
}

func (c *sealCache) set(home share.Home, seal share.Seal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.homes == nil {
		c.homes = map[wire.HomePrint]share.Seal{}
	}
	c.homes[wire.PrintOf(home)] = seal
}

// sealOf gives no word of a home whose file cannot be read.
func (s *shares) sealOf(home share.Home) share.Seal {
	if s.register.Policy() == nil {
		return share.Seal{}
	}
	s.seals.mu.Lock()
	seal, ok := s.seals.homes[wire.PrintOf(home)]
	s.seals.mu.Unlock()
	if !ok {
		_ = s.update(home, func(e *vault.Entry, _ bool) bool {
			seal = e.Account.Seal
			s.seals.set(home, seal) // Even if it has no file.
			return false
		})
	}
	return seal
}
