package hub

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/hub/vault"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

const (
	// lookEvery is how often the policy, the list and the links are compared with before.
	lookEvery   = 500 * time.Millisecond
	sweepEvery  = time.Hour
	homesAtOnce = 32
)

func testimony(e *vault.Entry) wire.Testimony {
	if e == nil || !e.Current() || e.Standby != nil && e.Standby.Removed != 0 {
		return wire.Testimony{}
	}
	ticket, _ := e.Ticket.Peek() // It was checked when the piece came.
	return wire.Testimony{
		Sound: e.Sound(), Whole: e.Piece.Whole, Generation: ticket.Generation,
		Unheard: e.Standby == nil && !e.Account.Seal.Covers(ticket.Generation), Broken: e.Account.Seal.Broken,
		Unchecked: e.Unchecked, Unproven: e.Unproven, Noted: e.Noted, KnowsSites: ticket.KnowsSites(), Spare: e.Spare,
	}
}

// testify answers another hub, or with no connection this one.
func (s *shares) testify(home share.Home, to *wire.Conn) (*wire.Testimony, error) {
	e, err := s.shown(home, to)
	t := testimony(e)
	if t.Sound && e.Standby == nil { // A device that seals its share again to a new root key hands in the ticket only if it is asked.
		ticket, _ := e.Ticket.Peek() // It was checked when the piece came.
		t.Unheard = t.Unheard || s.register.Policy().Outdates(ticket.Policy)
	}
	return new(s.dated(home, t)), err
}

// poll asks each of a home's keepers, this hub among them. An absent one's answer is nil.
func (s *shares) poll(ctx context.Context, home share.Home) (*org.HubList, map[org.Key]*wire.Testimony) {
	ctx, cancel := context.WithTimeout(ctx, consultTime)
	defer cancel()
	pl, answers := s.peers.roster.Load().place(home.Circle), map[org.Key]*wire.Testimony{}
	for _, place := range keepers.First(pl.order) {
		var answer *wire.Testimony
		if l := pl.links[place]; l == nil {
			answer, _ = s.testify(home, nil) // A failing disk counts as a lost piece.
		} else if peer := l.out.Load(); peer != nil && !peer.Overdue() {
			answer, _ = wire.Call[wire.Testimony](ctx, peer, &wire.Witness{Home: home}) // The link reports its own failure.
		}
		answers[pl.list.Hubs[place].Key] = answer
	}
	return pl.list, answers
}

// othersHold reports whether the home has other keepers, and each holds a sound
// piece. An accepted eviction would have erased one of those.
func (s *shares) othersHold(ctx context.Context, home share.Home) bool {
	_, answers := s.poll(ctx, home)
	delete(answers, org.KeyOf(s.key))
	for _, answer := range answers {
		if answer == nil || !answer.Sound {
			return false
		}
	}
	return len(answers) > 0
}

// keepersVouch reports whether one of the home's keepers holds a sound piece, and none
// is known to have lost the one that it was given along with this hub's.
func (s *shares) keepersVouch(ctx context.Context, home share.Home) (held bool) {
	e, _ := s.get(home) // Without an entry there is nothing to vouch for.
	_, answers := s.poll(ctx, home)
	if e != nil && e.Spare {
		return vouchForSpare(e, answers)
	}
	for hub, answer := range answers {
		if answer == nil || e == nil {
			continue
		}
		if !answer.Sound && slices.Contains(e.Account.Keepers, hub) {
			return false
		}
		held = held || answer.Sound
	}
	return held
}

// clearDoubt trusts a piece from a backup or the root key, if the others vouch for it.
func (s *shares) clearDoubt(ctx context.Context, home share.Home) {
	if e, _ := s.get(home); e != nil && (e.Doubted || e.Unproven) && s.othersHold(ctx, home) {
		_ = s.update(home, func(e *vault.Entry, _ bool) bool { // Or it stays in doubt.
			e.Doubted, e.Unproven = false, false
			return true
		})
	}
}

// advise tells a device the policy, and where to put its share back.
func (s *shares) advise(ctx context.Context, d *session) {
	m := &wire.Policy{}
	if d.guarded.Load() {
		list, answers := s.poll(ctx, share.HomeOf(d.room.id, d.device))
		maps.DeleteFunc(answers, func(_ org.Key, answer *wire.Testimony) bool { return answer == nil })
		generations := map[share.Generation]bool{}
		for _, answer := range answers {
			if answer.Sound {
				generations[answer.Generation], m.Broken = true, max(m.Broken, answer.Broken)
				m.Noted = max(m.Noted, answer.Noted)
			}
		}
		for hub, answer := range answers {
			// A whole share stays until there are keepers enough for its pieces.
			misshapen := answer.Whole != share.Unsplit(list) && len(answers) >= share.Needed(list)
			if answer.Sound && len(generations) == 1 {
				m.Held = answer.Generation
			}
			if !answer.Sound || misshapen || answer.Unheard || answer.Unchecked || len(generations) > 1 {
				m.Lacking = append(m.Lacking, hub)
			}
		}
	}
	d.advising.Lock() // A device keeps only the last advice, so none may follow one with a newer policy.
	defer d.advising.Unlock()
	policy := s.register.Policy()
	if policy != nil {
		m.Notice = policy.Marshal()
	}
	if bounded := s.register.Bounded(); bounded != nil && !d.conn.Before4() {
		m.Bounds = bounded.Marshal()
	}
	if (policy != nil || d.guarded.Load() || m.Bounds != nil) && !d.conn.Version1() {
		d.conn.Send(m)
	}
}

