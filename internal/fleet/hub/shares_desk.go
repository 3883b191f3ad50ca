package hub

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// listShares answers an admin. With displaced, a home's ticket is followed by those of its other generations.
func (s *shares) listShares(c *wire.Conn, m *wire.ListShares) (page *wire.Shares, err error) {
	homes := m.Homes
	if len(homes) == 0 {
		if homes, err = s.vault.All(m.Shelf); err != nil {
			return nil, err
		}
	}
	page = &wire.Shares{}
	for _, home := range homes {
		e, err := s.shown(home, c)
		switch {
		case err != nil:
			return nil, err
		case e == nil || s.unclaimed(e) || e.Standby != nil && !m.Tickets:
		case !m.Tickets:
			e.Account.Hub = org.KeyOf(s.key)
			page.Held = append(page.Held, wire.Held{Account: share.Sign(e.Account, s.key)})
		// The root key is not asked to remake what no keeper may hold.
		case e.Ticket != nil && (len(m.Homes) > 0 || !s.knowsRemoved(home) && !s.outOfTouch(e)):
			page.Held = append(page.Held, wire.Held{Ticket: e.Ticket, Testimony: testimony(e)})
			page.Held = append(page.Held, heldBeside(e)...)
		}
	}
	return page, nil
}

func heldBeside(e *vault.Entry) (held []wire.Held) {
	for _, d := range e.Displaced {
		if d.Ticket != nil {
			sound := d.Piece != nil && e.Current()
			held = append(held, wire.Held{Ticket: d.Ticket, Testimony: wire.Testimony{Sound: sound, Whole: sound && d.Piece.Whole}})
		}
	}
	return held
}

// listSeals answers an admin who lists the fleet.
func (s *shares) listSeals(m *wire.ListSeals) (*wire.Seals, error) {
	homes, err := s.vault.Homes(m.Shelf)
	if err != nil {
		return nil, err
	}
	page := &wire.Seals{}
	for _, home := range homes {
		e, err := s.get(home)
		if err != nil {
			return nil, err
		} else if e != nil {
			page.Homes = append(page.Homes, wire.SealOf(e.Account))
		}
	}
	return page, nil
}

// outOfTouch reports whether the hub has only a plea, from a circle that it has since left to its keepers. It cannot tell if that was a member's.
func (s *shares) outOfTouch(e *vault.Entry) bool {
	r := s.store.open(e.Account.Home.Circle)
	defer s.store.release(r)
	return e.Piece == nil && r.dossier().Log.Len() == 0 && !r.placement().keeps(nil)
}

func (s *shares) knowsRemoved(home share.Home) bool {
	device, _ := s.store.dossier(home.Circle).Log.Device(home.Device)
	return isGone(device)
}

// restore takes pieces that the root key has remade.
func (s *shares) restore(ctx context.Context, admin *org.Cert, m *wire.Restore) (*wire.Restored, error) {
	r, err := m.Restoration.Open()
	if err != nil || r.Root != s.register.CurrentRoot() || r.Hub != org.KeyOf(s.key) {
		return nil, errors.New("only the root key can restore shares")
	}
	s.peers.follow() // The list may have changed a moment ago.
	restored := &wire.Restored{}
	var mu sync.Mutex
	var deposits errgroup.Group
	deposits.SetLimit(homesAtOnce)
	for _, d := range r.Deposits {
		deposits.Go(func() error {
			t, _ := d.Ticket.Peek() // The deposit checks it.
			// A standby's piece needs the owner's signature at each release anyway.
			mark := func(e *vault.Entry) { e.Unproven = slices.Contains(r.Lost, t.Home) && !t.ForStandby() }
			if home, refusal := s.deposit(ctx, d, r.Once, mark); refusal == nil {
				mu.Lock()
				defer mu.Unlock()
				restored.Homes = append(restored.Homes, home)
			}
			return nil
		})
	}
	_ = deposits.Wait()
	for _, d := range r.Beside {
		if home, kept := s.depositBeside(d); kept && !slices.Contains(restored.Homes, home) {
			restored.Homes = append(restored.Homes, home)
		}
	}
	s.log.Info("the root key restored shares", "admin", admin.Name, "homes", len(restored.Homes), "removed_devices_too", r.Once)
	return restored, nil
}

// depositBeside needs no look at the log: the piece is released and erased only with the sound one that it joins.
func (s *shares) depositBeside(d share.Deposit) (home share.Home, kept bool) {
	t, err := openTicket(d.Ticket)
	if err != nil {
		return home, false
	}
	if err := s.update(t.Home, func(e *vault.Entry, _ bool) bool { kept = e.KeepBeside(d); return kept }); err != nil {
		_ = s.failed(err)
		return home, false
	}
	return t.Home, kept
}
