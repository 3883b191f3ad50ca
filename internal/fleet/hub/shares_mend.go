package hub

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// After so many rounds a failed offer is left to the hourly sweep.
const (
	reofferEvery  = 15 * time.Second
	reofferRounds = 16
)

var errNoPart = errors.New("it has no part of that piece to give")

// partners returns the links to a home's other keepers, and to the other hubs that sites have
// passed over. There are none unless shares are split.
func (s *shares) partners(home share.Home) (kept, passed []*peerLink) {
	ro := s.peers.roster.Load()
	if share.Unsplit(ro.list) {
		return nil, nil
	}
	return ro.linksTo(keepers.Of(ro.list, home.Circle)), ro.linksTo(keepers.PassedOver(ro.list, home.Circle))
}

// offerMend prompts the other keepers, since one that was down for a deposit knows nothing of it.
func (s *shares) offerMend(ctx context.Context, m *wire.Mend) {
	ctx, cancel := context.WithTimeout(ctx, 2*consultTime)
	defer cancel()
	kept, _ := s.partners(m.Home)
	for _, l := range kept {
		peer := l.out.Load()
		if peer == nil || peer.Before5() && s.isStandby(m.Home) {
			continue
		}
		failed := peer.Overdue()
		if !failed {
			_, err := wire.Call[wire.Done](ctx, peer, m)
			failed = err != nil
		}
		if failed {
			s.unmended.Store(m.Home, true)
			s.reoffers.LoadOrStore(m.Home, 0)
		}
	}
}

// reoffer repeats failed offers ever more seldom, until ctx ends. A keeper that has only stalled gives no other occasion.
func (s *shares) reoffer(ctx context.Context) {
	for pace.Sleep(ctx, reofferEvery) {
		var homes errgroup.Group
		homes.SetLimit(homesAtOnce)
		for home, passed := range s.reoffers.Range {
			rounds := passed.(int) + 1
			if _, unmended := s.unmended.Load(home); !unmended || rounds > reofferRounds {
				s.reoffers.Delete(home)
			} else if s.reoffers.Store(home, rounds); bits.OnesCount(uint(rounds)) == 1 {
				homes.Go(func() error { return s.tend(ctx, home.(share.Home)) })
			}
		}
		if err := homes.Wait(); err != nil {
			_ = s.failed(err)
		}
	}
}

