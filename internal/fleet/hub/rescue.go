package hub

// A rescue gives a machine the pieces of its circle's standbys. It needs the owner key's signature on this very
// connection, the helpdesk's approval of the machine, and a log that another keeper has just confirmed.

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/dossier"
	"lockbox/internal/shell/hub/wire"
)

var (
	// errNoSuchCircle does not say whether there is such a user.
	errNoSuchCircle   = wire.Refuse(wire.Unproven, "it keeps no circle of that user with that owner phrase")
	errNoRescues      = wire.Refuse(wire.OutOfBounds, "your organisation has turned rescues off")
	errNoStandby      = wire.Refuse(wire.NoStandby, "the circle has no standby under its present phrase, so only a running member can let a device in")
	errRemovedMachine = wire.Refuse(wire.Denied, "this machine's key has been removed from the circle, and no approval lets it back: start again in a new home")
	errUserSuspended  = wire.Refuse(wire.Suspended, "the user is suspended, so nobody can be rescued into their circle until an admin reinstates them")
	errNoStandbyPiece = wire.Refuse(wire.Unreachable, "it has no piece of the standby's share")
)

// maxFormerPieces keeps an answer within a frame, however many standbys a thief has made.
const maxFormerPieces = 256

// A suit is one machine's request, for as long as it is connected.
type suit struct {
	machine  share.Home
	name     string
	owner    org.Key
	since    share.Time
	conn     *wire.Conn
	approved chan share.Signed[share.Approval]
}

// rescue answers a machine. It holds the request until there is an approval.
func (s *shares) rescue(ctx context.Context, c *wire.Conn, machine circle.DeviceID, m *wire.Rescue) *wire.Refusal {
	if refusal := s.unlisted(); refusal != nil {
		return refusal
	}
	owner, err := s.provenOwner(c, machine, m)
	if err != nil {
		return wire.Refuse(wire.Denied, err.Error())
	}
	id, refusal := s.circleOf(ctx, m, owner)
	if refusal != nil {
		return refusal
	} else if bounds := s.register.Bounded().FleetBounds(); bounds.Outdates(m.Version) {
		return wire.Refuse(wire.OutOfBounds, outdated(bounds))
	}
	r := s.store.open(id)
	defer s.store.release(r)
	su := &suit{machine: share.HomeOf(id, machine), name: m.Name, owner: owner, since: now(), conn: c, approved: make(chan share.Signed[share.Approval], 1)}
	if refusal := s.bars(r.dossier().Log, su); refusal != nil {
		return refusal
	} else if !s.suits.add(su) {
		return wire.Refuse(wire.Denied, "too many machines are asking for a rescue with this phrase: if they are not all yours, tell the helpdesk")
	}
	defer s.suits.remove(su)
	approval, lapsed, refusal := s.approvalOf(ctx, r, su, m.Approval)
	if refusal != nil {
		return refusal
	}
	c.Write(0, &wire.Awaiting{Circle: id, Approval: approval, Lapsed: lapsed})
	pings, gone := s.listen(c)
	for approval == nil {
		select {
		case approval = <-su.approved:
			c.Write(0, &wire.Awaiting{Circle: id, Approval: approval})
		case <-pings:
			if refusal := s.bars(r.dossier().Log, su); refusal != nil {
				return refusal
			}
			c.Write(0, &wire.Ping{})
		case <-gone:
			return nil
		}
	}
	given, refusal := s.release(ctx, r, su, approval, m.Words)
	if refusal != nil {
		return refusal
	}
	s.suits.remove(su)
	if !c.Before6() {
		c.Write(0, &wire.Arrivals{Joins: r.dossier().Arrivals()})
	}
	c.Write(0, given)
	defer time.AfterFunc(strangerTime, c.Close).Stop()
	<-gone // To hang up first, on a ping that is unread, could lose the answer.
	return nil
}

