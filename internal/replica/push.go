package replica

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/causal"
	"lockbox/internal/copies"
	"lockbox/internal/fetch"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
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
func (f *flow) position(c causal.ChainID) uint32 { return max(f.report.Headers.Tip(c), f.sent.Tip(c)) }

func (f *flow) noteSent(d causal.Dot) {
	f.sent.AddSpan(causal.Span{Chain: d.Chain, From: 1, To: d.Seq})
}

func (f *flow) forgetSent() { f.sent, f.blocked = nil, nil }

// push queues a version, after whatever it needs that the peer lacks.
func (f *flow) push(v *folder.Version, l lane.Lane, wait hedge, lead *lead) {
	first := causal.Dot{Chain: v.Chain, Seq: 1}
	if f.blocked.Has(first) || f.position(v.Chain) >= v.Seq {
		return
	}
	past, ok := f.lackedPast(v)
	if !ok {
		f.blocked.Add(first)
		return
	}
	behind := l == lane.Urgent && f.behind()
	if v.Ordered && (behind || len(past) > maxGuess) || f.slow.Has(first) {
		l, wait = lane.Bulk, hedge{}
	}
	for _, p := range past {
		f.enqueue(l, outgoing{dot: p.Dot, size: laden(p), bare: !p.Ordered && (behind || len(past) > maxLaden)})
	}
	f.enqueue(l, outgoing{v.Dot, laden(v), behind && !v.Ordered, wait, lead})
	if l == lane.Bulk {
		f.wake(l)
	} else if !f.r.burst.muted {
		f.nudge()
	}
}

func (f *flow) enqueue(l lane.Lane, o outgoing) {
	if f.queues[l] = append(f.queues[l], o); l == lane.Bulk {
		f.slow.Add(causal.Dot{Chain: o.dot.Chain, Seq: 1})
	}
	f.noteSent(o.dot)
}

// lackedPast returns what v needs and the peer lacks, in the order of admission.
func (f *flow) lackedPast(v *folder.Version) (past []*folder.Version, ok bool) {
	a, limit := &f.r.archive, maxGuess
	if f.reported() {
		limit = maxPast
	}
	var taken causal.Set
	for work := append(v.Past(), causal.Dot{Chain: v.Chain, Seq: v.Seq - 1}); len(work) > 0; work = work[1:] {
		d := work[0]
		s := causal.Span{Chain: d.Chain, From: max(f.position(d.Chain), taken.Tip(d.Chain)) + 1, To: d.Seq}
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
func (f *flow) pushBacklog() {
	r := f.r
	f.blocked = nil
	for p, c := range r.author.open {
		if c.tip.Seq > f.position(c.tip.Chain) && r.archive.log.Frontier.Has(c.tip.Dot) {
			if v := r.archive.tree.Get(c.tip.Dot); v != nil {
				f.push(v, pen(p).lane(), hedge{}, nil)
			}
		}
	}
}

// nudge wakes the urgent lane if the first of its queue may go.
func (f *flow) nudge() {
	if q := f.queues[lane.Urgent]; len(q) > 0 && f.due(q[0]) {
		f.wake(lane.Urgent)
	}
}

func (f *flow) due(o outgoing) bool {
	return o.wait.until.IsZero() || f.r.peers.acknowledged(o.dot) || o.wait.over(f.r)
}

// acknowledged reports whether any peer has said that it has a header.
func (p *peers) acknowledged(d causal.Dot) bool {
	return slices.ContainsFunc(p.r.book.Peers, func(report *copies.Report) bool { return report.Headers.Has(d) })
}

func (f *flow) expectedLag(now time.Time) time.Duration {
	lag := cmp.Or(f.lag, assumedLag)
	if len(f.unacked) > 0 {
		return max(lag, now.Sub(f.unacked[0].at))
	}
	return lag
}

func (f *flow) behind() bool {
	return f.unackedBytes > maxUnacked || f.expectedLag(f.r.cfg.Now()) > 2*cmp.Or(f.lag, assumedLag)+overdueTime
}

// acknowledge crosses off the pushes whose headers the peer now has.
func (f *flow) acknowledge() {
	now, any := f.r.cfg.Now(), false
	for ; len(f.unacked) > 0 && (f.report.Headers.Has(f.unacked[0].dot) || !f.r.archive.log.Frontier.Has(f.unacked[0].dot)); any = true {
		u := pop(&f.unacked)
		f.unackedBytes -= u.size
		sample := max(time.Microsecond, now.Sub(u.at)-time.Duration(u.size)*time.Second/(2*hedgeRate))
		if f.lag == 0 || sample < f.lag {
			f.lag = (cmp.Or(f.lag, sample) + sample) / 2
		} else if !any {
			f.lag += (min(sample, f.lag+overdueTime) - f.lag) / 8
		}
	}
	for other := range f.r.peers.flows() {
		if any && other != f {
			other.nudge()
		}
	}
}
