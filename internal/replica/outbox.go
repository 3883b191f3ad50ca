package replica

import (
	"cmp"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica/feed"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/uplink"
)

// A version takes along the earlier headers that it needs and the peer lacks. If they are
// more than maxPast, the peer pulls them instead. So it does if it has yet to report, and
// more than maxGuess of them are not of this run.
const maxPast, maxGuess = 4096, 64

// outbox turns what the scheduler has chosen for a peer into shipments.
type outbox struct {
	r    *Replica
	flow *flow
	// sent has the headers that are queued or have left, each with all before it.
	sent causal.Set
	// slow has those of them that took the bulk lane, until the peer reports them.
	slow causal.Set
	// blocked has the chains, by their first dots, on which nothing is pushed until the
	// peer has pulled the headers that it lacks.
	blocked causal.Set
	// promised has the versions whose content the peer has been told is coming.
	promised causal.Set
	// queues has a version and its past, as far as they have not fitted in a frame. They
	// leave in the turn that they were taken in.
	queues [lane.Count][]uplink.Item
	turns  [lane.Count]uplink.Turn
}

func (b *outbox) source() feed.Source {
	a := &b.r.archive
	return feed.Source{
		Log: &a.log, Tree: a.tree, Missing: a.missing, Withheld: b.r.unsendable(),
		Reported: b.flow.report.Headers, Sent: &b.sent,
	}
}

func (b *outbox) position(c causal.ChainID) uint32 { return b.source().Position(c) }

// positionOn is position for a version that takes a lane. The urgent lane can hold the
// bulk one up for as long as it is busy, so it takes a few of that one's headers again.
func (b *outbox) positionOn(l lane.Lane, c causal.ChainID) uint32 {
	if l == lane.Urgent && len(b.slow) > 0 {
		if slow := b.slow.Intersect(causal.Span{Chain: c, From: 1, To: causal.MaxSeq}.Set()); len(slow) > 0 && slow.Len() <= maxGuess {
			return max(b.flow.report.Headers.Tip(c), slow.First().Seq-1)
		}
	}
	return b.position(c)
}

func (b *outbox) noteSent(d causal.Dot) {
	b.sent.AddSpan(causal.Span{Chain: d.Chain, From: 1, To: d.Seq})
}

func (b *outbox) forgetSent() { b.sent, b.slow, b.blocked = nil, nil, nil }

// startOver is called when what was sent has not all been admitted.
func (b *outbox) startOver() {
	b.forgetSent()
	b.queues = [lane.Count][]uplink.Item{}
	b.flow.peer.Forget()
}

func (b *outbox) turn(l lane.Lane, now time.Time) uplink.Turn {
	if len(b.queues[l]) > 0 {
		return uplink.Turn{Budget: b.turns[l].Budget, Route: b.turns[l].Route}
	}
	b.turns[l] = b.r.sender.queue.Turn(&b.flow.peer, l, now)
	return b.turns[l]
}

// promises reports whether v's content is on its way to the peer, or will be.
func (b *outbox) promises(v *folder.Version) bool {
	r := b.r
	return r.wants.Expected.Has(v.Dot) || r.sender.queue.Brings(&b.flow.peer, v.Dot, r.cfg.Now()) && r.brings(v)
}

// add ships an item, or queues it behind the headers that it needs.
func (b *outbox) add(item uplink.Item, turn uplink.Turn, ship *shipment) {
	r, f := b.r, b.flow
	if item.Step == uplink.Piece {
		if !f.session.metered() {
			ship.addChunk(item.Chunk.ID, int(item.Chunk.Size))
		}
		return
	}
	v := ship.get(r, item.Dot)
	if v == nil || !b.source().Sendable(v) {
		if r.sender.queue.Skip(&f.peer, item.Dot); item.Step == uplink.Open {
			r.sender.queue.Load(item.Job, nil)
		}
		return
	} else if b.position(v.Chain) >= v.Seq {
		b.addContent(item, v, turn.Lane, ship)
		return
	}
	first := causal.Dot{Chain: v.Chain, Seq: 1}
	var past []*folder.Version
	ok := !b.blocked.Has(first)
	if ok {
		past, ok = b.lackedPast(v, turn.Lane)
	}
	switch {
	case !ok && turn.Work == uplink.Push:
		b.blocked.Add(first)
		r.sender.queue.Refuse(&f.peer, v.Dot, r.cfg.Now())
	case !ok:
		b.blocked.Add(first)
		r.sender.queue.Skip(&f.peer, v.Dot)
	case item.Step == uplink.Open:
		ship.open, ship.closed = r.sender.open(f, v, item.Job, turn.Lane), true
	default:
		for _, p := range past {
			b.note(turn.Lane, p.Dot)
			b.queues[turn.Lane] = append(b.queues[turn.Lane], uplink.Item{Step: uplink.Header, Dot: p.Dot})
		}
		if b.note(turn.Lane, v.Dot); past == nil {
			b.addVersion(item.Step, v, ship)
		} else {
			b.queues[turn.Lane] = append(b.queues[turn.Lane], item)
			r.sender.queue.Charge(&f.peer, turn.Lane, int64(len(past)*r.envelopeSize()))
		}
	}
}

