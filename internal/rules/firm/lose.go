package firm

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// Lose says that some versions' content is no longer here. It returns the versions that
// must wait again: those of them that were in effect without being synced, those based on them, and all that
// only they have hidden. The next Step shows the ones that can take their place.
func (s *State) Lose(dots causal.Set) (recede causal.Set) {
	dots = dots.Intersect(s.Pending())
	s.here.RemoveAll(dots)
	s.blocked[inEffect].RemoveAll(dots.Minus(s.synced))
	if dots = dots.Minus(s.Waiting()).Minus(s.synced).Minus(s.empty); len(dots) == 0 {
		return nil
	}
	return s.uncover(dots)
}

// Uncover is Lose for the moves and touches that have been reopened with their file. It
// returns what only they have hidden.
func (s *State) Uncover(tweaks causal.Set) (recede causal.Set) {
	var hidden causal.Set
	for d := range tweaks.Intersect(s.Waiting()).All() {
		hidden.AddAll(causal.SetOf(s.edges[d].victims()...))
	}
	if hidden = hidden.Intersect(s.spared).Minus(s.Waiting()); len(hidden) == 0 {
		return nil
	}
	return s.uncover(hidden)
}

// uncover starts from those of some versions that nothing hides. Each shows if it can, and
// otherwise waits again and gives way to what it had hidden.
func (s *State) uncover(dots causal.Set) (recede causal.Set) {
	hiders := map[causal.Dot]int{}
	for d, e := range s.edges {
		for i := 0; i < len(e.replaces) && !s.Waiting().Has(d); i++ {
			hiders[e.replaces[i]]++
		}
	}
	work := slices.DeleteFunc(slices.Collect(dots.All()), func(d causal.Dot) bool { return hiders[d] > 0 })
	for ; len(work) > 0; work = work[1:] {
		d := work[0]
		baseless := s.edges[d] != nil && slices.ContainsFunc(s.edges[d].bases, s.Waiting().Has)
		if recede.Add(d); s.isSettled(d) || s.has(inEffect, d) && !baseless {
			s.step.Show = append(s.step.Show, d)
			continue
		}
		s.Reopen(d)
		for _, user := range s.users[d] {
			if e := s.edges[user]; e != nil && slices.Contains(e.bases, d) && !s.Waiting().Has(user) {
				work = append(work, user)
			}
		}
		for _, old := range s.edges[d].victims() {
			if hiders[old]--; hiders[old] == 0 && s.spared.Has(old) {
				work = append(work, old)
			}
		}
	}
	return recede
}

// Reopen says that a pending version is no longer in effect. What it hid stays hidden.
func (s *State) Reopen(d causal.Dot) {
	if !s.isSettled(d) {
		s.forgetHiddenBy(d)
		s.open[inEffect].Add(d)
		s.queue = append(s.queue, d)
	}
}

// Replacers returns, for each spared version, the pending ones that replace it.
func (s *State) Replacers() map[causal.Dot]causal.Set {
	by := map[causal.Dot]causal.Set{}
	for d, e := range s.edges {
		for _, old := range e.replaces {
			by[old] = by[old].Union(causal.SetOf(d))
		}
	}
	return by
}

// ReplacedBy returns the spared versions that some pending ones replace, directly or by way of others that wait.
func (s *State) ReplacedBy(dots causal.Set) (replaced causal.Set) {
	for work := slices.Collect(dots.All()); len(work) > 0; work = work[1:] {
		for _, old := range s.edges[work[0]].victims() {
			if !replaced.Has(old) {
				replaced.Add(old)
				work = append(work, old)
			}
		}
	}
	return replaced
}

// Obstacles returns those of some versions that are waiting for their content, and that a
// version in effect follows, directly or not. While they wait, it shows on no other device.
// Those of own that lack no content count as in effect, since they have been.
func (s *State) Obstacles(among, own causal.Set) (found causal.Set) {
	if among = among.Intersect(s.Waiting()).Minus(s.waived).Minus(s.empty).Minus(s.synced); len(among) == 0 {
		return nil
	}
	var met causal.Set
	var work []causal.Dot
	for d := range s.edges {
		if !s.Waiting().Has(d) || own.Has(d) && s.has(inEffect, d) && !s.waived.Has(d) {
			work = append(work, d)
		}
	}
	for ; len(work) > 0; work = work[1:] {
		e := s.edges[work[0]]
		for i, on := range e.all() {
			if i < len(e.needs) && among.Has(on) {
				found.Add(on)
			}
			if s.Waiting().Has(on) && !met.Has(on) {
				met.Add(on)
				work = append(work, on)
			}
		}
	}
	return found
}
