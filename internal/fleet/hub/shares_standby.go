package hub

// A standby's piece is kept, mended and restored as a member's is. But no device ever deposits it again,
// only a rescue is given it, and hubs and admins before version 5 are not shown that it is there.

import (
	"cmp"
	"context"
	"time"

	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// pieceOutlasts is how long a rescue can still open the inventories of a standby that has been evicted.
const pieceOutlasts = 30 * 24 * time.Hour

// entitled reports whether keepers are to hold pieces for a key: a member's own, or those of a live standby.
func entitled(log *circle.Log, t share.Ticket) bool {
	device, _ := log.Device(t.Home.Device)
	if t.ForStandby() {
		return device.State == circle.Standby
	}
	return device.State == circle.Member
}

// entitles is entitled for the ticket of an entry, which may be nil.
func entitles(log *circle.Log, e *vault.Entry) bool {
	if e == nil {
		return false
	}
	t, err := e.Ticket.Peek()
	return err == nil && entitled(log, t)
}

// updateDevice is update for what a device may do under its own key. Whoever has had a standby's key cannot touch its entry with it.
func (s *shares) updateDevice(home share.Home, change func(e *vault.Entry, known bool) bool) error {
	return s.update(home, func(e *vault.Entry, known bool) bool { return e.Standby == nil && change(e, known) })
}

// shown is get, but leaves out a standby for a caller that would take it for a device.
func (s *shares) shown(home share.Home, to *wire.Conn) (*vault.Entry, error) {
	e, err := s.get(home)
	if e != nil && e.Standby != nil && to != nil && to.Before5() {
		return nil, err
	}
	return e, err
}

func (s *shares) isStandby(home share.Home) bool {
	device, _ := s.store.dossier(home.Circle).Log.Device(home.Device)
	return device.Standby
}

// lodge takes from a member the piece of a standby that it is about to make, or the ticket of one that this hub has lost.
func (s *shares) lodge(ctx context.Context, c *wire.Conn, member circle.DeviceID, m *wire.Lodge) *wire.Refusal {
	t, err := openTicket(m.Ticket)
	if err != nil || !t.ForStandby() || t.Generation != share.First || m.Piece != nil && !t.Commits(org.KeyOf(s.key), *m.Piece) {
		return wire.Refuse(wire.Denied, "that is not a standby's ticket with this hub's piece")
	}
	r := s.store.open(t.Home.Circle)
	defer s.store.release(r)
	if s.unlisted() != nil || !r.placement().keeps(nil) {
		return errNotKeeper
	}
	user, refusal := s.sponsor(ctx, &session{device: member, room: r}, m.Records)
	if refusal != nil {
		return refusal
	}
	if m.Piece != nil {
		if refusal := s.recall(ctx, &wire.Policy{Rescuing: m.Notice}); refusal != nil {
			return refusal
		} else if !s.register.Rescuing().AllowsRescue() {
			return errNoRescues
		}
	}
	err = s.update(t.Home, func(e *vault.Entry, known bool) bool {
		log := r.dossier().Log
		_, joined := log.Device(t.Home.Device)
		switch {
		case known && e.Standby == nil, (joined || m.Piece == nil) && !entitled(log, t):
			refusal = wire.Refuse(wire.Denied, "that key is no live standby of the circle")
			return false
		case e.Piece != nil || e.Ticket != nil && m.Piece == nil:
			return false
		case m.Piece == nil:
			e.Ticket = m.Ticket
			return true
		case !s.turnsOf(user, true).Allow():
			refusal = wire.Refuse(wire.Denied, "this user has made too many standbys of late")
			return false
		}
		e.Account.Hub, e.Account.Keepers = org.KeyOf(s.key), keysOf(keepers.Of(r.placement().list, r.id))
		e.Keep(share.Deposit{Ticket: m.Ticket, Piece: *m.Piece})
		e.Reserved, e.Standby = now(), cmp.Or(e.Standby, &vault.Standby{})
		e.Standby.Lodged = cmp.Or(e.Standby.Lodged, now())
		return true
	})
	if err != nil {
		return s.failed(err)
	} else if refusal == nil {
		c.Write(0, &wire.Done{})
	}
	return refusal
}

// sponsor returns the user of a member that lodges. A circle that is being founded gets no room
// until it starts, so that a home which is thrown away before then leaves no member behind.
func (s *shares) sponsor(ctx context.Context, d *session, records [][]byte) (user string, _ *wire.Refusal) {
	if len(records) <= 1 { // Hearing more does this.
		if v := s.peers.consult(ctx, d.room); d.room.dossier().Log.Len() == 0 {
			return s.founder(d, records, v)
		}
	} else if refusal := s.hearRecords(ctx, share.HomeOf(d.room.id, d.device), records); refusal != nil {
		return "", refusal
	}
	known := d.room.dossier()
	if !known.Log.Live(d.device) {
		return "", errNotMember
	}
	return known.User(), s.shutOut(known.Log)
}

// recallStandby adds what the other keepers remember of a standby, once this hub has been given its piece again.
func (s *shares) recallStandby(ctx context.Context, r *room, t share.Ticket) error {
	if !t.ForStandby() {
		return nil
	}
	all, _ := s.survey(ctx, r, &wire.ListStandbys{Homes: []share.Home{t.Home}})
	told := all.Of(t.Home)
	return s.updateInTurn(t.Home, func(e *vault.Entry, _ bool) bool {
		if e.Standby == nil {
			return false
		}
		e.Standby.Lodged = share.Earliest(e.Standby.Lodged, told.Lodged)
		if told.Stale {
			e.Account.Seal = e.Account.Seal.Break(t.Generation)
		}
		for _, rescue := range told.Rescues {
			e.Standby.Note(rescue) // Each use checks the approval again.
		}
		return true
	})
}

// retired reports whether an entry is that of a standby which has been removed. The hub may have handed its log over since.
func (s *shares) retired(e *vault.Entry) bool {
	if e.Standby == nil {
		return false
	}
	device, known := s.store.dossier(e.Account.Home.Circle).Log.Device(e.Account.Home.Device)
	return isGone(device) || e.Standby.Removed != 0 && !known
}

// retire dates the removal of a standby, and erases its piece and ticket once they have outlasted that. It reports a change.
func (s *shares) retire(e *vault.Entry) bool {
	order, _ := s.register.Order(s.store.dossier(e.Account.Home.Circle).Log)
	news := e.Standby.Removed == 0
	if news {
		e.Standby.Removed = now()
	}
	if e.Ticket != nil && (order != nil || time.Since(e.Standby.Removed.Time()) > pieceOutlasts) {
		e.Erase()
		return true
	}
	return news
}

// standbysJoined has the other keepers make any piece that they missed, for the standbys in a log's last records.
// Of a log that is wholly new here, that is due only for a piece that came before its circle.
func (s *shares) standbysJoined(log *circle.Log, last int) {
	for _, r := range log.Records()[log.Len()-last:] {
		if r.ForStandby() && log.Serves(r.Subject) {
			s.peers.running.Go(func() {
				home := share.HomeOf(log.ID(), r.Subject)
				if e, _ := s.get(home); last < log.Len() || e != nil && e.Reserved != 0 {
					_ = s.tend(s.peers.ctx, home) // The next sweep tries again, and reports a failing disk.
				}
			})
		}
	}
}
