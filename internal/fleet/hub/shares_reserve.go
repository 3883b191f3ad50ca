package hub

// A home that is about to enter a circle leaves its pieces first, while it is in no log. If it then
// fails, nobody sees a member. A reserved piece is released like any other, once a log has its device.

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// These bound the files that one user's failed tries can leave.
const (
	reservationLasts = 90 * 24 * time.Hour
	reservationEvery = 10 * time.Minute
	reservationBurst = 256
	// A sponsor of an earlier release gives no pass, so its guest looks like anyone who knows the circle's id. Those have turns of their own.
	unprovenEvery = 24 * time.Hour
	unprovenBurst = 16
)

var errStranger = wire.Refuse(wire.Denied, "nobody whom the hub knows has let this device in")

// reserve takes the piece of a device that has yet to become a member.
func (s *shares) reserve(ctx context.Context, c *wire.Conn, device circle.DeviceID, m *wire.Reserve) *wire.Refusal {
	t, err := openTicket(m.Deposit.Ticket)
	if err != nil || t.Home.Device != device || t.ForStandby() || len(m.Deposit.Keepers) > keepers.Count {
		return wire.Refuse(wire.Denied, "the deposit is malformed")
	}
	d := &session{device: device, room: s.store.open(t.Home.Circle)}
	defer s.store.release(d.room)
	if s.unlisted() != nil || !d.room.placement().keeps(nil) {
		return errNotKeeper
	}
	user, refusal := s.expected(d, m, s.peers.consult(ctx, d.room))
	if refusal != nil {
		return refusal
	}
	turns := s.turnsOf(user, len(m.Pass) > 0 || d.room.dossier().Log.Len() == 0)
	err = s.update(t.Home, func(e *vault.Entry, known bool) bool {
		log := d.room.dossier().Log
		switch _, former := log.Device(device); {
		case e.Standby != nil:
			refusal = errStranger
			return false
		case log.Live(device):
			refusal = wire.Refuse(wire.Refilling, "it has yet to hear that this device was removed")
			return false
		case former && turns.Allow():
			e.Return = &vault.Return{Deposit: m.Deposit, Seal: m.Seal, Opening: share.Opening{Spell: m.Spell.Name(), Time: now()}, Heads: log.Heads()}
			return true
		case former || known && e.Reserved == 0 || !known && !turns.Allow():
			refusal = wire.Refuse(wire.Denied, "it can reserve no place for this device")
			return false
		}
		e.Keep(m.Deposit)
		e.Reserved, e.Account.Seal = now(), m.Seal
		e.Account.Hub, e.Account.Keepers = org.KeyOf(s.key), m.Deposit.Keepers
		s.noteOpening(&e.Account, &e.Account.Running, m.Spell)
		return true
	})
	if err != nil {
		return s.failed(err)
	} else if refusal == nil {
		c.Write(0, &wire.Done{})
	}
	return refusal
}

func (s *shares) turnsOf(user string, proven bool) *rate.Limiter {
	type key struct {
		user   string
		proven bool
	}
	fresh := rate.NewLimiter(rate.Every(unprovenEvery), unprovenBurst)
	if proven {
		fresh = rate.NewLimiter(rate.Every(reservationEvery), reservationBurst)
	}
	turns, _ := s.reserving.LoadOrStore(key{dossier.Fold(user), proven}, fresh)
	return turns.(*rate.Limiter)
}

// expected returns the user of a device that may found its circle, or that a member or a standby may admit.
func (s *shares) expected(d *session, m *wire.Reserve, v verdict) (user string, _ *wire.Refusal) {
	if known := d.room.dossier(); known.Log.Len() > 0 {
		if members := known.Log.Members(); len(m.Pass) == 0 && len(members) > 0 {
			return known.User(), s.barred(&session{device: members[0].ID, room: d.room})
		}
		pass, err := m.Pass.Open()
		if err != nil || pass.Home != share.HomeOf(d.room.id, d.device) || !known.Log.Live(pass.Sponsor) && !known.Log.Serves(pass.Sponsor) {
			return "", errStranger
		}
		return known.User(), s.shutOut(known.Log)
	}
	return s.founder(d, m.Founding, v)
}

// founder returns the user of a device that may found a circle with some records. It stores nothing.
func (s *shares) founder(d *session, records [][]byte, v verdict) (user string, _ *wire.Refusal) {
	first, refusal := s.checkFounding(d, records, v)
	if refusal != nil {
		return "", refusal
	} else if !first.Log.Live(d.device) {
		return "", errStranger
	}
	return first.User(), nil
}

// settleReturn takes up a former member's reservation once it is back, and drops one that is out of date. It reports a change.
func (s *shares) settleReturn(e *vault.Entry) bool {
	r, home := e.Return, e.Account.Home
	if r == nil {
		return false
	}
	switch log := s.store.dossier(home.Circle).Log; {
	case time.Since(r.Opening.Time.Time()) > reservationLasts:
	case !wire.Have{Heads: r.Heads}.Within(log): // An older log has the device as a member still.
		return false
	case slices.Contains(log.RemovedSince(r.Heads), home.Device):
	case !log.Live(home.Device):
		return false
	default:
		e.Keep(r.Deposit)
		e.Account.Hub, e.Account.Keepers = org.KeyOf(s.key), r.Deposit.Keepers
		e.Account.Running = share.Opening{Spell: r.Opening.Spell, Time: now()}
		noteSeal(e, r.Seal)
	}
	e.Return = nil
	return true
}

func (s *shares) inLog(home share.Home) bool {
	_, known := s.store.dossier(home.Circle).Log.Device(home.Device)
	return known
}

// unclaimed reports whether an entry, which may be nil, is of a device that has not become a member.
func (s *shares) unclaimed(e *vault.Entry) bool {
	return e != nil && e.Reserved != 0 && !s.inLog(e.Account.Home)
}

// tendReservation ends one that has been claimed, and deletes one that has waited too long.
func (s *shares) tendReservation(e *vault.Entry) error {
	if home := e.Account.Home; !s.unclaimed(e) {
		return s.update(home, func(e *vault.Entry, known bool) bool {
			e.Reserved = 0
			return known
		})
	} else if time.Since(e.Reserved.Time()) > reservationLasts {
		return s.vault.Unreserve(home)
	}
	return nil
}
