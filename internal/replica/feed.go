package replica

import (
	"container/heap"
	"slices"

	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// checkpointPart is the most of a checkpoint that one frame carries.
const checkpointPart = 256 << 10

// feed is the answer to the peer's pull: the checkpoints that it lacks, and then
// the versions, in the order that this device admitted them.
type feed struct {
	r       *Replica
	flow    *flow
	pull    *protocol.Pull // nil if there is none to answer
	planned bool
	parts   []protocol.CheckpointPart
	cursors cursors
	// unloaded has the chains that are planned, and have no cursor yet.
	unloaded causal.Set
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

func (e *feed) take(p *protocol.Pull) {
	if p.Again {
		e.flow.outbox.startOver()
	}
	e.flow.outbox.sent.AddAll(p.Have)
	e.pull, e.planned, e.cursors, e.unloaded = p, false, nil, nil
}

func (e *feed) queueCheckpoint(k *causal.Checkpoint, proposal bool) {
	for part := range slices.Chunk(k.Append(nil), checkpointPart) {
		e.parts = append(e.parts, protocol.CheckpointPart{Bytes: part, Proposal: proposal})
	}
	e.parts[len(e.parts)-1].Last = true
	e.r.sender.review()
}

func (e *feed) due() bool { return e.pull != nil || len(e.parts) > 0 }

func (e *feed) plan() {
	a := &e.r.archive
	for _, k := range a.log.Checkpoints() {
		if !slices.Contains(e.pull.Checkpoints, k.ID) {
			e.pull.Checkpoints = append(e.pull.Checkpoints, k.ID)
			e.queueCheckpoint(k, false)
		}
	}
	frontier := a.log.Frontier.Dots()
	dots := frontier.Minus(e.flow.report.Headers).Minus(e.flow.outbox.sent).Union(e.pull.Want.Intersect(frontier)).Intersect(a.kept())
	e.flow.outbox.sent.AddAll(a.log.Covered())
	e.planned, e.stubbed, e.pull.Want = true, false, e.pull.Want.Intersect(dots)
	e.unloaded = dots
}

// load gives cursors to some of the planned chains, and reports whether all have them.
func (e *feed) load() bool {
	for n := 0; n < step && len(e.unloaded) > 0; n++ {
		if c := (cursor{rest: causal.Set{pop((*[]causal.Part)(&e.unloaded))}}); e.advance(&c) {
			heap.Push(&e.cursors, c)
		}
	}
	return len(e.unloaded) == 0
}

// advance loads a cursor's next version, and reports whether it has one.
func (e *feed) advance(c *cursor) bool {
	a := &e.r.archive
	for len(c.rest) > 0 {
		d := c.rest.First()
		gone := causal.Span{Chain: d.Chain, From: d.Seq, To: e.flow.outbox.position(d.Chain)}
		if len(e.pull.Want) == 0 && !a.log.Covered().Has(d) && c.rest.RemoveSpan(gone) {
			continue // They have been pushed meanwhile.
		}
		c.rest.Remove(d)
		if c.next = a.tree.Get(d); c.next != nil && a.sendable(c.next) {
			return true
		} else if !a.log.Covered().Has(d) && !e.pull.Want.Has(d) {
			break // The peer could admit nothing further along.
		}
	}
	return false
}

// sendable reports whether v's envelope, or its header at least, can be passed on.
func (a *archive) sendable(v *folder.Version) bool {
	return a.log.Frontier.Has(v.Dot) && (!a.missing.Has(v.Dot) || v.Kind == folder.Stub && !v.Strike && a.tree.Waiting.Has(v.Dot))
}

// gather adds the next of the feed to a shipment, or to the frame.
func (e *feed) gather(frame []byte, ship *shipment) []byte {
	if e.pull != nil && !e.planned {
		e.plan()
	}
	if len(e.parts) > 0 {
		ship.closed = true
		return protocol.AppendCheckpoint(frame, pop(&e.parts))
	}
	if !e.load() {
		ship.scheduled = true
		return frame
	}
	for met := 0; len(e.cursors) > 0 && !ship.full(); met++ {
		if met == 2*step { // They have all gone another way meanwhile.
			ship.scheduled = true
			break
		}
		d := e.cursors[0].next.Dot
		wanted := e.pull.Want.Has(d) || e.r.archive.log.Covered().Has(d)
		// It may have changed since it was loaded.
		if v := e.r.archive.tree.Get(d); v != nil && (wanted || e.flow.outbox.position(d.Chain) < d.Seq) {
			if coming := e.flow.outbox.promises(v); coming || e.pull.Bare && !e.takesTiny(v) {
				ship.addHeader(e.flow, v, coming, false)
			} else {
				ship.addWhole(e.flow, v, false)
			}
			e.stubbed = e.stubbed || v.Kind == folder.Stub && !v.Strike && e.r.archive.tree.Stubs.Has(d)
			if d.Seq == e.flow.outbox.position(d.Chain)+1 {
				e.flow.outbox.noteSent(d)
				e.flow.outbox.slow.Add(d)
			}
		}
		if e.advance(&e.cursors[0]) {
			heap.Fix(&e.cursors, 0)
		} else {
			heap.Pop(&e.cursors)
		}
	}
	if e.pull != nil && len(e.cursors) == 0 {
		if e.cursors, e.pull.Want = nil, nil; e.stubbed {
			e.planned = false
		} else {
			e.pull, ship.pulled = nil, true
		}
	}
	return frame
}

// takesTiny reports whether v's content should go along though the peer wants the
// listing first. Fetching so little would cost it more than the envelope did.
func (e *feed) takesTiny(v *folder.Version) bool {
	const tiny = 1 << 10
	h := e.flow.session.theirs
	return v.Content.Size <= tiny && h != nil && !h.Full && !h.Caches
}
