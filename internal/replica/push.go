package replica

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/fetch"
)

const (
	// assumedLag stands in until a peer's lag is measured.
	assumedLag = 25 * time.Millisecond
	// A push takes along the earlier headers that it needs and the peer lacks. If they are
	// more than maxPast, or than maxGuess before the peer has reported, the peer
	// pulls them instead. If they are more than maxLaden, they go without their content.
	maxPast, maxGuess, maxLaden = 4096, 64, 16
	// A peer is behind if its oldest push is overdue by overdueTime, or if more than
	// maxUnacked bytes are unacknowledged.
	overdueTime = 250 * time.Millisecond
	maxUnacked  = 2 << 20
)

// outbox is what a flow sends unasked.
type outbox struct {
	r    *Replica
	flow *flow
	// sent has the headers that are queued or have left, each with all before it.
	sent   causal.Set
	queues [lane.Count][]outgoing
	// slow has the chains, by their first dots, that have headers in the bulk queue.
	slow causal.Set
	// blocked has the chains on which nothing is pushed until the peer has pulled the
	// headers that it lacks.
	blocked causal.Set

	// unacked has the urgent pushes that have left, oldest first.
	unacked      []unacked
	unackedBytes int64
	lag          time.Duration // the usual wait for an acknowledgement
}

type outgoing struct {
	dot  causal.Dot
	size int64 // of the content that may go along
	bare bool  // leave the content behind
	wait hedge // unless another peer acknowledges first
	lead *lead
}

type unacked struct {
	dot  causal.Dot
	size int64
	at   time.Time
}

// laden returns the bytes of content that may travel along with v.
func laden(v *folder.Version) int64 {
	if v.Content.Size > fetch.Small || v.Role != folder.Edit {
		return 0
	}
	return v.Content.Size
}

// position returns how much of a chain the peer has, or soon will.
func (b *outbox) position(c causal.ChainID) uint32 {
	return max(b.flow.report.Headers.Tip(c), b.sent.Tip(c))
}

func (b *outbox) noteSent(d causal.Dot) {
	b.sent.AddSpan(causal.Span{Chain: d.Chain, From: 1, To: d.Seq})
}

func (b *outbox) forgetSent() { b.sent, b.blocked = nil, nil }

// startOver is called when what was sent has not all been admitted.
func (b *outbox) startOver() {
	b.forgetSent()
	for _, queue := range b.queues {
		for _, o := range queue { // These are yet to leave, and are no use without their past.
			b.blocked.Add(causal.Dot{Chain: o.dot.Chain, Seq: 1})
		}
	}
	b.queues, b.slow, b.unacked, b.unackedBytes = [lane.Count][]outgoing{}, nil, nil, 0
}

// push queues a version, after whatever it needs that the peer lacks.
func (b *outbox) push(v *folder.Version, l lane.Lane, wait hedge, lead *lead) {
	first := causal.Dot{Chain: v.Chain, Seq: 1}
	if b.blocked.Has(first) || b.position(v.Chain) >= v.Seq {
		return
	}
	past, ok := b.lackedPast(v)
	if !ok {
		b.blocked.Add(first)
		return
	}
	behind := l == lane.Urgent && b.behind()
	if v.Ordered && (behind || len(past) > maxGuess) || b.slow.Has(first) {
		l, wait = lane.Bulk, hedge{}
	}
	for _, p := range past {
		b.enqueue(l, outgoing{dot: p.Dot, size: laden(p), bare: !p.Ordered && (behind || len(past) > maxLaden)})
	}
	b.enqueue(l, outgoing{v.Dot, laden(v), behind && !v.Ordered, wait, lead})
	if l == lane.Bulk {
		b.flow.wake(l)
	} else if !b.r.burst.muted {
		b.nudge()
	}
}

func (b *outbox) enqueue(l lane.Lane, o outgoing) {
	if b.queues[l] = append(b.queues[l], o); l == lane.Bulk {
		b.slow.Add(causal.Dot{Chain: o.dot.Chain, Seq: 1})
	}
	b.noteSent(o.dot)
}

