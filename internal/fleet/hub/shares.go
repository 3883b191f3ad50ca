package hub

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

// pleaEvery keeps a home that asks again and again from wearing the disk.
const pleaEvery = 10 * time.Second

var errNoPiece = wire.Refuse(wire.Unreachable, "it has no piece of this home's share")

const behindKeepers = "it has yet to catch up with the circle's other keepers"

var errNotKeeper = wire.Refuse(wire.Refilling, "it is not one of the circle's keepers")

// shares keeps pieces of devices' unlock shares, and gives them back.
type shares struct {
	*server
	vault   *vault.Vault
	marks   *vault.Marks
	writing chan struct{} // holds a token for each updateInTurn
	// wanted has the share.Generation that each home of version 2 has just pleaded for.
	wanted sync.Map
	// nonces has the share.Nonce of each home that has just been given this hub's word.
	nonces sync.Map
	// reserving has the limiters of turnsOf.
	reserving sync.Map
	// unmended has the homes of which another keeper was offered a piece, and may not have made it.
	unmended sync.Map
	// reoffers has, for those whose offer is known to have failed, the rounds that have passed since.
	reoffers sync.Map
	// owed counts the homes whose pieces refill has yet to get.
	owed  atomic.Int64
	seals sealCache
	suits suits
}

func now() share.Time { return share.At(time.Now()) }

// errDisk is no denial, since another hub may do what was asked.
var errDisk = wire.Refuse(wire.Full, "the hub's disk has failed")

// failed turns the disk's failure into an answer. If no write can succeed, the hub can let no
// device unlock, and must not pass for ready: it exits, as it would if its log could not be written.
func (s *server) failed(err error) *wire.Refusal {
	if errors.Is(err, context.Canceled) { // The caller hung up, or the hub is stopping.
		return wire.Refuse(wire.Full, "the hub did not finish writing")
	}
	s.log.Error("the disk has failed", "err", err)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EROFS) {
		s.broken.note(err)
	}
	return errDisk
}

// checkHome refuses the home of another listed hub, whose pieces update would drop. A copy of one may be used.
func (s *shares) checkHome() error {
	for home := range s.homes {
		e, _ := s.vault.Get(home) // The sweep reports a failing disk.
		if e == nil || e.Piece == nil {
			continue
		}
		for _, h := range s.list.get().Hubs {
			if h.Key == e.Account.Hub && h.Key != org.KeyOf(s.key) && !e.Doubted {
				return fmt.Errorf("this home belongs to the hub %s, and the configuration has another key, for %s: use that hub's newest configuration, or choose another home with --home", h.Addr, s.addr)
			}
		}
		break
	}
	return nil
}

// update is the vault's, but first drops a piece that was made for another key: that which
// this hub had before, or that of a hub whose disk it has a copy of. It fits no other piece.
func (s *shares) update(home share.Home, change func(e *vault.Entry, known bool) bool) error {
	self := org.KeyOf(s.key)
	s.metrics.pieceReads.Add(1)
	tended := func(e *vault.Entry, known bool) bool {
		foreign := e.Piece != nil && !e.Piece.Whole && !e.MadeFor(self)
		if foreign {
			e.DropPiece()
		}
		returned := s.settleReturn(e)
		recast := s.recast(e)
		if !known {
			e.Listed = s.list.get().Serial
		}
		lapsed, inherited := s.lapse(e), s.inherit(e)
		generation, holders := holdersOf(e)
		astray := s.breakAstray(e, generation, holders)
		changed := change(e, known) || foreign || returned || recast || lapsed || inherited || astray
		noteFormer(e, generation, holders)
		if known || changed {
			s.seals.set(home, e.Account.Seal)
		}
		return changed
	}
	return s.timed(func() error { return s.vault.Update(home, tended) })
}

// updateInTurn is update for a write of which a refill makes thousands, and which deposits must not find in their way.
func (s *shares) updateInTurn(home share.Home, change func(e *vault.Entry, known bool) bool) error {
	s.writing <- struct{}{}
	defer func() { <-s.writing }()
	return s.update(home, change)
}

// get returns a home's entry, or nil.
func (s *shares) get(home share.Home) (found *vault.Entry, err error) {
	err = s.update(home, func(e *vault.Entry, known bool) bool {
		if known {
			found = e
		}
		return false
	})
	return found, err
}

