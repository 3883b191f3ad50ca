package replica

import (
	"slices"
	"time"

	"lockbox/internal/base/clock"
	"lockbox/internal/base/lane"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
)

const (
	// Headers that a peer has are probably on their way from their author. They are
	// pulled once none has come for pushGrace, or at the latest after maxGrace.
	pushGrace = 300 * time.Millisecond
	maxGrace  = 10 * time.Second
	// maxBackoff spaces the pulls from a peer that cannot supply what it reports.
	maxBackoff = 30 * time.Second
	// maxWanted bounds the spans that one pull asks for by name.
	maxWanted = 16 << 10
)

// puller gets the headers that peers have and this device lacks, from one peer at
// a time, so that none is sent twice.
type puller struct {
	r    *Replica
	from *flow // whose answer is awaited, or nil
}

// pulling is a flow's part in that.
type pulling struct {
	// lead is what the peer has reported and this device lacks. goal is the part of
	// it that this device needs to have caught up with the peer.
	lead, goal causal.Set
	// asked has the missing versions that the peer has been asked for.
	asked causal.Set
	// seen has the checkpoints that it has sent.
	seen []causal.ID

	// noted is set once the device has been told that the peer has news.
	noted bool

	pullDue     *protocol.Pull
	outstanding bool
	askedAt     time.Time
	// unmet is the lead at the last pull, and backoff the wait before asking for any
	// of it again, or for a checkpoint that has not come.
	unmet   causal.Set
	backoff time.Duration
	// leadSince and movedAt are when the lead began, and when it last shrank.
	leadSince, movedAt time.Time
}

func (f *flow) noteTips(tips causal.Frontier) {
	var ahead causal.Set
	for _, t := range tips {
		ahead.AddSpan(causal.Span{Chain: t.Chain, From: f.r.archive.log.Frontier.Tip(t.Chain).Seq + 1, To: t.Seq})
	}
	f.lead.RemoveAll(tips.Beyond())
	f.lead.AddAll(ahead)
}

// trimLead drops from the lead what has arrived, or never will.
func (f *flow) trimLead() {
	now, tips := f.r.cfg.Now(), f.r.archive.log.Frontier
	lead := f.lead[:0]
	for _, part := range f.lead { // A lead has no gaps.
		tip, s := tips.Next(part.Chain), causal.Span{Chain: part.Chain, From: part.First().Seq, To: part.Last().Seq}
		if tip.Seq >= s.From {
			s.From, f.movedAt = tip.Seq+1, now
		}
		if s.From <= s.To && !tip.Closed {
			lead = append(lead, s.Set()...)
		}
	}
	if f.lead, f.goal = lead, f.goal.Intersect(lead); len(lead) == 0 {
		if f.lead, f.unmet, f.leadSince = nil, nil, (time.Time{}); !f.hasCheckpoint() {
			f.backoff = 0
		}
	} else if f.leadSince.IsZero() {
		f.leadSince, f.movedAt = now, now
	}
}

// unasked returns the missing versions that the peer may have.
func (f *flow) unasked() causal.Set {
	return f.r.archive.missing.Minus(f.asked).Intersect(f.report.Headers)
}

// hasCheckpoint reports whether the peer has one that this device has not seen.
func (f *flow) hasCheckpoint() bool {
	return slices.ContainsFunc(f.checkpoints, func(id causal.ID) bool {
		return !slices.Contains(f.r.checkpoints.ids, id) && !slices.Contains(f.seen, id)
	})
}

// caughtUp reports whether this device has all that the peer had as they met.
func (f *flow) caughtUp() bool {
	return f.reported() && len(f.goal) == 0 && !f.outstanding && !f.hasCheckpoint() && len(f.unasked()) == 0
}

// review asks for what is lacking, if it is time.
func (p *puller) review() {
	r := p.r
	for f := range r.peers.flows() {
		f.trimLead()
	}
	if f := p.from; f != nil && r.clock.Passed(clock.Latest(f.askedAt, f.session.heard).Add(silenceTime)) {
		p.stopWaiting()
	}
	if p.from != nil || r.space.isFull() && !r.space.mayTryPull() {
		return
	}
	for f := range r.peers.flows() {
		if f.reported() && !f.outstanding && f.pullIsDue() {
			p.pull(f)
			return
		}
	}
}

func (f *flow) pullIsDue() bool {
	switch {
	case len(f.unmet.Intersect(f.lead)) > 0 || f.backoff > 0 && f.hasCheckpoint():
		return f.r.clock.Passed(clock.Latest(f.askedAt, f.movedAt).Add(f.backoff))
	case f.hasCheckpoint(), len(f.goal) > 0, len(f.unasked()) > 0:
		return true
	}
	return len(f.lead) > 0 && (f.r.clock.Passed(f.movedAt.Add(pushGrace)) || f.r.clock.Passed(f.leadSince.Add(maxGrace)))
}

func (p *puller) pull(f *flow) {
	r, a := p.r, &p.r.archive
	want := f.unasked()
	pull := &protocol.Pull{
		Want: want.Head(maxWanted), Checkpoints: slices.Concat(r.checkpoints.ids, f.seen),
		// A device that lacks much lists the folder first, and then fetches from all.
		Bare:  !r.catchUp.Filled && f.lead.Len() > maxGuess || f.lead.Len() > maxPast || !r.space.fits(0) || r.cache.on(),
		Again: len(f.unmet.Intersect(f.lead)) > 0,
	}
	for _, s := range r.committer.behind {
		pull.Have.AddSpan(causal.Span{Chain: s.Chain, From: 1, To: a.log.Frontier.Tip(s.Chain).Seq})
	}
	if pull.Again {
		f.parked.Clear()
	} else {
		f.backoff = 0
	}
	f.asked.AddAll(pull.Want)
	f.pullDue, f.outstanding, f.askedAt, f.unmet = pull, true, r.cfg.Now(), slices.Clone(f.lead)
	f.backoff, f.leadSince, p.from = min(max(2*f.backoff, pushGrace), maxBackoff), f.askedAt, f
	f.wake(lane.Urgent)
	r.clock.WakeAt(f.askedAt.Add(silenceTime))
}

// answered is called when a peer has sent all that it will for a pull.
func (p *puller) answered(f *flow) {
	f.outstanding, f.askedAt = false, p.r.cfg.Now()
	if p.from == f {
		p.from = nil
	}
	p.r.alarms[Mend].Soon()
	p.r.wants.poke()
}

// refused is called when the disk has had no room for what a peer sent.
func (p *puller) refused(f *flow) { f.asked = nil }

func (p *puller) drop(f *flow) {
	if p.from == f {
		p.stopWaiting()
		p.r.clock.WakeAt(p.r.cfg.Now())
	}
}

// stopWaiting gives up on an answer, and wakes what has stood back for it.
func (p *puller) stopWaiting() {
	p.from = nil
	p.r.alarms[Mend].Soon()
	p.r.wants.poke()
}

// hasten is called when someone is waiting, or the disk has room again.
func (p *puller) hasten() {
	for f := range p.r.peers.flows() {
		f.backoff = min(f.backoff, pushGrace)
	}
	p.r.clock.WakeAt(p.r.cfg.Now())
}
