// Package feed answers a peer's pull: first with the checkpoints that it lacks, and then with
// the versions, in the order that this device admitted them.
package feed

import (
	"container/heap"
	"slices"

	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

// step is how many chains one call of Load looks up.
const step = 128

// maxShort is the most versions of a short answer.
const maxShort = 32

// A Source is what a device has, and what the peer has of it.
type Source struct {
	Log  *causal.Log
	Tree *folder.Tree
	// Missing has the versions whose envelopes are not here, and Withheld those that may not leave yet.
	Missing, Withheld causal.Set
	// Reported has the headers that the peer has, and Sent those that it soon will.
	Reported causal.Set
	Sent     *causal.Set
}

// Sendable reports whether v's envelope, or its header at least, can be passed on.
func (s Source) Sendable(v *folder.Version) bool {
	if !s.Log.Frontier.Has(v.Dot) || s.Withheld.Has(v.Dot) {
		return false
	}
	return !s.Missing.Has(v.Dot) || v.Kind == folder.Stub && !v.Strike && s.Tree.Waiting.Has(v.Dot)
}

// Position returns how much of a chain the peer has, or soon will.
func (s Source) Position(c causal.ChainID) uint32 { return max(s.Reported.Tip(c), s.Sent.Tip(c)) }

// checkpointPart is the most of a checkpoint that one frame carries.
const checkpointPart = 256 << 10

// A Feed is one flow's answer. The zero Feed has nothing to send.
type Feed struct {
	pull    *protocol.Pull // nil if there is none to answer
	planned bool
	short   bool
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

// Take begins the answer to a pull, in place of any other.
func (e *Feed) Take(p *protocol.Pull, s Source) {
	e.pull, e.planned, e.cursors, e.unloaded = p, false, nil, nil
	e.short = s.Log.Frontier.Dots().Minus(s.Reported).Minus(*s.Sent).Union(p.Want).Len() <= maxShort
}

// Short reports whether the peer has only missed a few saves.
func (e *Feed) Short() bool { return e.short && e.pull != nil }

// Due reports whether there is anything to send.
func (e *Feed) Due() bool { return e.pull != nil || len(e.parts) > 0 }

// Bare reports whether the pull that is being answered wants no content.
func (e *Feed) Bare() bool { return e.pull.Bare }

// QueueCheckpoint has a checkpoint sent ahead of any more versions.
func (e *Feed) QueueCheckpoint(k *causal.Checkpoint, proposal bool) {
	for part := range slices.Chunk(k.Append(nil), checkpointPart) {
		e.parts = append(e.parts, protocol.CheckpointPart{Bytes: part, Proposal: proposal})
	}
	e.parts[len(e.parts)-1].Last = true
}

// Plan chooses what to send, if that has yet to be done, and reports whether it has queued a
// checkpoint. What the checkpoints cover then counts as sent.
func (e *Feed) Plan(s Source) (queued bool) {
	if e.pull == nil || e.planned {
		return false
	}
	for _, k := range s.Log.Checkpoints() {
		if !slices.Contains(e.pull.Checkpoints, k.ID) {
			e.pull.Checkpoints, queued = append(e.pull.Checkpoints, k.ID), true
			e.QueueCheckpoint(k, false)
		}
	}
	frontier, kept := s.Log.Frontier.Dots(), s.Tree.Shown.Union(s.Tree.Waiting).Union(s.Tree.Past).Union(s.Tree.Stubs)
	frontier = frontier.Minus(s.Withheld)
	e.unloaded = frontier.Minus(s.Reported).Minus(*s.Sent).Union(e.pull.Want.Intersect(frontier)).Intersect(kept)
	s.Sent.AddAll(s.Log.Covered())
	e.planned, e.stubbed, e.pull.Want = true, false, e.pull.Want.Intersect(e.unloaded)
	return queued
}

// Part takes the next part of a checkpoint, if one is queued.
func (e *Feed) Part() (part protocol.CheckpointPart, ok bool) {
	if ok = len(e.parts) > 0; ok {
		part = e.parts[0]
		e.parts = slices.Delete(e.parts, 0, 1)
	}
	return part, ok
}

// Load gives cursors to some of the planned chains, and reports whether all have them.
func (e *Feed) Load(s Source) bool {
	for n := 0; n < step && len(e.unloaded) > 0; n++ {
		c := cursor{rest: causal.Set{e.unloaded[0]}}
		if e.unloaded = e.unloaded[1:]; e.advance(s, &c) {
			heap.Push(&e.cursors, c)
		}
	}
	return len(e.unloaded) == 0
}

// advance loads a cursor's next version, and reports whether it has one.
func (e *Feed) advance(s Source, c *cursor) bool {
	for len(c.rest) > 0 {
		d := c.rest.First()
		gone := causal.Span{Chain: d.Chain, From: d.Seq, To: s.Position(d.Chain)}
		if len(e.pull.Want) == 0 && !s.Log.Covered().Has(d) && c.rest.RemoveSpan(gone) {
			continue // They have been pushed meanwhile.
		}
		c.rest.Remove(d)
		if c.next = s.Tree.Get(d); c.next != nil && s.Sendable(c.next) {
			return true
		} else if !s.Log.Covered().Has(d) && !e.pull.Want.Has(d) {
			break // The peer could admit nothing further along.
		}
	}
	return false
}

// More reports whether Next may be called.
func (e *Feed) More() bool { return len(e.cursors) > 0 }

// Next calls send with the next version, unless that has gone another way meanwhile.
func (e *Feed) Next(s Source, send func(*folder.Version)) {
	d := e.cursors[0].next.Dot
	wanted := e.pull.Want.Has(d) || s.Log.Covered().Has(d)
	// It may have changed since it was loaded.
	if v := s.Tree.Get(d); v != nil && (wanted || s.Position(d.Chain) < d.Seq) {
		send(v)
		e.stubbed = e.stubbed || v.Kind == folder.Stub && !v.Strike && s.Tree.Stubs.Has(d)
	}
	if e.advance(s, &e.cursors[0]) {
		heap.Fix(&e.cursors, 0)
	} else {
		heap.Pop(&e.cursors)
	}
}

// Finish is called after Load has returned true. It reports whether the pull has now been
// answered in full.
func (e *Feed) Finish() bool {
	if e.pull == nil || e.More() {
		return false
	} else if e.cursors, e.unloaded, e.pull.Want = nil, nil, nil; e.stubbed {
		e.planned = false
		return false
	}
	e.pull = nil
	return true
}