// unlock answers a locked home. A piece leaves only after the note of that is durable.
func (s *shares) unlock(ctx context.Context, c *wire.Conn, asker org.Key, m *wire.Unlock) *wire.Refusal {
	if refusal := s.unlisted(); refusal != nil {
		return refusal
	}
	offline := time.Duration(m.Offline) * time.Second
	r := s.store.open(m.Home.Circle)
	defer s.store.release(r)
	s.peers.awaitWitnesses(ctx)
	verdict := s.peers.consult(ctx, r)
	s.clearDoubt(ctx, m.Home)
	// A former keeper takes no part in accepting an eviction. If keepers lack their pieces, one may have been why.
	vouched := r.placement().keeps(nil) || s.keepersVouch(ctx, m.Home)
	release, refusal, inquire := &wire.Release{}, errNoPiece, false
	forbidden := outOfBounds(s.register.Bounded().FleetBounds(), m)
	allowed := false // a suspended home has an allowance
	var unrecorded error
	relayed := func() bool {
		word, enough := s.hearWords(r.placement(), m.Home, m.Words)
		refusal = &wire.Refusal{Code: wire.Refilling, Reason: behindKeepers, Word: word}
		return enough
	}
	err := s.updateDevice(m.Home, func(e *vault.Entry, _ bool) bool {
		before := e.Account
		device, known := r.dossier().Log.Device(m.Home.Device)
		release.Removed = known && (device.State != circle.Member || s.closed(r.dossier().Log) != nil)
		ticket, _ := e.Ticket.Peek() // Without one, no key is the asker's.
		switch {
		case e.Piece == nil || ticket.Asker != asker:
			return false
		case e.Once > now() && !s.register.EndsRelease(r.dossier().Log, m.Home.Device, e.Once.Time().Add(-share.ReleaseLasts)):
			release.Piece, release.Once = e.Piece, true
			e.Erase()
		case !known || release.Removed || e.Once != 0:
			return false
		case s.register.StandingOf(r.dossier().Log.Enrolment()).Suspended():
			refusal, allowed = errSuspended, offline > 0 && e.Account.Offline > now()
			return noteRefusal(&e.Account)
		case forbidden != nil && !restates(m, &e.Account):
			refusal = forbidden
			return false
		case e.Doubted || !vouched || verdict != sure && (c.Before4() || e.Spare):
			refusal = wire.Refuse(wire.Refilling, behindKeepers)
			return false
		case verdict != sure && !relayed():
			return false
		case offline > 0 && e.Spare: // Two keepers must know of each allowance.
			refusal = errNotKeeper
			return false
		case e.Unproven && c.Before4():
			refusal = wire.Refuse(wire.Unproven, "its piece has been restored: upgrade Lockbox on this device, and give it the owner phrase")
			return false
		case e.Unproven && m.Consent == nil:
			refusal = wire.Refuse(wire.Unproven, "its piece has been restored, and needs the owner phrase")
			return false
		case e.Unproven && !consents(r.dossier().Log, m):
			refusal = wire.Refuse(wire.Unproven, "that is not this circle's owner phrase")
			return false
		case e.Unproven:
			release.Piece, e.Unproven = e.Piece, false
		case c.Version2() && e.Displaced != nil:
			wanted, ok := s.wanted.LoadAndDelete(m.Home)
			if inquire = !ok; inquire {
				return false
			}
			release.Piece = cmp.Or(e.DisplacedPiece(wanted.(share.Generation)), e.Piece)
		default:
			release.Piece = e.Piece
		}
		s.noteOpening(&e.Account, &e.Account.Released, m.Spell)
		if end := share.At(time.Now().Add(offline)); offline == 0 {
			if m.Noted || !e.Exposed() || e.Account.Offline <= now() { // A copy does not speak for the home that has the allowance.
				e.Account.Offline = 0
			}
		} else if forbidden == nil || end < e.Account.Offline {
			e.Account.Offline = end
		}
		if offline > 0 || release.Once { // The home keeps either on its disk.
			e.Account.Seal = e.Account.Seal.Break(ticket.Generation)
		}
		if release.Once {
			s.passOn(ticket, e.Account.Seal)
		}
		if offline > 0 && m.Noted {
			e.Noted = e.Account.Seal.Broken
		}
		unrecorded = s.events.unlocked(r.dossier().Log, before, e.Account)
		return unrecorded == nil
	})
	if err = cmp.Or(err, unrecorded); err != nil {
		return s.failed(err)
	}
	if refusal == errSuspended {
		return refuseSuspended(c, allowed)
	}
	if c.Write(0, release); release.Piece != nil {
		_ = s.hearPlea(c, r, asker, m.Home, verdict, !release.Once) // A home pleads even so if the pieces do not fit.
		return nil
	}
	if inquire {
		return s.hearGeneration(c, m.Home)
	}
	if release.Removed {
		refusal = wire.Refuse(wire.Denied, "this device is no longer a member")
	}
	if denied := s.hearPlea(c, r, asker, m.Home, verdict, false); denied != nil {
		return denied
	}
	return refusal
}

