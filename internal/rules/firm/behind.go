package firm

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// Behind returns the pending versions that cannot settle before one of some others has.
func (s *State) Behind(dots causal.Set) (found causal.Set) {
	for work := slices.Collect(dots.All()); len(work) > 0; work = work[1:] {
		for _, user := range s.users[work[0]] {
			if !found.Has(user) && slices.Contains(s.edges[user].all(), work[0]) {
				found.Add(user)
				work = append(work, user)
			}
		}
	}
	return found
}
