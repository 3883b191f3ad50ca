package uplink

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
)

const (
	// A link that knows nothing of its packets cannot say that it is silent, and its lag
	// may date from a busy moment. So no more than maxBlindLag of that is believed.
	maxBlindLag = 50 * time.Millisecond
	// Bulk work loses more by a change of peer, and nobody counts its milliseconds. The
	// peer is overdue after bulkSilence without a packet, or bulkPatience without progress.
	bulkSilence, bulkPatience = 250 * time.Millisecond, 2 * time.Second
)

// A debt is a save that has left for the first peer, and that no peer has yet.
type debt struct {
	Save
	bytes int64
	at    time.Time
}

// Acknowledge is called when a peer's report has changed. moot reports whether a
// version no longer needs a copy.
func (s *Scheduler) Acknowledge(p *Peer, moot func(causal.Dot) bool, now time.Time) {
	p.acknowledge(moot, now)
	s.begun.forget(func(d causal.Dot) bool { return s.settled(d) || p.Report.Headers.Has(d) && moot(d) })
	for l := range s.debts {
		for q := &s.debts[l]; len(*q) > 0 && (s.settled((*q)[0].Dot) || moot((*q)[0].Dot)); {
			if pop(q); p == s.first {
				p.lanes[l].movedAt = now
			}
		}
	}
}

func (s *Scheduler) settled(d causal.Dot) bool {
	return slices.ContainsFunc(s.peers, func(p *Peer) bool { return p.Report.Content.Has(d) })
}

func (s *Scheduler) owed() bool { return len(s.debts[lane.Urgent])+len(s.debts[lane.Bulk]) > 0 }

// deadline returns when to look at the first peer again. If that is not after now, it is overdue.
func (s *Scheduler) deadline(now time.Time) (at time.Time) {
	p := s.first
	if !p.silent() || p.lanes[lane.Bulk].movedAt.After(p.silentSince) && !p.silentSince.IsZero() {
		p.silentSince = time.Time{}
	} else if p.silentSince.IsZero() {
		p.silentSince = now
	}
	next := s.queue.head(p)
	if s.outrun(next, now) {
		return now
	}
	for l := range lane.Count {
		way := &p.lanes[l]
		var since time.Time
		if next != nil && next.lane(p) == l {
			since = cmp.Or(way.offered, now)
		}
		bytes := way.ahead + int64(len(s.debts[l]))*usualChunk
		if l == lane.Urgent {
			bytes = way.ahead
			for _, d := range s.debts[l] {
				since, bytes = earliest(since, d.at), bytes+d.bytes
			}
		} else if len(s.debts[l]) > 0 {
			since = earliest(since, way.movedAt)
		}
		if !since.IsZero() {
			at = earliest(at, p.deadline(l, since, bytes, 1<<min(s.replaced, 4), now))
		}
	}
	return at
}

// outrun reports whether the first peer's path has turned out so slow that another peer
// would have a fresh save much sooner, though it began again. That is tried once: if the
// next is slow too, so is the uplink.
func (s *Scheduler) outrun(j *Job, now time.Time) bool {
	if j == nil || !j.Fresh || j.large || s.replaced > 0 {
		return false
	}
	left := s.first.transfer(j.left)
	return left > bulkSilence && slices.ContainsFunc(s.peers, func(p *Peer) bool {
		return p != s.first && p.standing(j.total) == 0 && p.measured() && 4*p.expectedWait(j.total, now) < left
	})
}

// deadline is for a lane that has been waiting for the peer since some time.
func (p *Peer) deadline(l lane.Lane, since time.Time, bytes int64, patience time.Duration, now time.Time) time.Time {
	trip, lag := p.expect(0), cmp.Or(p.lag, assumedLag)
	if p.streaming(now) && l == lane.Urgent { // It is busy, and a change would cost all of that work.
		since = since.Add(bulkSilence / 2)
	}
	switch {
	case l == lane.Bulk:
		at := since.Add(bulkPatience + 2*p.transfer(min(bytes, 8*Small)))
		return earliest(at, cmp.Or(p.silentSince, now).Add(bulkSilence+2*p.transfer(usualChunk)))
	case trip == 0:
		return since.Add(min(lag, maxBlindLag)*3/2 + patience*p.transfer(bytes))
	case !p.silentSince.IsZero():
		return now
	}
	look := now.Add(max(trip/8, time.Millisecond))
	if soonest := p.lanes[l].startedAt.Add(trip); look.Before(soonest) && now.After(p.lanes[l].startedAt.Add(-trip)) {
		look = soonest
	}
	return earliest(since.Add(lag+2*trip+2*patience*p.transfer(bytes)), look)
}

// replace gives the first peer's work to another, if one is fit. If not, it returns
// when to try again.
func (s *Scheduler) replace(now time.Time) (again time.Time) {
	if !slices.ContainsFunc(s.peers, func(p *Peer) bool { return p != s.first && p.fit() }) {
		for l := range s.debts {
			for q := &s.debts[l]; len(*q) > 0 && now.Sub((*q)[0].at) > bulkPatience; {
				pop(q) // A peer that becomes fit will have seen it reported, and pulls it.
			}
		}
		return now.Add(bulkSilence)
	}
	s.recall()
	s.replaced++
	return time.Time{}
}

// recall takes back all that only the first peer has been given.
func (s *Scheduler) recall() {
	p := s.first
	s.first = nil
	s.queue.restart()
	var backlog []Save
	for l := range s.debts {
		p.lanes[l].ahead = 0
		for _, d := range s.debts[l] {
			if d.recalls++; s.settled(d.Dot) || int(d.recalls) >= len(s.peers)+1 {
				continue
			}
			if s.queue.dots.Add(d.Dot); d.Fresh {
				s.queue.jobs = append(s.queue.jobs, newJob(d.Save))
			} else {
				backlog = append(backlog, d.Save)
			}
		}
	}
	s.debts = [lane.Count][]debt{}
	s.queue.small = append(backlog, s.queue.small...)
	s.passing = [2]causal.Set{}
}
