package hub

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

var errNoPart = errors.New("it has no part of that piece to give")

// partners returns the links to a home's other two keepers, or nil unless this hub is one of three.
func (s *shares) partners(home share.Home) (links []*peerLink) {
	pl := s.peers.roster.Load().place(home.Circle)
	if share.Unsplit(pl.list) || !pl.keeps(nil) {
		return nil
	}
	for _, place := range keepers.First(pl.order) {
		if l := pl.links[place]; l != nil {
			links = append(links, l)
		}
	}
	return links
}

// offerMend prompts the other keepers, since one that was down for a deposit knows nothing of it.
func (s *shares) offerMend(ctx context.Context, m *wire.Mend) {
	ctx, cancel := context.WithTimeout(ctx, 2*consultTime)
	defer cancel()
	for _, l := range s.partners(m.Home) {
		if peer := l.out.Load(); peer != nil && !peer.Version2() && !peer.Overdue() {
			_, _ = wire.Call[wire.Done](ctx, peer, m) // The next sweep offers it again.
		}
	}
}

// lacks reports whether an entry is without a piece of some generation or a later one. A piece
// that is in doubt counts, since the same two keepers can vouch for it.
func lacks(e *vault.Entry, g share.Generation) bool {
	if e == nil || e.Piece == nil {
		return true
	}
	held, _ := e.Ticket.Peek() // It was checked when the piece came.
	return held.Generation < g
}

// mend makes this hub's piece of a member's share from the other two keepers'. An accepted
// eviction has erased one of those. After any failure the piece waits for the next offer.
func (s *shares) mend(ctx context.Context, m *wire.Mend) {
	e, err := s.get(m.Home)
	partners := s.partners(m.Home)
	if err != nil || partners == nil || !lacks(e, m.Generation) {
		return
	}
	a, b := s.askPart(ctx, partners[0], m.Home), s.askPart(ctx, partners[1], m.Home)
	if a == nil || b == nil || a.Pair != b.Pair {
		return
	}
	ticket, err := openTicket(a.Ticket)
	other, otherErr := openTicket(b.Ticket)
	if err != nil || otherErr != nil || ticket.Home != m.Home || !bytes.Equal(ticket.Identity(), other.Identity()) {
		return
	}
	self, piece, checked := org.KeyOf(s.key), share.Sum(a.Value, b.Value), false
	for _, t := range []share.Ticket{ticket, other} { // A liar would show one that has no commitment.
		known, right := t.Check(self, piece)
		if known && !right {
			s.log.Warn("one of two keepers gave a wrong part of a piece", "device", m.Home.Device.String(),
				"keepers", []string{partners[0].hub.Addr, partners[1].hub.Addr})
			return
		}
		checked = checked || right
	}
	r := s.store.open(m.Home.Circle)
	defer s.store.release(r)
	s.peers.consult(ctx, r) // Each release asks again, and needs to be sure.
	err = s.update(m.Home, func(e *vault.Entry, _ bool) bool {
		if !r.dossier().Log.Live(m.Home.Device) || !lacks(e, ticket.Generation) {
			return false
		}
		e.Account.Hub, e.Account.Keepers = self, []org.Key{self, partners[0].hub.Key, partners[1].hub.Key}
		e.Keep(share.Deposit{Ticket: a.Ticket, Piece: piece})
		e.Unchecked = !checked
		return true
	})
	if err != nil {
		_ = s.failed(err)
	}
}

// askPart returns nil after any failure. It waits a moment for the link to a hub that has dialled this one.
func (s *shares) askPart(ctx context.Context, l *peerLink, home share.Home) *wire.Part {
	ctx, cancel := context.WithTimeout(ctx, consultTime)
	defer cancel()
	for {
		changed := s.peers.watch()
		if peer := l.out.Load(); peer != nil && !peer.Version2() && !peer.Overdue() {
			part, _ := wire.Call[wire.Part](ctx, peer, &wire.AskPart{Home: home})
			return part
		} else if peer != nil || l.in.Load() == nil {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil
		}
	}
}

// part answers another keeper. The mask comes from the connection between the two that hold
// pieces, which the one with the lower key has dialled.
func (s *shares) part(asker *peerLink, home share.Home) (*wire.Part, error) {
	e, err := s.get(home)
	partners := s.partners(home)
	i := slices.Index(partners, asker)
	if err != nil || i < 0 || e == nil || !e.Sound() || e.Piece.Whole || !s.store.dossier(home.Circle).Log.Live(home.Device) {
		return nil, errNoPart
	}
	self, partner := org.KeyOf(s.key), partners[1-i]
	var between *wire.Conn
	if bytes.Compare(self[:], partner.hub.Key[:]) > 0 {
		between = partner.in.Load()
	} else if out := partner.out.Load(); out != nil {
		between = out.Conn
	}
	if between == nil {
		return nil, errNoPart
	}
	ticket, _ := e.Ticket.Peek() // It was checked when the piece came.
	subject := ticket.Identity()
	if between.Before4() {
		subject = e.Ticket
	}
	secret, err := between.Secret(slices.Concat(asker.hub.Key[:], subject))
	if err != nil {
		return nil, err
	}
	return &wire.Part{Ticket: e.Ticket, Pair: sha256.Sum256(secret), Value: e.Piece.Part(self, partner.hub.Key, asker.hub.Key, secret)}, nil
}
