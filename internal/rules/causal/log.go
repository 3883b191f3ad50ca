package causal

import (
	"errors"
	"slices"

	"lockbox/internal/rules/circle"
)

// Log says which headers a device has admitted. Its owner stores the headers. The
// zero Log is empty, and none is safe for concurrent use.
type Log struct {
	// Frontier is for reading, and for filling a Log that is being loaded.
	Frontier Frontier

	checkpoints            []*Checkpoint
	covered, dead, pending Set
}

// A Verdict is what a Log makes of a header.
type Verdict uint8

// The verdicts.
const (
	// Next continues its chain, and all that it names is here.
	Next Verdict = iota
	// Unready continues its chain, but names a header that is not here.
	Unready
	// Early is further along its chain than the next.
	Early
	// Old is at or before its chain's tip.
	Old
	// Forked is at the next place on its chain, after another header than the tip.
	Forked
	// Shut is on a closed chain.
	Shut
)

// Judge says where h stands.
func (l *Log) Judge(h *Signed) Verdict {
	switch tip := l.Frontier.Tip(h.Chain); {
	case h.Seq <= tip.Seq:
		return Old
	case tip.Closed:
		return Shut
	case h.Seq > tip.Seq+1:
		return Early
	case h.Prev != tip.Tag:
		return Forked
	case !l.HasPast(&h.Header):
		return Unready
	}
	return Next
}

// HasPast reports whether all that h names is here, or will never come.
func (l *Log) HasPast(h *Header) bool {
	return !slices.ContainsFunc(h.Past(), func(d Dot) bool {
		tip := l.Frontier.Tip(d.Chain)
		return d.Seq > tip.Seq && !tip.Closed
	})
}

// Admit makes h the tip of its chain.
func (l *Log) Admit(h *Header) { l.Frontier.Put(Tip{Dot: h.Dot, Tag: h.ID.Tag()}) }

// Floor returns the furthest tip that a checkpoint gives a chain.
func (l *Log) Floor(c ChainID) Tip {
	floor := Tip{Dot: Dot{Chain: c}}
	for _, k := range l.checkpoints {
		if t := k.Frontier.Tip(c); t.Seq > floor.Seq {
			floor = t
		}
	}
	return floor
}

// Retract cuts a chain back to a tip that is not before its floor, and returns
// the dots that it loses. A closed chain never grows again but by a checkpoint.
func (l *Log) Retract(to Tip) Span {
	old := l.Frontier.Tip(to.Chain)
	to.Closed = to.Closed || old.Closed
	l.Frontier.Put(to)
	return Span{to.Chain, to.Seq + 1, old.Seq}
}

// Checkpoints returns the checkpoints of which none says all that another does.
func (l *Log) Checkpoints() []*Checkpoint { return l.checkpoints }

// Covered returns the dots that some checkpoint covers. The caller must not
// change the set.
func (l *Log) Covered() Set { return l.covered }

// Dead returns the dots that some checkpoint covers and does not list. The caller
// must not change the set.
func (l *Log) Dead() Set { return l.dead }

// Pending returns the dots that are pending in every checkpoint that covers them. The
// caller must not change the set.
func (l *Log) Pending() Set { return l.pending }

// Overloads reports whether, after adopting k, the checkpoints that one device has
// signed would be more or larger than an honest one's. Its newest includes the rest.
func (l *Log) Overloads(k *Checkpoint, signer circle.DeviceID) bool {
	const perCheckpoint, perTip = maxLive / 16, 80
	weight := 0
	for _, held := range l.With(k) {
		if held.SignedBy(signer) {
			weight += perCheckpoint + perTip*len(held.Frontier) + held.Live.Size() + held.Pending.Size()
		}
	}
	return k.SignedBy(signer) && weight > maxLive
}

// SameTips reports whether two checkpoints have one frontier. A tip that is covered already
// may differ in its tag, if its author has signed checkpoints of two branches.
func (l *Log) SameTips(a, b *Checkpoint) bool {
	return slices.EqualFunc(a.Frontier, b.Frontier, func(s, t Tip) bool {
		return s == t || s.Dot == t.Dot && s.Closed == t.Closed && l.covered.Has(s.Dot)
	})
}

// With returns the checkpoints that the log would have after adopting k, or nil
// if k says nothing new.
func (l *Log) With(k *Checkpoint) []*Checkpoint {
	if slices.ContainsFunc(l.checkpoints, func(old *Checkpoint) bool { return old.Includes(k) }) {
		return nil
	}
	return append(slices.DeleteFunc(slices.Clone(l.checkpoints), k.Includes), k)
}

// Adopt takes on a checkpoint, and returns the tips that it moves.
func (l *Log) Adopt(k *Checkpoint) (moved []Tip) {
	if with := l.With(k); with != nil {
		l.checkpoints = with
	}
	l.covered, l.dead = l.covered.Union(k.Frontier.Dots()), l.dead.Union(k.Dead())
	l.pending = nil
	for _, held := range l.checkpoints {
		l.pending = l.pending.Union(held.Pending)
	}
	for i := 0; i < len(l.checkpoints) && len(l.pending) > 0; i++ {
		l.pending = l.pending.Minus(l.checkpoints[i].Frontier.Dots().Minus(l.checkpoints[i].Pending))
	}
	for _, t := range k.Frontier {
		if old := l.Frontier.Tip(t.Chain); t.Seq > old.Seq {
			t.Closed = old.Closed
			moved = append(moved, t)
		}
	}
	l.Frontier.PutAll(moved)
	return moved
}

// Check tests the package's invariants.
func (l *Log) Check() error {
	var covered, dead Set
	for _, k := range l.checkpoints {
		covered, dead = covered.Union(k.Frontier.Dots()), dead.Union(k.Dead())
	}
	switch {
	case !slices.Equal(covered, l.covered) || !slices.Equal(dead, l.dead):
		return errors.New("what is covered or dead is not what the checkpoints say")
	case !l.Frontier.Dots().Includes(covered):
		return errors.New("the frontier is behind a checkpoint")
	}
	return nil
}
