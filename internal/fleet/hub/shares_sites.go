package hub

// A home of 0.2.1 or earlier knows no sites. It leaves its pieces with the hubs that would be its
// keepers without them, and asks those first. So the hubs that sites have passed over hold such a
// home's pieces too, and give them out as any former keeper does: on the keepers' word.

import (
	"context"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// passOnPauses wait for a home's deposits with the other hubs, which may be far away.
var passOnPauses = []time.Duration{time.Second, 6 * time.Second}

var errOldAdmin = wire.Refuse(wire.Full, "it has passed the record on, but is not one of the circle's keepers: upgrade Lockbox, which finds those by their sites")

// passedOver reports whether this hub is no keeper, but is to hold a piece under a ticket.
func (s *shares) passedOver(pl *placement, t share.Ticket) bool {
	return !pl.keeps(nil) && slices.Contains(keysOf(t.Holders(pl.list)), org.KeyOf(s.key))
}

func keysOf(hubs []org.Hub) (keys []org.Key) {
	for _, hub := range hubs {
		keys = append(keys, hub.Key)
	}
	return keys
}

// passOn tells the keepers of a deposit, if its home does not know them all.
func (s *shares) passOn(t share.Ticket, seal share.Seal) {
	if len(t.Holders(s.list.get())) <= keepers.Count {
		return
	}
	s.peers.running.Go(func() {
		for _, pause := range passOnPauses {
			if ctx := s.peers.ctx; pace.Sleep(ctx, pause) {
				s.offerMend(ctx, &wire.Mend{Home: t.Home, Generation: t.Generation, Seal: seal})
				_ = s.tend(ctx, t.Home) // The next sweep tries again, and reports a failing disk.
			}
		}
	})
}

// hearSeal takes the seal that passOn has sent, if it has.
func (s *shares) hearSeal(m *wire.Mend) error {
	if m.Seal == (share.Seal{}) {
		return nil
	}
	return s.update(m.Home, func(e *vault.Entry, _ bool) bool {
		held, err := e.Ticket.Peek()
		before := e.Account.Seal
		if err == nil && !held.KnowsSites() {
			noteSeal(e, m.Seal)
		}
		return e.Account.Seal != before
	})
}

// tendPassedOver is tend for a piece that is passedOver. The piece goes once its home knows sites.
func (s *shares) tendPassedOver(ctx context.Context, t share.Ticket) error {
	s.clearDoubt(ctx, t.Home)
	s.offerMend(ctx, &wire.Mend{Home: t.Home, Generation: t.Generation})
	list, answers := s.poll(ctx, t.Home)
	upgraded := true
	for _, answer := range answers {
		if answer == nil || !answer.Sound {
			return nil
		}
		upgraded = upgraded && answer.KnowsSites
	}
	if upgraded {
		return s.erase(t.Home)
	}
	// From now on a keeper that has no piece may have erased it: see keepersVouch.
	holders := keysOf(t.Holders(list))
	return s.update(t.Home, func(e *vault.Entry, known bool) bool {
		news := known && !slices.Equal(e.Account.Keepers, holders)
		e.Account.Keepers = holders
		return news
	})
}

// misleads reports whether an admin who knows no sites would take this hub's word for a keeper's,
// under the policy that counts only those.
func (s *shares) misleads(updates []dossier.Update) bool {
	return s.register.Policy().NeedsHub() && slices.ContainsFunc(updates, func(u dossier.Update) bool {
		return slices.Contains(keysOf(keepers.PassedOver(s.list.get(), u.Circle)), org.KeyOf(s.key))
	})
}