// hearOffer answers offerMend.
func (s *shares) hearOffer(ctx context.Context, m *wire.Mend) error {
	s.mend(ctx, m)
	s.takeWhole(ctx, m)
	if err := s.hearSeal(m); err != nil {
		return err
	} else if e, _ := s.get(m.Home); lacks(e, m.Generation) { // A failing disk counts as a lost piece.
		return errNoPiece
	}
	return nil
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

// mayLackEarlier reports whether an entry has a piece of a later generation than the first, and none beside it. So it is
// when the member has been quicker than the other keepers to fill a new disk.
func mayLackEarlier(e *vault.Entry) bool {
	t := testimony(e)
	return t.Sound && !t.Whole && t.Generation > share.First && len(e.Displaced) == 0
}

// mend makes this hub's pieces of a member's shares from two others, the keepers' if it can. An accepted eviction has
// erased one of those. After any failure they wait for the next offer. It reports whether the keepers may have more to give.
func (s *shares) mend(ctx context.Context, m *wire.Mend) (unfinished bool) {
	e, err := s.get(m.Home)
	kept, passed := s.partners(m.Home)
	if err != nil || len(kept) != keepers.Count-1 || !lacks(e, m.Generation) && !mayLackEarlier(e) {
		return false
	}
	unfinished = s.mendFrom(ctx, m, [2]*peerLink(kept), [2]org.Key{})
	for i, second := range passed {
		for _, first := range slices.Concat(kept, passed[:i]) {
			if e, err := s.get(m.Home); err == nil && lacks(e, m.Generation) {
				s.mendFrom(ctx, m, [2]*peerLink{first, second}, [2]org.Key{second.hub.Key, first.hub.Key})
			}
		}
	}
	return unfinished
}

// mendFrom asks two hubs for their parts, and names to each its partner. It goes on with the displaced generations
// that both have, which backups of the home need. If one falls silent it keeps none of those, so that it asks again.
func (s *shares) mendFrom(ctx context.Context, m *wire.Mend, partners [2]*peerLink, named [2]org.Key) (unfinished bool) {
	ask := func(below share.Generation) (parts [2]*wire.Part, err error) {
		var calls sync.WaitGroup
		var errs [2]error
		for i, l := range partners {
			calls.Go(func() {
				parts[i], errs[i] = s.askPart(ctx, l, &wire.AskPart{Home: m.Home, Partner: named[i], Below: below})
			})
		}
		calls.Wait()
		return parts, cmp.Or(errs[0], errs[1])
	}
	silent := func(err error) bool { return err != nil && !wire.Refused(err, wire.Denied) }
	parts, err := ask(0)
	if err != nil {
		return silent(err)
	}
	own, checked := s.sum(m.Home, parts, partners)
	if own == nil {
		return false
	}
	deposits := []share.Deposit{*own}
	if ticket, _ := own.Ticket.Peek(); ticket.ForStandby() { // It has one generation.
		s.keepMended(ctx, deposits, checked)
		return false
	}
	for below, rounds := share.Generation(math.MaxInt64), 0; below > 0 && rounds < 2*vault.MaxDisplaced; rounds++ {
		if parts, err = ask(below); err != nil {
			break
		}
		a, _ := parts[0].Ticket.Peek() // The sum checks both.
		b, _ := parts[1].Ticket.Peek()
		if max(a.Generation, b.Generation) >= below { // A hub of 0.3.0 gives the same part again.
			break
		}
		below = max(a.Generation, b.Generation)
		if d, _ := s.sum(m.Home, parts, partners); d != nil {
			deposits = append(deposits, *d)
		}
	}
	if silent(err) {
		deposits = deposits[:1]
	}
	s.keepMended(ctx, deposits, checked)
	return silent(err)
}

// sum returns the piece that two parts make, or nil, and whether a commitment covers it.
func (s *shares) sum(home share.Home, parts [2]*wire.Part, partners [2]*peerLink) (d *share.Deposit, checked bool) {
	a, b := parts[0], parts[1]
	ticket, err := openTicket(a.Ticket)
	other, otherErr := openTicket(b.Ticket)
	if a.Pair != b.Pair || err != nil || otherErr != nil || ticket.Home != home || !bytes.Equal(ticket.Identity(), other.Identity()) {
		return nil, false
	}
	piece := share.Sum(a.Value, b.Value)
	for _, t := range []share.Ticket{ticket, other} { // A liar would show one that has no commitment.
		known, right := t.Check(org.KeyOf(s.key), piece)
		if known && !right {
			s.log.Warn("one of two keepers gave a wrong part of a piece", "device", home.Device.String(),
				"keepers", []string{partners[0].hub.Addr, partners[1].hub.Addr})
			return nil, false
		}
		checked = checked || right
	}
	return &share.Deposit{Ticket: a.Ticket, Piece: piece}, checked
}

// keepMended stores a member's piece that has come from other hubs, if this one still lacks it, and the
// displaced ones that follow it. Their tickets have been checked.
func (s *shares) keepMended(ctx context.Context, deposits []share.Deposit, checked bool) {
	ticket, _ := deposits[0].Ticket.Peek()
	r := s.store.open(ticket.Home.Circle)
	defer s.store.release(r)
	s.peers.check(ctx, r) // Each release asks again, and needs to be sure.
	err := s.updateInTurn(ticket.Home, func(e *vault.Entry, _ bool) bool {
		if !entitled(r.dossier().Log, ticket) {
			return false
		} else if !lacks(e, ticket.Generation) {
			kept := false
			for _, d := range deposits[1:] {
				if earlier, _ := d.Ticket.Peek(); e.DisplacedPiece(earlier.Generation) == nil {
					kept = e.KeepBeside(d) || kept
				}
			}
			return kept
		}
		e.Account.Hub, e.Account.Keepers = org.KeyOf(s.key), keysOf(ticket.Holders(r.placement().list))
		e.Keep(deposits[0])
		for _, d := range deposits[1:] {
			e.KeepBeside(d)
		}
		e.Unchecked = !checked
		return true
	})
	if err == nil {
		err = s.recallStandby(ctx, r, ticket)
	}
	if err != nil {
		_ = s.failed(err)
	}
}

// askPart waits a moment for the link to a hub that has dialled this one.
func (s *shares) askPart(ctx context.Context, l *peerLink, m *wire.AskPart) (*wire.Part, error) {
	ctx, cancel := context.WithTimeout(ctx, consultTime)
	defer cancel()
	for {
		changed := s.peers.watch()
		if peer := l.out.Load(); peer != nil && !peer.Overdue() {
			return wire.Call[wire.Part](ctx, peer, m)
		} else if peer != nil || l.in.Load() == nil {
			return nil, errors.New("that hub is out of reach")
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// partnerFor returns the hub that is to give the other part, or nil unless a keeper asks and that hub may hold a piece.
func (s *shares) partnerFor(asker *peerLink, m *wire.AskPart) *peerLink {
	kept, passed := s.partners(m.Home)
	for _, l := range slices.Concat(kept, passed) {
		if l != asker && slices.Contains(kept, asker) && (m.Partner == l.hub.Key || m.Partner == org.Key{}) {
			return l
		}
	}
	return nil
}

// part answers another keeper. The mask comes from the connection between the two that hold
// pieces, which the one with the lower key has dialled.
func (s *shares) part(ctx context.Context, asker *peerLink, c *wire.Conn, m *wire.AskPart) (*wire.Part, error) {
	self, home, partner := org.KeyOf(s.key), m.Home, s.partnerFor(asker, m)
	r := s.store.open(home.Circle)
	defer s.store.release(r)
	if partner == nil || !r.placement().keeps(nil) && (s.peers.consult(ctx, r) != sure || !s.keepersVouch(ctx, home)) {
		return nil, errNoPart
	}
	e, err := s.shown(home, c)
	if err != nil {
		return nil, errDisk
	} else if !entitles(r.dossier().Log, e) || !e.Sound() || e.Piece.Whole {
		return nil, errNoPart
	}
	held := vault.Displaced{Piece: e.Piece, Ticket: e.Ticket}
	if m.Below != 0 {
		if held = e.DisplacedBefore(m.Below); held.Piece == nil || held.Piece.Whole {
			return nil, errNoPart
		}
	}
	var between *wire.Conn
	if bytes.Compare(self[:], partner.hub.Key[:]) > 0 {
		between = partner.in.Load()
	} else if out := partner.out.Load(); out != nil {
		between = out.Conn
	}
	if between == nil {
		return nil, errNoPart
	}
	ticket, _ := held.Ticket.Peek() // It was checked when the piece came.
	secret, err := between.Secret(slices.Concat(asker.hub.Key[:], ticket.Identity()))
	if err != nil {
		return nil, err
	}
	return &wire.Part{Ticket: held.Ticket, Pair: sha256.Sum256(secret), Value: held.Piece.Part(self, partner.hub.Key, asker.hub.Key, secret)}, nil
}
