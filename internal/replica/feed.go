package replica

import (
	"container/heap"
	"slices"

	"lockbox/internal/causal"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
	"lockbox/internal/protocol"
)

// checkpointPart is the most of a checkpoint that one frame carries.
const checkpointPart = 256 << 10

// feed is the answer to the peer's pull: the checkpoints that it lacks, and then
// the versions, in the order that this device admitted them.
type feed struct {
	pull    *protocol.Pull // nil if there is none to answer
	planned bool
	parts   []protocol.CheckpointPart
	cursors cursors
	// stubbed is set once a version has gone without its body. What replaced it may
	// have come since the feed was planned, and must follow.
	stubbed bool
}

// A cursor is the next version of a chain, and the dots after it.
type cursor struct {
	next *folder.Version
	rest causal.Set
}

type cursors []cursor

func (c cursors) Len() int           { return len(c) }
func (c cursors) Less(i, j int) bool { return c[i].next.Order < c[j].next.Order }
func (c cursors) Swap(i, j int)      { c[i], c[j] = c[j], c[i] }
func (c *cursors) Push(x any)        { *c = append(*c, x.(cursor)) }
func (c *cursors) Pop() any {
	*c = (*c)[:len(*c)-1]
	return nil
}

func (f *flow) takePull(p *protocol.Pull) {
	if p.Again {
		f.forgetSent()
		for _, queue := range f.queues {
			for _, o := range queue { // These are yet to leave, and are no use without their past.
				f.blocked.Add(causal.Dot{Chain: o.dot.Chain, Seq: 1})
			}
		}
		f.queues, f.slow, f.unacked, f.unackedBytes = [lane.Count][]outgoing{}, nil, nil, 0
	}
	f.sent.AddAll(p.Have)
	f.pull, f.planned, f.cursors = p, false, nil
	f.wake(lane.Bulk)
}

func (f *flow) queueCheckpoint(k *causal.Checkpoint, proposal bool) {
	for part := range slices.Chunk(k.Append(nil), checkpointPart) {
		f.parts = append(f.parts, protocol.CheckpointPart{Bytes: part, Proposal: proposal})
	}
	f.parts[len(f.parts)-1].Last = true
	f.wake(lane.Bulk)
}

func (f *flow) planFeed() {
	a := &f.r.archive
	for _, k := range a.log.Checkpoints() {
		if !slices.Contains(f.pull.Checkpoints, k.ID) {
			f.pull.Checkpoints = append(f.pull.Checkpoints, k.ID)
			f.queueCheckpoint(k, false)
		}
	}
	frontier := a.log.Frontier.Dots()
	dots := frontier.Minus(f.report.Headers).Minus(f.sent).Union(f.pull.Want.Intersect(frontier)).Intersect(a.kept())
	f.sent.AddAll(a.log.Covered())
	f.planned, f.stubbed, f.pull.Want = true, false, f.pull.Want.Intersect(dots)
	for len(dots) > 0 {
		n := 1
		for n < len(dots) && dots[n].Chain == dots[0].Chain {
			n++
		}
		if c := (cursor{rest: dots[:n:n]}); f.advance(&c) {
			f.cursors = append(f.cursors, c)
		}
		dots = dots[n:]
	}
	heap.Init(&f.cursors)
}

// advance loads a cursor's next version, and reports whether it has one.
func (f *flow) advance(c *cursor) bool {
	a := &f.r.archive
	for len(c.rest) > 0 {
		d := c.rest[0].First()
		if c.rest[0].From++; c.rest[0].From > c.rest[0].To {
			c.rest = c.rest[1:]
		}
		if c.next = a.tree.Get(d); c.next != nil && a.sendable(c.next) {
			return true
		} else if !a.log.Covered().Has(d) && !f.pull.Want.Has(d) {
			break // The peer could admit nothing further along.
		}
	}
	return false
}

// sendable reports whether v's envelope, or its header at least, can be passed on.
func (a *archive) sendable(v *folder.Version) bool {
	return a.log.Frontier.Has(v.Dot) && (!a.missing.Has(v.Dot) || v.Kind == folder.Stub && a.tree.Waiting.Has(v.Dot))
}

// gatherFeed adds the next of the feed to a shipment, or to the frame.
func (f *flow) gatherFeed(frame []byte, ship *shipment) []byte {
	if f.pull != nil && !f.planned {
		f.planFeed()
	}
	if len(f.parts) > 0 {
		ship.closed = true
		return protocol.AppendCheckpoint(frame, pop(&f.parts))
	}
	for len(f.cursors) > 0 && !ship.full() {
		d := f.cursors[0].next.Dot
		wanted := f.pull.Want.Has(d) || f.r.archive.log.Covered().Has(d)
		// It may have changed since it was loaded.
		if v := f.r.archive.tree.Get(d); v != nil && (wanted || f.position(d.Chain) < d.Seq) {
			ship.addVersion(f, v, f.pull.Bare && !f.takesTiny(v), false)
			f.stubbed = f.stubbed || v.Kind == folder.Stub && !v.Strike && f.r.archive.tree.Stubs.Has(d)
			if d.Seq == f.position(d.Chain)+1 {
				f.noteSent(d)
			}
		}
		if f.advance(&f.cursors[0]) {
			heap.Fix(&f.cursors, 0)
		} else {
			heap.Pop(&f.cursors)
		}
	}
	if f.pull != nil && len(f.cursors) == 0 {
		if f.cursors, f.pull.Want = nil, nil; f.stubbed {
			f.planned = false
			f.wake(lane.Bulk)
		} else {
			f.pull, ship.pulled = nil, true
		}
	}
	return frame
}

// takesTiny reports whether v's content should go along though the peer wants the
// listing first. Fetching so little would cost it more than the envelope did.
func (f *flow) takesTiny(v *folder.Version) bool {
	const tiny = 1 << 10
	h := f.session.theirs
	return v.Content.Size <= tiny && h != nil && !h.Full && !h.Caches
}
