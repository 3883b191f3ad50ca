package firm

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// Behind returns the pending versions that cannot settle before one of some others has: those
// that depend on one, and those with no content that only such versions replace.
func (s *State) Behind(dots causal.Set) (found causal.Set) {
	work := slices.Collect(dots.All())
	add := func(d causal.Dot) {
		if !found.Has(d) {
			found.Add(d)
			work = append(work, d)
		}
	}
	otherWay := func(old causal.Dot) bool {
		return s.has(inEffect, old) || slices.ContainsFunc(s.users[old], func(user causal.Dot) bool {
			return !found.Has(user) && !dots.Has(user) && slices.Contains(s.edges[user].victims(), old)
		})
	}
	for ; len(work) > 0; work = work[1:] {
		for _, user := range s.users[work[0]] {
			if slices.Contains(s.edges[user].all(), work[0]) {
				add(user)
			}
		}
		for _, old := range s.edges[work[0]].victims() {
			if !s.isSettled(old) && !otherWay(old) {
				add(old)
			}
		}
	}
	return found
}

// Ahead returns the pending versions that some others depend on, directly or not.
func (s *State) Ahead(dots causal.Set) (found causal.Set) {
	for work := slices.Collect(dots.All()); len(work) > 0; work = work[1:] {
		for _, on := range s.edges[work[0]].all() {
			if !s.isSettled(on) && !found.Has(on) {
				found.Add(on)
				work = append(work, on)
			}
		}
	}
	return found
}