// follow calls act until ctx ends. It says what has changed, unless the hub has just started, a policy
// has changed, a hub has left the list, the disk has proved to be rolled back, or an hour has passed.
func (s *shares) follow(ctx context.Context, act func(context.Context, occasion)) {
	type basis struct {
		policy, bounded, rescuing *org.Notice
		era                       int64
	}
	var before basis
	var earlier *roster
	var known []*wire.Caller
	for last := (time.Time{}); pace.Sleep(ctx, lookEvery); {
		current := basis{s.register.Policy(), s.register.Bounded(), s.register.Rescuing(), s.marks.Era()}
		ro := s.peers.roster.Load()
		var met []*peerLink
		var callers []*wire.Caller
		for l := range ro.others {
			if c := l.out.Load(); c != nil {
				if callers = append(callers, c); !slices.Contains(known, c) {
					met = append(met, l)
				}
			}
		}
		if current != before || time.Since(last) > sweepEvery || ro.hasLost(earlier) {
			act(ctx, occasion{})
			last, earlier, met = time.Now(), ro, nil
		}
		if ro != earlier {
			act(ctx, occasion{since: earlier})
		}
		if met != nil {
			act(ctx, occasion{met: met})
		}
		before, earlier, known = current, ro, callers
	}
}

// adviseAll advises the attached devices for which an occasion may have changed the advice.
func (s *shares) adviseAll(ctx context.Context, o occasion) {
	var devices errgroup.Group
	devices.SetLimit(homesAtOnce)
	advise := func(d *session) { devices.Go(func() error { s.advise(ctx, d); return nil }) }
	guarded := map[share.Home]*session{}
	for r := range s.store.all {
		if o.spares(r.placement()) {
			continue
		}
		if (o.met == nil || r.briefing.keeperAway.Load()) && len(s.audience(r)) > 0 {
			devices.Go(func() error { s.followStandbys(ctx, r); return nil })
		}
		if seats := r.seats.Load(); seats != nil {
			for _, d := range *seats {
				if o.met == nil {
					advise(d)
				} else if d.guarded.Load() {
					guarded[share.HomeOf(r.id, d.device)] = d
				}
			}
		}
	}
	s.sift(ctx, o, maps.Keys(guarded), func(home share.Home) { advise(guarded[home]) })
	_ = devices.Wait()
}

// sweep erases the pieces that this hub should no longer hold, settles doubts, and has other keepers make those that they lack.
func (s *shares) sweep(ctx context.Context, o occasion) {
	var homes errgroup.Group
	homes.SetLimit(homesAtOnce)
	s.sift(ctx, o, s.homes, func(home share.Home) { homes.Go(func() error { return s.tend(ctx, home) }) })
	if err := homes.Wait(); err != nil {
		_ = s.failed(err)
	}
}

// homes yields all that have a file.
func (s *shares) homes(yield func(share.Home) bool) {
	for shelf := range vault.Shelves {
		listed, err := s.vault.All(uint8(shelf))
		if err != nil {
			_ = s.failed(err)
		}
		for _, home := range listed {
			if !yield(home) {
				return
			}
		}
	}
}

func (s *shares) tend(ctx context.Context, home share.Home) error {
	s.unmended.Delete(home)
	e, err := s.get(home)
	if e != nil && s.retired(e) {
		return s.erase(home)
	} else if e != nil && e.Standby != nil && e.Standby.Removed != 0 { // It has been revived.
		err = s.update(home, func(e *vault.Entry, _ bool) bool { e.Standby.Removed = 0; return true })
		e.Standby.Removed = 0
	}
	if err != nil || e == nil || e.Piece == nil {
		return err
	}
	r := s.store.open(home.Circle)
	defer s.store.release(r)
	kept := r.placement().keeps(nil)
	if !kept && s.unlisted() == nil { // It is not told of this circle's evictions.
		s.peers.consult(ctx, r)
	}
	if e.Reserved != 0 {
		if err := s.tendReservation(e); err != nil {
			return err
		}
	}
	if device, _ := r.dossier().Log.Device(home.Device); isGone(device) || s.unlisted() != nil && !s.awaitsNewKey() {
		return s.erase(home)
	}
	if ticket, _ := e.Ticket.Peek(); s.passedOver(r.placement(), ticket) {
		return s.tendPassedOver(ctx, ticket)
	} else if !kept {
		if s.offerMend(ctx, &wire.Mend{Home: home, Generation: ticket.Generation}); s.othersHold(ctx, home) {
			return s.erase(home)
		}
	}
	if e.Doubted || e.Unproven {
		s.clearDoubt(ctx, home)
	} else if held := testimony(e); kept && held.Sound && !held.Whole {
		s.offerMend(ctx, &wire.Mend{Home: home, Generation: held.Generation})
	} else if kept && held.Sound {
		s.offerWhole(ctx, e)
	}
	return nil
}
