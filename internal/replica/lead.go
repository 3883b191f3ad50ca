package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/fetch"
)

const (
	// leadFrom is the size from which a save gains by a lead.
	leadFrom = 48 << 10
	// leadStep is how many chunks of a lead go in one frame.
	leadStep = 2
)

// A lead is the chunks of a save that go to the quickest peer ahead of their version,
// a few to a frame. The link then carries the first while the rest are being sealed,
// and the peer stores them while the rest are on their way. As with a large file's,
// nobody can open them until the version follows. A replica has one lead at a time.
type lead struct {
	flow *flow
	ids  []content.ChunkID
	sent int
	// over is set, without the lock, once no version can claim the lead any more.
	over atomic.Bool

	// These are set as its version is pushed.
	pushed time.Time
	early  int // how many had been sent by then
}

// offerLead is called with each chunk that a save has stored, and all their bytes so far.
func (p *peers) offerLead(from *Lease, id content.ChunkID, size int64) {
	if from.lead == nil && p.currentLead() == nil {
		if flows := p.byWait(p.r.cfg.Now()); len(flows) > 0 && flows[0].outbox.takesLead() {
			from.lead = &lead{flow: flows[0]}
			p.lead = from.lead
		}
	}
	if l := from.lead; l != nil && size > fetch.Small+fetch.Small/16 {
		l.over.Store(true) // Nobody waits for a file of this size.
	} else if l != nil && l == p.currentLead() {
		l.ids = append(l.ids, id)
		l.flow.wake(lane.Urgent)
	}
}

func (b *outbox) takesLead() bool {
	h := b.flow.session.theirs
	return len(b.blocked)+len(b.slow) == 0 && !b.behind() && (h == nil || !h.Full)
}

func (p *peers) currentLead() *lead {
	if p.lead != nil && (p.lead.over.Load() || !p.lead.flow.live()) {
		p.lead = nil
	}
	return p.lead
}

// claimLead returns v's lead, or nil. It then belongs to v's place in the queue.
func (p *peers) claimLead(v *folder.Version) *lead {
	l := p.currentLead()
	if l == nil || !slices.Contains(l.ids, v.Content.ID) {
		return nil
	}
	p.lead, l.pushed, l.early = nil, p.r.cfg.Now(), l.sent
	return l
}

// ship adds a step of the lead to a frame, and closes it, if more than keep chunks are unsent.
func (l *lead) ship(to *shipment, keep int) bool {
	if l == nil || len(l.ids)-l.sent <= keep {
		return false
	}
	for end := min(l.sent+leadStep, len(l.ids)); l.sent < end; l.sent++ {
		to.addChunk(l.ids[l.sent])
	}
	to.closed, to.firsts = true, to.firsts+leadFrom
	return true
}
