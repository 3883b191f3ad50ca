package replica

import (
	"time"

	"lockbox/internal/base/clock"
	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
)

// puller gets the headers that peers have and this device lacks, from one peer at
// a time, so that none is sent twice.
type puller struct {
	r    *Replica
	from *flow // whose answer is awaited, or nil
	// triedAt is when it last did so on a full disk.
	triedAt time.Time
}

// unasked returns the missing and skipped versions that the peer may have.
func (f *flow) unasked() causal.Set {
	a := &f.r.archive
	return a.missing.Union(a.skipped).Minus(f.pulling.Asked).Intersect(f.report.Headers)
}

func (f *flow) hasCheckpoint() bool { return f.pulling.HasCheckpoint(f.r.checkpoints.ids) }

// caughtUp reports whether this device has all that the peer had as they met.
func (f *flow) caughtUp() bool { return f.pulled() && !f.meeting.theirs }

// pulled is caughtUp for what the peer has reported so far.
func (f *flow) pulled() bool {
	return f.reported() && len(f.pulling.Goal) == 0 && !f.pulling.Outstanding() && !f.hasCheckpoint() && len(f.unasked()) == 0
}

// review asks for what is lacking, if it is time.
func (p *puller) review() {
	r := p.r
	for f := range r.peers.flows() {
		f.pulling.Trim(r.archive.log.Frontier, r.checkpoints.ids, r.cfg.Now())
	}
	if f := p.from; f != nil && r.clock.Passed(clock.Latest(f.pulling.AskedAt(), f.session.heard).Add(silenceTime)) {
		p.stopWaiting()
	}
	if p.from != nil || r.space.Full() && !p.mayTryWhileFull() {
		return
	}
	for f := range r.peers.flows() {
		if f.reported() && !f.pulling.Outstanding() && f.pulling.Due(r.checkpoints.ids, f.unasked(), r.clock.Passed) {
			p.pull(f)
			return
		}
	}
}

// mayTryWhileFull lets a full disk pull now and then, since it can still take deletions.
func (p *puller) mayTryWhileFull() bool {
	if !p.r.clock.Passed(p.triedAt.Add(retryTime)) {
		return false
	}
	p.triedAt = p.r.cfg.Now()
	return true
}

func (p *puller) pull(f *flow) {
	r, now, lead := p.r, p.r.cfg.Now(), f.pulling.Lead.Len()
	ask := f.pulling.Begin(r.checkpoints.ids, f.unasked(), now)
	// A device that lacks much lists the folder first, and then fetches from all.
	ask.Bare = !r.catchUp.Filled && lead > maxGuess || lead > maxPast || !r.space.Fits(0) || r.cache.on()
	for _, s := range r.committer.behind {
		ask.Have.AddSpan(causal.Span{Chain: s.Chain, From: 1, To: r.archive.log.Frontier.Tip(s.Chain).Seq})
	}
	if ask.Again {
		f.parked.Clear()
	}
	p.from = f
	f.wake(lane.Urgent)
	r.clock.WakeAt(now.Add(silenceTime))
}

// answered is called when a peer has sent all that it will for a pull.
func (p *puller) answered(f *flow) {
	f.pulling.Answered(p.r.cfg.Now())
	if p.from == f {
		p.from = nil
	}
	p.r.alarms[Reconcile].Soon()
	p.r.wants.poke()
}

func (p *puller) drop(f *flow) {
	if p.from == f {
		p.stopWaiting()
		p.r.clock.WakeAt(p.r.cfg.Now())
	}
}

// stopWaiting gives up on an answer, and wakes what has stood back for it.
func (p *puller) stopWaiting() {
	p.from = nil
	p.r.alarms[Reconcile].Soon()
	p.r.wants.poke()
}

// hasten is called when someone is waiting, or the disk has room again.
func (p *puller) hasten() {
	for f := range p.r.peers.flows() {
		f.pulling.Hasten()
	}
	p.r.clock.WakeAt(p.r.cfg.Now())
}
