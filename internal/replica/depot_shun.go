package replica

import (
	"errors"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/pace"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/parcel"
)

// This file deals with what a depot has no room for, or refuses though it has offered the room.

const (
	// What has been refused is tried again after minShun, and then ever less often.
	minShun, maxShun = 250 * time.Millisecond, time.Minute
	// wastedRate bounds the bytes a second that go to a depot which offers more room than it has.
	wastedRate = 100_000
)

// shunning is a session's part in that.
type shunning struct {
	// unfit is not tried again until there is more room. short has what has not fitted when it was last tried.
	unfit, short deposit.Goods
	// shuns are not tried again before their times.
	shuns   []shun
	shunFor time.Duration
	// failure is the last refusal that was not for want of room.
	failure error
	// gone has the contents of the parcels that have left the depot in this session, and goneCheckpoint the last checkpoint.
	gone           causal.Set
	goneCheckpoint causal.ID
}

type shun struct {
	deposit.Goods
	until time.Time
	full  bool // More room ends it.
}

// leaveOut is called with goods that do not fit.
func (s *DepotSession) leaveOut(g deposit.Goods) {
	s.seekRoomElsewhere(g)
	s.unfit.Add(g)
	s.short.Add(g)
	s.reviewRefusal()
}

func (s *DepotSession) shun(g deposit.Goods, wait time.Duration, full bool) {
	until := s.r.cfg.Now().Add(wait)
	s.shuns = append(s.shuns, shun{g, until, full})
	s.r.clock.WakeAt(until)
}

func (s *DepotSession) reviewShuns() {
	s.shuns = slices.DeleteFunc(s.shuns, func(h shun) bool { return s.r.clock.Passed(h.until) })
}

// retriesSoon reports whether something that is due has been refused, not for want of room, and is about to be tried again.
func (s *DepotSession) retriesSoon() bool {
	soon := s.r.cfg.Now().Add(2 * minShun)
	return slices.ContainsFunc(s.shuns, func(h shun) bool {
		return !h.full && !h.until.After(soon) && !s.due.Minus(s.due.Minus(h.Goods)).Empty()
	})
}

// free returns what is due, and is neither on its way nor put off.
func (s *DepotSession) free() deposit.Goods {
	g := s.due.Minus(s.busy(lane.Bulk))
	for _, h := range s.shuns {
		g = g.Minus(h.Goods)
	}
	return g
}

// noteRooms is called with a page of the listing before that is applied.
func (s *DepotSession) noteRooms(page *parcel.Listing) {
	d := &s.r.depot
	if page.Quota > d.listing.Quota || page.Used < d.listing.Used {
		s.shuns = slices.DeleteFunc(s.shuns, func(h shun) bool { return h.full })
	}
	if d.listing.Gains(page) {
		d.reconsider()
	}
}

// noteGone puts off what has left the depot twice: a member may take it, and go on lacking it.
func (s *DepotSession) noteGone(it *deposit.Item) {
	if it.Label == nil {
		return
	}
	left := it.Label.Whole.Minus(s.r.depot.listing.Contents())
	if again := left.Intersect(s.gone); len(again) > 0 {
		s.shun(deposit.Goods{Content: again}, maxShun, false)
	}
	s.gone.AddAll(left)
	for _, id := range it.Label.Goods().Checkpoints {
		if id == s.goneCheckpoint {
			s.shun(it.Label.Goods(), maxShun, false)
		}
		s.goneCheckpoint = id
	}
}

func (s *DepotSession) refused(l lane.Lane, f *parcel.Refusal) error {
	var why error = f
	switch {
	case f.ID == (parcel.ID{}): // The parcel that needs those chunks will be refused too.
		return nil
	case f.Code == parcel.Full:
		why = ErrDepotFull
	case f.Code == parcel.Off:
		why = ErrDepotOff
	}
	return s.answered(l, f.ID, why)
}

// giveUp puts off what a load was to bring.
func (s *DepotSession) giveUp(x *load, why error) {
	r := s.r
	s.drop(x)
	r.depot.reconsider()
	if x.replaces != nil {
		s.leaveUnmerged(x.replaces)
		return
	}
	refusal, _ := errors.AsType[*parcel.Refusal](why)
	full, passing := errors.Is(why, ErrDepotFull), refusal != nil && refusal.Code == parcel.Missing && s.shunFor == 0
	s.later, s.shunFor = nil, min(max(2*s.shunFor, minShun), maxShun)
	wait, goods := s.shunFor, x.Goods()
	goods.Content = x.Contents()
	if x.Report != nil {
		s.noteAfter = r.cfg.Now().Add(wait)
	}
	switch {
	case full && x.large && len(x.Whole) > 0 && x.size > s.room(x): // It has counted on chunks that were worth less.
		s.tooMuch(x, x.size)
		return
	case full:
		if x.size <= s.room(x) && len(x.marks.Has) == 0 {
			pace.Poke(s.cramped)
		}
		s.short.Add(goods)
		wait = min(max(wait, time.Duration(x.size/wastedRate)*time.Second), time.Hour)
	case passing: // A chunk has given way since the depot said that it had it. What is worth less must not take the room meanwhile.
		return
	case len(x.marks.Has) == 0:
		s.failure = why
	}
	s.shun(goods, wait, full)
	s.reviewRefusal()
}

// reviewRefusal sets what the status says of the depot. It is full only if it lacks room for what has no other copy.
func (s *DepotSession) reviewRefusal() {
	d := &s.r.depot
	s.short = s.short.Minus(s.short.Minus(s.due))
	if s.due.Empty() {
		s.failure = nil
	}
	why, contents := s.failure, s.short.Content.Intersect(s.stock.OnlyHere.Content)
	switch {
	case d.listing.Quota == 0 && !s.due.Empty():
		why = ErrDepotOff
	case len(contents) > 0:
		why = s.explain(contents)
	case len(s.short.Headers.Intersect(s.stock.OnlyHere.Headers)) > 0 || len(s.short.Checkpoints) > 0 && len(s.stock.Unshared.Checkpoints) > 0:
		why = ErrDepotFull
	}
	if (why == nil) != (d.refusal == nil) {
		s.r.peers.wakeFlows()
	}
	d.refusal = why
}

// explain tells a depot that is too full for some contents from one that could never take one of them whole.
func (s *DepotSession) explain(unfit causal.Set) error {
	listing, inParts := &s.r.depot.listing, s.r.inParts()
	for _, d := range unfit.Minus(s.stock.Differences).Take(step) {
		if s.outgrows(d) || inParts.Has(d) {
			return &TooLarge{d, listing.Quota, s.r.takersOf(d)}
		}
	}
	return ErrDepotFull
}
