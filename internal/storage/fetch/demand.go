package fetch

import (
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
)

// Demand is a chunk that a reader is waiting for, or soon will be.
type Demand struct {
	// Done is closed once the demand has ended.
	Done <-chan struct{}
	// Refused then says that every source has been asked in vain.
	Refused bool

	done  chan struct{}
	id    content.ChunkID
	of    causal.Dot
	lane  lane.Lane
	tried []*Source
}

// Demand asks for a chunk of a version, whose dot may be zero if it is not known,
// and reports whether that is news. On the bulk lane it is a read ahead, which
// passes fetches but no save, and is put to one source only.
func (x *Fetcher) Demand(id content.ChunkID, of causal.Dot, l lane.Lane) (d *Demand, fresh bool) {
	if d = x.demands[id]; d != nil {
		return d, false
	}
	done := make(chan struct{})
	d = &Demand{Done: done, done: done, id: id, of: of, lane: l}
	if x.demands == nil {
		x.demands = map[content.ChunkID]*Demand{}
	}
	x.demands[id] = d
	if q := x.asked[id]; q != nil && l == lane.Bulk {
		q.demand, d.tried = d, []*Source{q.source}
	} else {
		x.route(d)
	}
	return d, true
}

// Demanded returns the number of demands that have not ended.
func (x *Fetcher) Demanded() int { return len(x.demands) }

// wait guesses how long the source would take over a demand. A reader needs its chunks in
// order, so a slow source is of use only for those that it can send as soon as a quick one.
func (s *Source) wait(d *Demand) time.Duration {
	ahead := (len(s.demands[lane.Urgent]) + len(s.sent[lane.Urgent])) * demandCost
	if d.lane == lane.Bulk {
		ahead += s.inFlight + len(s.demands[lane.Bulk])*demandCost
	}
	wait := s.latency() + s.transfer(ahead+demandCost)
	if s.stalled {
		wait += time.Minute
	}
	if !s.Holds(d.of) {
		wait += time.Hour
	}
	return wait
}

// route gives a demand to the best source that has not been tried, or ends it.
func (x *Fetcher) route(d *Demand) {
	var best *Source
	for _, s := range x.sources {
		if !slices.Contains(d.tried, s) && (best == nil || s.wait(d) < best.wait(d)) {
			best = s
		}
	}
	if _, here := x.Stock.Chunks.Has(d.id); here || best == nil || d.lane == lane.Bulk && d.tried != nil {
		if delete(x.demands, d.id); len(x.demands) == 0 {
			x.demands = nil
			x.wakeAll()
		}
		d.Refused = !here && d.lane == lane.Urgent
		close(d.done)
		return
	}
	d.tried, best.demands[d.lane] = append(d.tried, best), append(best.demands[d.lane], d)
	best.Wake()
}

func (x *Fetcher) wakeAll() {
	for _, s := range x.sources {
		if len(x.byDot) > 0 {
			s.Wake()
		}
	}
}

// Demands returns what readers want of a source, to be answered on a lane.
func (x *Fetcher) Demands(s *Source, l lane.Lane, now time.Time) (ids []content.ChunkID) {
	for _, d := range s.demands[l] {
		s.send(l, &request{demand: d, cost: demandCost * int(l), at: now})
		ids = append(ids, d.id)
	}
	s.demands[l] = nil
	return ids
}

// reading reports whether a reader waits for a source that is answering.
func (x *Fetcher) reading() bool {
	for _, d := range x.demands {
		if !d.tried[len(d.tried)-1].stalled {
			return true
		}
	}
	return false
}
