package hub

// Each of two hubs holds the whole of a share, so one that lacks it cannot be given parts. The other
// sends it to its listed address, and never gives it on request: a copy of a hub's key fetches none.

import (
	"context"
	"slices"

	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// offerWhole gives a sound share to the other of two hubs, if that lacks it.
func (s *shares) offerWhole(ctx context.Context, e *vault.Entry) {
	ctx, cancel := context.WithTimeout(ctx, 2*consultTime)
	defer cancel()
	ro := s.peers.roster.Load()
	for l := range ro.others {
		peer := l.out.Load()
		if !share.Unsplit(ro.list) || peer == nil || peer.Overdue() || e.Standby != nil && peer.Before5() {
			continue
		}
		m := &wire.Mend{Home: e.Account.Home, Generation: testimony(e).Generation}
		_, err := wire.Call[wire.Done](ctx, peer, m)
		if wire.Refused(err, errNoPiece.Code) {
			m.Whole = []share.Deposit{{Ticket: e.Ticket, Piece: *e.Piece}}
			for _, d := range slices.Backward(e.Displaced) {
				if d.Piece != nil && d.Piece.Whole && d.Ticket != nil {
					m.Whole = append(m.Whole, share.Deposit{Ticket: d.Ticket, Piece: *d.Piece})
				}
			}
			_, err = wire.Call[wire.Done](ctx, peer, m)
		}
		if err != nil {
			s.unmended.Store(m.Home, true)
			s.reoffers.LoadOrStore(m.Home, 0)
		}
	}
}

// takeWhole keeps what offerWhole has sent, if it has.
func (s *shares) takeWhole(ctx context.Context, m *wire.Mend) {
	wrong := func(d share.Deposit) bool {
		ticket, err := openTicket(d.Ticket)
		return err != nil || ticket.Home != m.Home || !d.Piece.Whole
	}
	if len(m.Whole) > 0 && share.Unsplit(s.list.get()) && s.unlisted() == nil && !slices.ContainsFunc(m.Whole, wrong) {
		s.keepMended(ctx, m.Whole, true)
	}
}

// awaitsNewKey reports whether this was the only hub, and is listed again with another key. Its home then has the only copy of each share.
func (s *shares) awaitsNewKey() bool {
	hubs := s.list.get().Hubs
	return len(hubs) == 1 && hubs[0].Addr == s.addr
}

// inherit puts the only hub's key in place of the one that it had before, and reports whether that changed the entry.
func (s *shares) inherit(e *vault.Entry) bool {
	list, self := s.list.get(), org.KeyOf(s.key)
	if len(list.Hubs) != 1 || !list.IsHub(self) || len(e.Account.Keepers) != 1 || e.Account.Keepers[0] == self {
		return false
	}
	e.Account.Hub, e.Account.Keepers = self, []org.Key{self}
	return true
}