// listen reads a waiting machine's heartbeat, until the connection ends.
func (s *shares) listen(c *wire.Conn) (pings, gone <-chan struct{}) {
	pinged, ended := make(chan struct{}, 1), make(chan struct{})
	c.Patience, c.ReadLimit = devicePatience, wire.MaxHello
	s.peers.running.Go(func() {
		defer close(ended)
		for {
			_, m, _ := c.Read()
			if _, ping := m.(*wire.Ping); !ping {
				return
			}
			pace.Poke(pinged)
		}
	})
	return pinged, ended
}

// provenOwner returns the key that has signed for a request on its connection.
func (s *shares) provenOwner(c *wire.Conn, machine circle.DeviceID, m *wire.Rescue) (org.Key, error) {
	want, err := c.ProofFor(org.KeyOf(s.key), machine)
	if err = errors.Join(err, org.CheckName(m.Name)); err != nil {
		return org.Key{}, err
	}
	proof, err := m.Proof.Open()
	if want.Owner = proof.Owner; err != nil || proof != want {
		return org.Key{}, errors.New("no owner phrase has signed this request")
	}
	return proof.Owner, nil
}

// circleOf finds, among those that this hub keeps, the user's circle in which an owner key is live.
func (s *shares) circleOf(ctx context.Context, m *wire.Rescue, owner org.Key) (found circle.ID, refusal *wire.Refusal) {
	ids := []circle.ID{m.Circle}
	if refusal = errNoSuchCircle; !s.peers.whole.Load() {
		refusal = errRefilling
	}
	if m.Circle == (circle.ID{}) {
		ids = nil
		for _, r := range s.store.users.circlesOf(m.User) {
			ids = append(ids, r.id)
		}
	}
	for _, id := range ids {
		r := s.store.open(id)
		kept := r.placement().keeps(nil)
		current := kept && s.peers.consult(ctx, r) == sure
		d := r.dossier()
		s.store.release(r)
		switch owned := d.Log.IsOwner(owner) && dossier.Fold(d.User()) == dossier.Fold(m.User); {
		case !kept && id == m.Circle:
			return found, errNotKeeper
		case kept && owned && len(standbysOf(d.Log, owner)) > 0:
			return id, nil
		case kept && owned:
			found, refusal = id, nil
		case kept && !current && refusal != nil:
			refusal = wire.Refuse(wire.Refilling, "it knows no such phrase, but cannot reach enough of the circle's keepers to be sure")
		}
	}
	return found, refusal
}

// standbysOf returns those that serve, and whose keys come from one phrase.
func standbysOf(log *circle.Log, owner org.Key) (homes []share.Home) {
	for _, d := range log.Serving() {
		if slices.ContainsFunc(log.Records(), func(r *circle.Record) bool { return r.ForStandby() && r.Subject == d.ID && r.Owner == owner }) {
			homes = append(homes, share.HomeOf(log.ID(), d.ID))
		}
	}
	return homes
}

// bars says why no approval would do, or returns nil.
func (s *shares) bars(log *circle.Log, su *suit) *wire.Refusal {
	machine, _ := log.Device(su.machine.Device)
	if order, _ := s.register.Order(log); order != nil { // It binds a rescue at once, since no admin can be evicting a key that has yet to join.
		return offboarded(order)
	}
	switch policy, shut := s.register.Rescuing(), s.shutOut(log); {
	case !log.IsOwner(su.owner):
		return errNoSuchCircle
	case shut != nil:
		return shut
	case s.register.StandingOf(log.Enrolment()).Suspended():
		return errUserSuspended
	case policy != nil && !policy.AllowsRescue():
		return errNoRescues
	case isGone(machine):
		return errRemovedMachine
	case su.conn.Before6() && log.Revived():
		return wire.Refuse(wire.OutOfBounds, errRevived.Error())
	case len(standbysOf(log, su.owner)) == 0:
		return errNoStandby
	}
	return nil
}

