package firm

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// A mark that has come from an inventory may be a thief's, and its content may be lost with all who had it.
// So it does only what content on this disk would: the version takes effect, and retires nothing.

// Believe takes such marks, also of versions that have yet to be added. They are not among what Append encodes.
func (s *State) Believe(dots causal.Set) {
	dots = dots.Minus(s.believed)
	s.believed.AddAll(dots)
	s.queue = slices.AppendSeq(s.queue, dots.Intersect(s.Waiting()).All())
}

// Believed returns the versions that have them, and have not settled.
func (s *State) Believed() causal.Set { return s.believed }

// TrimBelieved is called when all those versions have been added that will be.
func (s *State) TrimBelieved() { s.believed = s.believed.Intersect(s.Pending()) }

// Leaning returns the versions that are in effect, and have nothing but such a mark for their content.
func (s *State) Leaning() causal.Set {
	if len(s.believed) == 0 {
		return nil
	}
	return s.believed.Intersect(s.Pending()).Minus(s.Waiting()).Minus(s.here).Minus(s.synced).Minus(s.empty).Minus(s.stubs)
}

// RestingOn returns the versions that lack no content, and would not be in effect without the marks of some that lean on them.
func (s *State) RestingOn(leaning causal.Set) causal.Set {
	content := s.here.Union(s.synced).Union(s.believed.Minus(leaning))
	return s.WouldWait(s.Pending(), content).Minus(s.Waiting()).Intersect(content.Union(s.empty)).Minus(s.stubs)
}

// Disbelieve is Lose for such marks. What rests on those versions stays in effect.
func (s *State) Disbelieve(leaning causal.Set) (recede causal.Set) {
	s.believed.RemoveAll(leaning)
	return s.Lose(leaning.Minus(s.here))
}