// consents reports whether the circle's owner has signed for an unlock.
func consents(log *circle.Log, m *wire.Unlock) bool {
	c, err := m.Consent.Open()
	return err == nil && log.IsOwner(c.Owner) && c.Home == m.Home && c.Spell == m.Spell.Name()
}

// hearGeneration learns which of several pieces a home of version 2 needs. Such a home pleads
// only if it is given none, and then asks again.
func (s *shares) hearGeneration(c *wire.Conn, home share.Home) *wire.Refusal {
	if plea, err := readPlea(c); err == nil {
		ticket, _ := plea.Ticket.Peek() // The asker may have any of them.
		s.wanted.Store(home, ticket.Generation)
		time.AfterFunc(pleaEvery, func() { s.wanted.Delete(home) })
	}
	return wire.Refuse(wire.Refilling, "it has pieces of several copies of this home, and now knows which to give")
}

func readPlea(c *wire.Conn) (*wire.Plea, error) {
	defer time.AfterFunc(strangerTime, c.Close).Stop()
	c.ReadLimit = deviceFrame
	_, m, err := c.Read()
	return wire.As[wire.Plea](m, err)
}

// hearPlea keeps a refused home's ticket for the root key. After a blackout the
// home may also be the only one to bring its circle's log, or the end of it. If it has
// been given a member's piece, it may have a displaced one too.
func (s *shares) hearPlea(c *wire.Conn, r *room, asker org.Key, home share.Home, verdict verdict, given bool) *wire.Refusal {
	plea, err := readPlea(c)
	if err != nil {
		return errNoPiece
	}
	ticket, err := openTicket(plea.Ticket)
	if err != nil || ticket.Home != home || ticket.Asker != asker {
		return wire.Refuse(wire.Denied, "the ticket is not this home's")
	}
	if refusal := s.hearLog(&session{device: home.Device, room: r}, plea.Records, verdict); refusal != nil {
		return refusal
	}
	if device, known := r.dossier().Log.Device(home.Device); !known || device.Standby {
		return errNoPiece
	}
	var displaced *share.Piece
	err = s.updateDevice(home, func(e *vault.Entry, _ bool) bool {
		live := r.dossier().Log.Live(home.Device)
		if !live && e.Piece == nil {
			due := e.NoteAsker(plea.Ticket) || time.Since(e.Account.Refused.Time()) >= pleaEvery
			e.Account.Refused = now()
			return due
		}
		if piece := e.DisplacedPiece(ticket.Generation); piece != nil && given && e.Sound() && live {
			displaced = piece
			return false
		} else if held, _ := e.Ticket.Peek(); piece == nil && held.Generation < ticket.Generation { // The hub missed a renewal, or has forgotten it.
			e.DropPiece()
		} else if news := live && e.NoteTicket(plea.Ticket); !news && e.Ticket != nil && time.Since(e.Account.Refused.Time()) < pleaEvery {
			return false
		}
		if e.Account.Refused = now(); e.Piece == nil {
			e.Ticket = plea.Ticket
		}
		return true
	})
	if err != nil {
		return s.failed(err)
	} else if displaced != nil {
		c.Write(0, &wire.Release{Piece: displaced})
	}
	return nil
}

func openTicket(signed share.Signed[share.Ticket]) (share.Ticket, error) {
	if len(signed) > share.MaxTicket {
		return share.Ticket{}, errors.New("the ticket is too long")
	}
	return signed.Open()
}

