package firm

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// Unsteady returns the versions that would be waiting after a power cut which left every
// header, the marks of all that has settled, and only the durable content.
func (s *State) Unsteady(durable causal.Set) causal.Set {
	lacking := s.Pending().Minus(s.Waiting()).Minus(s.empty).Minus(durable)
	if len(s.edges) == 0 {
		return lacking.Union(s.Waiting())
	}
	// A version that is hidden needs no content. There may be very many, and most are known without a look.
	unhidden := lacking.Minus(s.stubs).Minus(s.hidden)
	if len(s.Waiting()) == 0 {
		unhidden = unhidden.Minus(s.spared)
	}
	var work []causal.Dot
	for d := range unhidden.All() {
		if slices.ContainsFunc(s.users[d], func(user causal.Dot) bool {
			return !s.Waiting().Has(user) && slices.Contains(s.edges[user].victims(), d)
		}) {
			s.hidden.Add(d)
		} else {
			work = append(work, d)
		}
	}
	var found causal.Set
	for ; len(work) > 0; work = work[1:] {
		d := work[0]
		if s.isSettled(d) || s.Waiting().Has(d) || found.Has(d) {
			continue
		}
		found.Add(d)
		work = append(work, s.users[d]...)
		for _, old := range s.edges[d].victims() {
			if lacking.Has(old) { // It needed no content only while d took its place.
				work = append(work, old)
			}
		}
	}
	return found.Union(s.Waiting())
}

// forgetHiddenBy is called before a version waits again, or its edges change.
func (s *State) forgetHiddenBy(d causal.Dot) {
	if len(s.hidden) > 0 {
		for _, old := range s.edges[d].victims() {
			s.hidden.Remove(old)
		}
	}
}