// release returns this hub's pieces, once it is durable and in the record of events that they have left.
func (s *shares) release(ctx context.Context, r *room, su *suit, approval share.Signed[share.Approval], words []share.Signed[share.Word]) (*wire.Rescued, *wire.Refusal) {
	s.peers.awaitWitnesses(ctx)
	verdict := s.peers.consult(ctx, r)
	if refusal := s.bars(r.dossier().Log, su); refusal != nil {
		return nil, refusal
	} else if !r.placement().keeps(nil) {
		return nil, errNotKeeper
	}
	held, err := s.withPieces(ctx, standbysOf(r.dossier().Log, su.owner))
	if err != nil {
		return nil, s.failed(err)
	}
	given, current := &wire.Rescued{}, verdict == sure
	if len(held) == 0 {
		return nil, errNoStandbyPiece
	} else if !current {
		given.Word, current = s.hearWords(r.placement(), su.matter(held), words)
	}
	if !current {
		return nil, &wire.Refusal{Code: wire.Refilling, Reason: behindKeepers, Word: given.Word}
	}
	by, err := s.checkApproval(approval, su.machine)
	if err != nil { // The next request is told so, and waits for another.
		return nil, wire.Refuse(wire.Refilling, err.Error())
	}
	rescue := share.Rescue{Approval: approval, Name: su.name, Released: now()}
	for _, home := range held {
		err = errors.Join(err, s.update(home, func(e *vault.Entry, _ bool) bool {
			if log := r.dossier().Log; !servesRescue(e) || !log.Serves(home.Device) || s.bars(log, su) != nil {
				return false
			}
			given.Pieces = append(given.Pieces, wire.StandbyPiece{Ticket: e.Ticket, Piece: *e.Piece, Lodged: e.Standby.Lodged})
			return e.Standby.Note(rescue)
		}))
	}
	if err == nil && given.Pieces == nil {
		return nil, wire.Refuse(wire.Refilling, "the circle has just changed")
	} else if err = errors.Join(err, s.recordRescue(r, rescue, by)); err != nil {
		return nil, s.failed(err)
	}
	if !su.conn.Before6() {
		given.Pieces = append(given.Pieces, s.formerPieces(r.dossier().Log)...)
	}
	given.Records = r.dossier().Log.Since(nil)
	return given, nil
}

// withPieces returns the standbys of which this hub has a piece to give.
func (s *shares) withPieces(ctx context.Context, standbys []share.Home) (held []share.Home, _ error) {
	for _, home := range standbys {
		s.clearDoubt(ctx, home)
		e, err := s.get(home)
		if err != nil {
			return nil, err
		} else if servesRescue(e) {
			held = append(held, home)
		}
	}
	return held, nil
}

// formerPieces returns those of the standbys that no longer serve. Their keys admit nobody, and open the inventories that were kept for them.
func (s *shares) formerPieces(log *circle.Log) (pieces []wire.StandbyPiece) {
	for _, id := range slices.DeleteFunc(log.EveryStandby(), log.Serves) {
		e, _ := s.get(share.HomeOf(log.ID(), id)) // A failing disk counts as a lost piece.
		if servesRescue(e) {
			pieces = append(pieces, wire.StandbyPiece{Ticket: e.Ticket, Piece: *e.Piece, Lodged: e.Standby.Lodged})
		}
	}
	return pieces[max(0, len(pieces)-maxFormerPieces):]
}

func servesRescue(e *vault.Entry) bool { return e != nil && e.Standby != nil && e.Current() }

// matter is what two keepers' words must agree on, in the place of a home. No device has such an id, so it serves no unlock.
func (su *suit) matter(standbys []share.Home) share.Home {
	parts := [][]byte{[]byte("lockbox rescue word\x00"), su.machine.Device[:], su.owner[:]}
	for _, home := range standbys {
		parts = append(parts, home.Device[:])
	}
	return share.HomeOf(su.machine.Circle, sha256.Sum256(slices.Concat(parts...)))
}
