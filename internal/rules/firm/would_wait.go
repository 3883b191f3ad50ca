package firm

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// WouldWait returns the pending versions that would not take effect on a device that had just some
// headers and contents, and the marks of all that has settled. That one is in effect here counts for
// nothing, since it may have been forced.
func (s *State) WouldWait(headers, content causal.Set) causal.Set {
	lacking := s.Pending().Minus(s.empty).Minus(content).Union(s.stubs)
	found := s.Pending().Minus(headers).Union(lacking.Minus(s.spared))
	if len(s.edges) == 0 {
		return found.Union(lacking)
	}
	work := slices.Collect(found.All())
	add := func(d causal.Dot) {
		found.Add(d)
		work = append(work, d)
	}
	replaced := func(old causal.Dot) bool {
		return slices.ContainsFunc(s.users[old], func(user causal.Dot) bool {
			return !found.Has(user) && slices.Contains(s.edges[user].victims(), old)
		})
	}
	for ; len(work) > 0; work = work[1:] {
		for _, user := range s.users[work[0]] {
			if !found.Has(user) && slices.Contains(s.edges[user].all(), work[0]) {
				if !s.waived.Has(work[0]) || !slices.Contains(s.edges[user].bases, work[0]) {
					add(user)
				} else if lacking.Add(user); !replaced(user) { // It is lost with its base, but holds up nothing that replaces it.
					add(user)
				}
			}
		}
		for _, old := range s.edges[work[0]].victims() {
			if lacking.Has(old) && !found.Has(old) && !replaced(old) {
				add(old)
			}
		}
	}
	return found
}
