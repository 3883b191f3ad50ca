// Package pull decides when to ask a peer for the headers that it has and this device lacks,
// and what to ask for. It reads no clock.
package pull

import (
	"slices"
	"time"

	"lockbox/internal/base/clock"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
)

const (
	// Headers that a peer has are probably on their way from their author. They are
	// pulled once none has come for PushGrace, or at the latest after maxGrace.
	PushGrace = 300 * time.Millisecond
	maxGrace  = 10 * time.Second
	// maxBackoff spaces the pulls from a peer that cannot supply what it reports.
	maxBackoff = 30 * time.Second
	// MaxWanted bounds the spans that one pull asks for by name.
	MaxWanted = 16 << 10
)

// A Peer is what one flow knows of that.
type Peer struct {
	// Lead is what the peer has reported and this device lacks. Goal is the part of
	// it that this device needs to have caught up with the peer.
	Lead, Goal causal.Set
	// Asked has the missing versions that the peer has been asked for.
	Asked causal.Set
	// Checkpoints has those that it says it has, and Seen those that it has sent.
	Checkpoints, Seen []causal.ID

	due         *protocol.Pull
	outstanding bool
	askedAt     time.Time
	// unmet is the lead at the last pull, and backoff the wait before asking for any
	// of it again, or for a checkpoint that has not come.
	unmet   causal.Set
	backoff time.Duration
	// leadSince and movedAt are when the lead began, and when it last shrank.
	leadSince, movedAt time.Time
}

// NoteTips takes the new tips of some of the peer's chains.
func (p *Peer) NoteTips(tips, ours causal.Frontier) {
	var ahead causal.Set
	for _, t := range tips {
		ahead.AddSpan(causal.Span{Chain: t.Chain, From: ours.Tip(t.Chain).Seq + 1, To: t.Seq})
	}
	p.Lead.RemoveAll(tips.Beyond())
	p.Lead.AddAll(ahead)
}

// Trim drops from the lead what has arrived, or never will. ours and checkpoints are this device's.
func (p *Peer) Trim(ours causal.Frontier, checkpoints []causal.ID, now time.Time) {
	lead := p.Lead[:0]
	for _, part := range p.Lead { // A lead has no gaps.
		tip, s := ours.Next(part.Chain), causal.Span{Chain: part.Chain, From: part.First().Seq, To: part.Last().Seq}
		if tip.Seq >= s.From {
			s.From, p.movedAt = tip.Seq+1, now
		}
		if s.From <= s.To && !tip.Closed {
			lead = append(lead, s.Set()...)
		}
	}
	if p.Lead, p.Goal = lead, p.Goal.Intersect(lead); len(lead) == 0 {
		if p.Lead, p.unmet, p.leadSince = nil, nil, (time.Time{}); !p.HasCheckpoint(checkpoints) {
			p.backoff = 0
		}
	} else if p.leadSince.IsZero() {
		p.leadSince, p.movedAt = now, now
	}
}

// HasCheckpoint reports whether the peer has one that is not among ours, and has not been seen.
func (p *Peer) HasCheckpoint(ours []causal.ID) bool {
	return slices.ContainsFunc(p.Checkpoints, func(id causal.ID) bool { return !slices.Contains(ours, id) && !slices.Contains(p.Seen, id) })
}

// Due reports whether to pull now. ours has this device's checkpoints, and unasked the missing
// versions that the peer may have. passed is asked about each deadline that matters.
func (p *Peer) Due(ours []causal.ID, unasked causal.Set, passed func(time.Time) bool) bool {
	switch checkpoint := p.HasCheckpoint(ours); {
	case p.again() || p.backoff > 0 && checkpoint:
		return passed(clock.Latest(p.askedAt, p.movedAt).Add(p.backoff))
	case checkpoint, len(p.Goal) > 0, len(unasked) > 0:
		return true
	}
	return len(p.Lead) > 0 && (passed(p.movedAt.Add(PushGrace)) || passed(p.leadSince.Add(maxGrace)))
}

func (p *Peer) again() bool { return len(p.unmet.Intersect(p.Lead)) > 0 }

// Begin queues a pull, and returns it for the caller to set Bare and Have.
func (p *Peer) Begin(ours []causal.ID, unasked causal.Set, now time.Time) *protocol.Pull {
	p.due = &protocol.Pull{Want: unasked.Head(MaxWanted), Checkpoints: slices.Concat(ours, p.Seen), Again: p.again()}
	if !p.due.Again {
		p.backoff = 0
	}
	p.Asked.AddAll(p.due.Want)
	p.outstanding, p.askedAt, p.leadSince, p.unmet = true, now, now, slices.Clone(p.Lead)
	p.backoff = min(max(2*p.backoff, PushGrace), maxBackoff)
	return p.due
}

// Append appends the pull that is queued, if there is one.
func (p *Peer) Append(frame []byte) []byte {
	if p.due != nil {
		frame, p.due = protocol.AppendPull(frame, p.due), nil
	}
	return frame
}

// Outstanding reports whether a pull has yet to be answered in full.
func (p *Peer) Outstanding() bool { return p.outstanding }

// AskedAt returns when the last pull began or ended.
func (p *Peer) AskedAt() time.Time { return p.askedAt }

// Answered is called when the peer has sent all that it will.
func (p *Peer) Answered(now time.Time) { p.outstanding, p.askedAt = false, now }

// Hasten cuts the backoff short.
func (p *Peer) Hasten() { p.backoff = min(p.backoff, PushGrace) }