// entrust takes a piece from a running device, or gives it up.
func (s *shares) entrust(ctx context.Context, c *wire.Conn, device circle.DeviceID, m *wire.Entrust) *wire.Refusal {
	if m.Home.Device != device {
		return wire.Refuse(wire.Denied, "that share is another device's")
	}
	if refusal := s.hearRecords(ctx, m.Home, m.Records); refusal != nil {
		return refusal
	}
	s.wanted.Delete(m.Home) // It may be renewing.
	running := func(e *vault.Entry) {
		s.noteOpening(&e.Account, &e.Account.Running, m.Spell)
		if t, err := e.Ticket.Peek(); err == nil && m.FirstOfCopy && !e.Account.Seal.Intact() {
			e.Noted = max(e.Noted, e.Account.Seal.Closed, t.Generation)
		}
		exposed := e.Exposed()
		if noteSeal(e, m.Seal); m.Copy && exposed { // Its new keys change nothing on the disk of the home that it is a copy of.
			e.Account.Seal = e.Account.Seal.Break(e.Noted)
			e.Noted = e.Account.Seal.Broken
		}
		if e.Spare {
			e.Heirs = keysOf(keepers.Of(s.list.get(), m.Home.Circle))
		}
	}
	if m.Deposit != nil {
		t, err := m.Deposit.Ticket.Peek()
		if err != nil || t.Home != m.Home || t.ForStandby() {
			return wire.Refuse(wire.Denied, "the ticket is not this home's")
		}
		if _, refusal := s.deposit(ctx, *m.Deposit, false, running); refusal != nil {
			return refusal
		}
		s.passOn(t, m.Seal)
	} else if err := s.updateDevice(m.Home, func(e *vault.Entry, known bool) bool {
		running(e)
		if t, err := e.Ticket.Peek(); err == nil {
			s.passOn(t, e.Account.Seal)
		}
		e.Erase()
		return known
	}); err != nil {
		return s.failed(err)
	}
	c.Write(0, &wire.Done{})
	return nil
}

// noteSeal takes a running device's word on its seal.
func noteSeal(e *vault.Entry, seal share.Seal) {
	if e.Account.Seal = e.Account.Seal.Merge(seal); seal.Broken != 0 {
		e.Account.Seal = e.Account.Seal.Break(seal.Broken)
	}
}

// hearRecords takes the log from a home that has just entered or left its circle, and is not running.
func (s *shares) hearRecords(ctx context.Context, home share.Home, records [][]byte) *wire.Refusal {
	if len(records) == 0 {
		return nil
	}
	d := &session{device: home.Device, room: s.store.open(home.Circle)}
	defer s.store.release(d.room)
	refusal := s.hearLog(d, records, s.peers.consult(ctx, d.room))
	if err := s.store.wal.Wait(ctx); err != nil {
		return s.failed(err)
	}
	return refusal
}

// hearLog takes a home's log as it would a running device's.
func (s *shares) hearLog(d *session, records [][]byte, verdict verdict) *wire.Refusal {
	if refusal := s.found(d, records, verdict); refusal != nil {
		return refusal
	}
	_ = d.room.hear(d, nil, dossier.Update{Records: records}) // Only the device's own standing is needed.
	return s.barred(d)
}

// tellPolicy answers a home that is about to enter a circle.
func (s *shares) tellPolicy(c *wire.Conn, m *wire.AskPolicy) *wire.Refusal {
	if refusal := s.unlisted(); refusal != nil {
		return refusal
	}
	if first, _, _ := dossier.New(m.Circle).Merge(s.store.root, dossier.Update{Records: m.Founding[:min(len(m.Founding), 1)]}); first.Log.Len() > 0 {
		if err := s.register.CheckEnded(first.Log); err != nil {
			return wire.Refuse(wire.Denied, err.Error())
		}
	}
	answer, bounded := &wire.Policy{}, s.register.Bounded()
	if m.Bounds && bounded != nil {
		answer.Bounds = bounded.Marshal()
	} else if bounds := bounded.FleetBounds(); bounds.Outdates(m.Version) {
		return wire.Refuse(wire.Denied, outdated(bounds))
	}
	if rescuing := s.register.Rescuing(); rescuing != nil && !c.Before5() {
		answer.Rescuing = rescuing.Marshal()
	}
	if policy := s.register.Policy(); policy != nil {
		answer.Notice = policy.Marshal()
	} else if !m.Bounds && s.knowsOfAny() {
		return errPolicyLost
	} else if !s.ready.Load() {
		return errRefilling
	}
	c.Write(0, answer)
	return nil
}

