package hub

// What members and admins are told of standbys.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/lock"
	"lockbox/internal/base/pace"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/keepers"
	"lockbox/internal/rules/org"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/hub/wire"
)

// While a standby lacks pieces, its keepers are asked again after pauses between these.
const (
	firstSurveyPause = time.Second
	lastSurveyPause  = time.Minute
)

// listStandbys gives this hub's own word.
func (s *shares) listStandbys(m *wire.ListStandbys) (*wire.Standbys, error) {
	if len(m.Circles)+len(m.Homes) > wire.MaxStandbyCircles {
		return nil, wire.ErrUnexpected
	}
	homes, answer := slices.Clone(m.Homes), &wire.Standbys{}
	for _, id := range m.Circles {
		for _, d := range s.store.dossier(id).Log.Devices() {
			if d.Standby {
				homes = append(homes, share.HomeOf(id, d.ID))
			}
		}
	}
	self := []org.Key{org.KeyOf(s.key)}
	for _, home := range homes {
		e, err := s.get(home)
		if err != nil {
			return nil, err
		}
		held, kept := wire.Standby{Home: home}, slices.Contains(keysOf(keepers.Of(s.list.get(), home.Circle)), self[0])
		if e != nil && e.Standby != nil {
			t, err := e.Ticket.Peek()
			held.Ticket, held.Lodged, held.Rescues = e.Ticket, e.Standby.Lodged, e.Standby.Rescues
			held.Stale = err == nil && (e.Account.Seal.Broken >= t.Generation || s.register.Rescuing().Outdates(t.Policy))
		}
		if kept && servesRescue(e) && !s.knowsRemoved(home) {
			held.Holders = self
		} else if kept && held.Ticket == nil {
			held.Lacking = self
		}
		if !m.Tickets {
			held.Ticket = nil
		}
		answer.Held = append(answer.Held, held)
	}
	return answer, nil
}

// survey asks each of a circle's keepers, and counts those that answer.
func (s *shares) survey(ctx context.Context, r *room, m *wire.ListStandbys) (all *wire.Standbys, answered int) {
	ctx, cancel := context.WithTimeout(ctx, consultTime)
	defer cancel()
	pl := r.placement()
	answers := make(chan *wire.Standbys, len(keepers.First(pl.order)))
	for _, place := range keepers.First(pl.order) {
		go func() {
			var answer *wire.Standbys
			if l := pl.links[place]; l == nil {
				answer, _ = s.listStandbys(m) // A failing disk counts as no answer.
			} else if peer := l.out.Load(); peer != nil && !peer.Overdue() && !peer.Before5() {
				answer, _ = wire.Call[wire.Standbys](ctx, peer, m) // The link reports its own failure.
			}
			answers <- answer
		}()
	}
	all = &wire.Standbys{}
	for range cap(answers) {
		if answer := <-answers; answer != nil {
			all.Include(answer)
			answered++
		}
	}
	return all, answered
}

// A briefing is the state of what a room's members are told of its standbys.
type briefing struct {
	first      sync.Once   // makes turn, which most rooms never need
	turn       lock.Turn   // A device keeps only the last word.
	repeating  atomic.Bool // the keepers are being asked again and again
	keeperAway atomic.Bool // one of them did not answer
}

func hasHadStandby(log *circle.Log) bool {
	return slices.ContainsFunc(log.Devices(), func(d circle.Device) bool { return d.Standby })
}

// audience returns the members attached here that are to be told of standbys: none, unless the circle has had one or may have.
func (s *shares) audience(r *room) []*session {
	seats := r.seats.Load()
	if seats == nil || s.register.Rescuing() == nil && !hasHadStandby(r.dossier().Log) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(*seats), func(d *session) bool { return d.conn.Before5() })
}

// tellStandbys tells a room's audience. It reports whether a standby lacks a piece that it may soon have.
func (s *shares) tellStandbys(ctx context.Context, r *room) (short bool) {
	r.briefing.first.Do(func() { r.briefing.turn = lock.NewTurn() })
	r.briefing.turn.Lock()
	defer r.briefing.turn.Unlock()
	log, list, audience := r.dossier().Log, s.list.get(), s.audience(r)
	if len(audience) == 0 {
		return false
	}
	ask, m, answered := &wire.ListStandbys{Tickets: true}, &wire.Standbys{}, keepers.Count
	for _, standby := range log.Standbys() {
		ask.Homes = append(ask.Homes, share.HomeOf(log.ID(), standby.ID))
	}
	if ask.Homes != nil {
		m, answered = s.survey(ctx, r, ask)
	}
	if policy := s.register.Rescuing(); policy != nil {
		m.Notice = policy.Marshal()
	}
	r.briefing.keeperAway.Store(answered < len(keepers.First(list.Hubs)))
	frame := wire.Encode(0, m)
	for _, d := range audience {
		if d.seated.Load() {
			d.conn.SendFrame(frame)
		}
	}
	return slices.ContainsFunc(ask.Homes, func(home share.Home) bool { return len(m.Of(home).Holders) < max(answered, share.Needed(list)) })
}

// followStandbys is tellStandbys, which it repeats in the background for as long as a piece is lacking.
func (s *shares) followStandbys(ctx context.Context, r *room) {
	if !s.tellStandbys(ctx, r) || r.briefing.repeating.Swap(true) {
		return
	}
	s.peers.running.Go(func() {
		defer r.briefing.repeating.Store(false)
		for pause := firstSurveyPause; pace.Sleep(ctx, pace.Jitter(pause)) && s.tellStandbys(ctx, r); {
			pause = min(2*pause, lastSurveyPause)
		}
	})
}

// retell is followStandbys in the background, so it may be called under the room's lock.
func (s *shares) retell(r *room) {
	if len(s.audience(r)) > 0 {
		s.peers.running.Go(func() { s.followStandbys(s.peers.ctx, r) })
	}
}