// lackedPast returns what v needs and the peer lacks, in the order of admission.
func (b *outbox) lackedPast(v *folder.Version) (past []*folder.Version, ok bool) {
	a, limit := &b.r.archive, maxGuess
	if b.flow.reported() {
		limit = maxPast
	}
	var taken causal.Set
	for work := append(v.Past(), causal.Dot{Chain: v.Chain, Seq: v.Seq - 1}); len(work) > 0; work = work[1:] {
		d := work[0]
		s := causal.Span{Chain: d.Chain, From: max(b.position(d.Chain), taken.Tip(d.Chain)) + 1, To: d.Seq}
		if s.From > s.To || !a.log.Frontier.Has(d) {
			continue
		}
		want := len(past) + int(s.To-s.From) + 1
		if want > limit || a.log.Covered().Has(s.First()) {
			return nil, false
		}
		for p := range a.tree.Along(s) {
			past, work = append(past, p), append(work, p.Past()...)
		}
		if taken.AddSpan(causal.Span{Chain: d.Chain, From: 1, To: d.Seq}); len(past) < want {
			return nil, false
		}
	}
	slices.SortFunc(past, func(a, b *folder.Version) int { return cmp.Compare(a.Order, b.Order) })
	return past, true
}

// pushBacklog pushes what this run has lately written and the peer lacks.
func (b *outbox) pushBacklog() {
	r := b.r
	b.blocked = nil
	for p, c := range r.author.open {
		if c.tip.Seq > b.position(c.tip.Chain) && r.archive.log.Frontier.Has(c.tip.Dot) {
			if v := r.archive.tree.Get(c.tip.Dot); v != nil {
				b.push(v, pen(p).lane(), hedge{}, nil)
			}
		}
	}
}

// nudge wakes the urgent lane if the first of its queue may go.
func (b *outbox) nudge() {
	if q := b.queues[lane.Urgent]; len(q) > 0 && b.due(q[0]) {
		b.flow.wake(lane.Urgent)
	}
}

func (b *outbox) due(o outgoing) bool {
	return o.wait.until.IsZero() || b.r.peers.acknowledged(o.dot) || o.wait.over(b.r)
}

// acknowledged reports whether any peer has said that it has a header.
func (p *peers) acknowledged(d causal.Dot) bool {
	return slices.ContainsFunc(p.r.book.Peers, func(report *copies.Report) bool { return report.Headers.Has(d) })
}

func (b *outbox) expectedLag(now time.Time) time.Duration {
	lag := cmp.Or(b.lag, assumedLag)
	if len(b.unacked) > 0 {
		return max(lag, now.Sub(b.unacked[0].at))
	}
	return lag
}

func (b *outbox) behind() bool {
	return b.unackedBytes > maxUnacked || b.expectedLag(b.r.cfg.Now()) > 2*cmp.Or(b.lag, assumedLag)+overdueTime
}

// acknowledge crosses off the pushes whose headers the peer now has.
func (b *outbox) acknowledge() {
	now, any := b.r.cfg.Now(), false
	for ; len(b.unacked) > 0 && (b.flow.report.Headers.Has(b.unacked[0].dot) || !b.r.archive.log.Frontier.Has(b.unacked[0].dot)); any = true {
		u := pop(&b.unacked)
		b.unackedBytes -= u.size
		sample := max(time.Microsecond, now.Sub(u.at)-time.Duration(u.size)*time.Second/(2*hedgeRate))
		if b.lag == 0 || sample < b.lag {
			b.lag = (cmp.Or(b.lag, sample) + sample) / 2
		} else if !any {
			b.lag += (min(sample, b.lag+overdueTime) - b.lag) / 8
		}
	}
	for other := range b.r.peers.flows() {
		if any && other != b.flow {
			other.outbox.nudge()
		}
	}
}