// deposit stores the piece of a member or a standby or, with once, a removed device's.
func (s *shares) deposit(ctx context.Context, d share.Deposit, once bool, also func(*vault.Entry)) (home share.Home, refusal *wire.Refusal) {
	t, err := openTicket(d.Ticket)
	if err != nil || len(d.Keepers) > keepers.Count {
		return home, wire.Refuse(wire.Denied, "the deposit is malformed")
	}
	r := s.store.open(t.Home.Circle)
	defer s.store.release(r)
	if s.unlisted() != nil || !r.placement().keeps(nil) && !s.passedOver(r.placement(), t) {
		return home, errNotKeeper
	}
	s.peers.consult(ctx, r) // Each release asks again, and needs to be sure.
	err = s.update(t.Home, func(e *vault.Entry, _ bool) bool {
		live := entitled(r.dossier().Log, t)
		if !live && (!once || t.ForStandby()) {
			refusal = errNotMember
			return false
		}
		e.Account.Hub, e.Account.Keepers = org.KeyOf(s.key), d.Keepers
		if e.Keep(d); !live {
			e.Once, e.Displaced = share.At(time.Now().Add(share.ReleaseLasts)), nil
		}
		s.recast(e)
		also(e)
		return true
	})
	if err == nil && refusal == nil {
		err = s.recallStandby(ctx, r, t)
	}
	if err != nil {
		return home, s.failed(err)
	}
	return t.Home, refusal
}

// noteOpening sets one of an account's openings, and makes it the last even if the clock has been ahead.
func (s *shares) noteOpening(a *share.Account, which *share.Opening, spell share.Spell) {
	at := now()
	a.Released.Time, a.Running.Time = min(a.Released.Time, at-1), min(a.Running.Time, at-1)
	*which, a.Paused = share.Opening{Spell: spell.Name(), Time: at}, share.At(s.pauses.recent())
}

// noteRuns takes a device's word on its runs.
func (s *shares) noteRuns(c *wire.Conn, device circle.DeviceID, m *wire.Runs) *wire.Refusal {
	begins, kept := m.Current != share.Run{}, false
	err := s.updateDevice(share.HomeOf(m.Circle, device), func(e *vault.Entry, known bool) bool {
		e.Account.End(m.Ended)
		if begins {
			e.Account.Begin(m.Current, now())
		}
		kept = known
		return known
	})
	if err != nil {
		return s.failed(err)
	} else if begins && !kept {
		return errNoPiece
	}
	c.Write(0, &wire.Done{})
	return nil
}

// report notes that a home has locked. It may have been evicted.
func (s *shares) report(c *wire.Conn, m *wire.Latched) *wire.Refusal {
	locked, err := m.Locked.Open()
	if err != nil || len(m.Locked) > share.MaxTicket {
		return wire.Refuse(wire.Denied, "the report is not signed by its device")
	}
	kept := false
	err = s.updateDevice(locked.Home, func(e *vault.Entry, known bool) bool {
		if kept = known; !known || slices.Equal(e.Account.Locked, m.Locked) {
			return false
		}
		e.Account.Locked, e.Account.Heard, e.Account.Seal = m.Locked, now(), e.Account.Seal.Merge(locked.Seal)
		e.Account.End(locked.Ended)
		return true
	})
	if err != nil {
		return s.failed(err)
	} else if !kept {
		return errNoPiece
	}
	c.Write(0, &wire.Done{})
	return nil
}

func isGone(d circle.Device) bool { return d.State == circle.Evicted || d.State == circle.Left }

// eraseRemoved returns once the pieces of a log's evicted and departed devices
// are durably gone.
func (s *shares) eraseRemoved(log *circle.Log) (err error) {
	for _, d := range log.Devices() {
		if isGone(d) {
			err = errors.Join(err, s.erase(share.HomeOf(log.ID(), d.ID)))
		}
	}
	return err
}

// erase spares a piece that the root key has released.
func (s *shares) erase(home share.Home) error {
	return s.update(home, func(e *vault.Entry, _ bool) bool {
		if s.retired(e) {
			return s.retire(e)
		} else if e.Piece == nil || e.Once > now() {
			return false
		}
		e.Erase()
		return true
	})
}

// logChanged is told of a room's last few records. It works in the background, so it may be called under the room's lock.
func (s *shares) logChanged(r *room, last int) {
	log := r.dossier().Log
	s.standbysJoined(log, last)
	s.retell(r)
	if slices.ContainsFunc(log.Devices(), isGone) {
		s.peers.running.Go(func() {
			if err := s.eraseRemoved(log); err != nil {
				_ = s.failed(err) // The piece is refused all the same, and the next sweep tries again.
			}
		})
	}
}