// addContent is add for a version whose header has gone ahead. Unless the peer was
// promised the content, it is already asking for that.
func (b *outbox) addContent(item uplink.Item, v *folder.Version, l lane.Lane, ship *shipment) {
	f := b.flow
	held := f.report.Content.Has(v.Dot)
	owed := b.promised.Has(v.Dot) && !held
	switch {
	case item.Step == uplink.Open && owed:
		ship.open, ship.closed = b.r.sender.open(f, v, item.Job, l), true
	case item.Step == uplink.Open:
		b.r.sender.queue.Load(item.Job, nil)
	case item.Step != uplink.Header && v.Content.Stored() && (!held || len(ship.route) > 0):
		if b.promised.Remove(v.Dot); item.Step == uplink.Whole && owed {
			ship.addContent(f, v)
		}
		ship.shipped.Add(v.Dot)
	}
	ship.replaced++ // so that a frame does not take any number of these
}

// note is called with a header that is about to leave.
func (b *outbox) note(l lane.Lane, d causal.Dot) {
	if b.noteSent(d); l == lane.Bulk {
		b.slow.Add(d)
	} else if b.slow.Remove(d) {
		b.promised.Add(d) // Its content may be on the other lane.
	}
}

func (b *outbox) addVersion(step uplink.Step, v *folder.Version, ship *shipment) {
	if step == uplink.Whole {
		ship.addWhole(b.flow, v, true)
	} else {
		ship.addHeader(b.flow, v, step == uplink.Header && (b.promised.Has(v.Dot) || b.promises(v)), true)
	}
}

// drain ships what is queued, and reports whether the shipment has room for more.
func (b *outbox) drain(l lane.Lane, ship *shipment) bool {
	for f := b.flow; len(b.queues[l]) > 0 && !ship.full(); {
		item := pop(&b.queues[l])
		switch v := ship.get(b.r, item.Dot); {
		case v == nil || !b.source().Sendable(v):
		case f.report.Headers.Has(v.Dot):
			b.addContent(item, v, l, ship)
		default:
			b.addVersion(item.Step, v, ship)
		}
		ship.scheduled = true
	}
	return !ship.full()
}

// lackedPast returns what v needs and the peer lacks, in the order of admission.
func (b *outbox) lackedPast(v *folder.Version, l lane.Lane) (past []*folder.Version, ok bool) {
	a, guessed := &b.r.archive, 0
	var taken causal.Set
	for work := append(v.Past(), causal.Dot{Chain: v.Chain, Seq: v.Seq - 1}); len(work) > 0; work = work[1:] {
		d := work[0]
		s := causal.Span{Chain: d.Chain, From: max(b.positionOn(l, d.Chain), taken.Tip(d.Chain)) + 1, To: d.Seq}
		if s.From > s.To || !a.log.Frontier.Has(d) {
			continue
		}
		want := len(past) + int(s.To-s.From) + 1
		if !b.flow.reported() && !b.r.author.written.Has(d) {
			guessed += want - len(past)
		}
		if want > maxPast || guessed > maxGuess || a.log.Covered().Has(s.First()) {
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

// acknowledge is called when the peer's report has changed.
func (b *outbox) acknowledge() {
	f, a := b.flow, &b.r.archive
	b.slow = b.slow.Minus(f.report.Headers)
	b.promised = b.promised.Minus(f.report.Content).Minus(a.tree.Past).Minus(a.tree.Stubs)
	b.r.sender.queue.Acknowledge(&f.peer, func(d causal.Dot) bool {
		return !a.log.Frontier.Has(d) || !a.live(d) && f.report.Headers.Has(d)
	}, b.r.cfg.Now())
	// It may have pulled what it lacked from another member.
	if len(b.blocked) > 0 && f.reported() && a.log.Frontier.Dots().Minus(f.report.Headers).Minus(b.r.withheld.Dots()).Len() <= maxGuess {
		b.r.sender.resume(f)
	}
}
