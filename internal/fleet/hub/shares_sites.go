package hub

// A home of 0.2.1 or earlier knows no sites. It leaves its pieces with the hubs that would be its
// keepers without them, and asks those first. So the hubs that sites have passed over hold such a
// home's pieces too. Those are spare: an eviction is accepted without them, so they are given out
// only on the word of two keepers.

import (
	"context"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// passOnPauses wait for a home's deposits with the other hubs, which may be far away.
var passOnPauses = []time.Duration{time.Second, 6 * time.Second}

// passedOver reports whether this hub is no keeper, but is to hold a piece under a ticket.
func (s *shares) passedOver(pl *placement, t share.Ticket) bool {
	return !pl.keeps(nil) && slices.Contains(keysOf(t.Holders(pl.list)), org.KeyOf(s.key))
}

// recast fits an entry to this hub's part in the list, and reports whether that changed it.
// A spare piece does not become a keeper's until the others or the root key have vouched for it.
func (s *shares) recast(e *vault.Entry) bool {
	list, self := s.list.get(), org.KeyOf(s.key)
	if e.Piece == nil || e.Once != 0 || !e.Spare && !list.HasSites() {
		return false
	}
	ticket, _ := e.Ticket.Peek() // It was checked when the piece came.
	if ticket.KnowsSites() {
		return false
	}
	holders := keysOf(ticket.Holders(list))
	switch kept := slices.Contains(keepers.First(holders), self); {
	case e.Spare && kept:
		e.Spare, e.Heirs, e.Doubted = false, nil, true
	case !e.Spare && !kept && slices.Contains(holders, self):
		e.Spare, e.Account.Keepers = true, holders
	default:
		return false
	}
	return true
}

// dated adds to a keeper's testimony how long it would remember an eviction for.
func (s *shares) dated(home share.Home, t wire.Testimony) wire.Testimony {
	if !t.Sound && s.list.get().HasSites() {
		since, _ := s.memory.Since()
		if t.Since = share.At(time.Unix(since, 0)); s.knowsRemoved(home) {
			t.Since = now()
		}
	}
	return t
}

// vouchForSpare reports whether two keepers cannot have accepted the device's eviction. Each has a
// sound piece, or has been a keeper and forgotten nothing since the device deposited this one.
func vouchForSpare(e *vault.Entry, answers map[org.Key]*wire.Testimony) bool {
	witnesses := 0
	for hub, answer := range answers {
		if answer != nil && (answer.Sound || slices.Contains(e.Heirs, hub) && answer.Since < e.Account.Running.Time) {
			witnesses++
		}
	}
	return witnesses > keepers.Count/2
}

func keysOf(hubs []org.Hub) (keys []org.Key) {
	for _, hub := range hubs {
		keys = append(keys, hub.Key)
	}
	return keys
}

// passOn tells the keepers of a deposit or a broken seal, if its home does not know them all. It does not wait.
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
	return s.update(m.Home, func(e *vault.Entry, known bool) bool {
		held, _ := e.Ticket.Peek() // A removed home has none.
		before := e.Account.Seal
		if known && !held.KnowsSites() {
			noteSeal(e, m.Seal)
		}
		return e.Account.Seal != before
	})
}

// tendPassedOver is tend for a piece that is passedOver. The piece goes once its home knows sites.
func (s *shares) tendPassedOver(ctx context.Context, t share.Ticket) error {
	s.clearDoubt(ctx, t.Home)
	s.offerMend(ctx, &wire.Mend{Home: t.Home, Generation: t.Generation})
	_, answers := s.poll(ctx, t.Home)
	for _, answer := range answers {
		if answer == nil || !answer.Sound || !answer.KnowsSites {
			return nil
		}
	}
	return s.erase(t.Home)
}
