package firm

import (
	"slices"

	"lockbox/internal/rules/causal"
)

// Tangled reports whether Untangle may find something.
func (s *State) Tangled() bool { return s.tangled[inEffect] || s.tangled[settled] }

// A search goes through all that the blocked versions depend on. While the other members are away, that is every
// deletion since they left, and the saves that those follow. So none is called for by a version that is plainly stuck.

// suspect is called with a version that may be in a group which could not pass before.
func (s *State) suspect(at stage, d causal.Dot) {
	s.tangled[at] = s.tangled[at] || len(s.blocked[at]) > 0 && s.open[at].Has(d) && !s.isStuck(at, d)
}

// suspectUsers is called once a version has passed. It may have come after one that replaces it, and not know of that.
func (s *State) suspectUsers(at stage, d causal.Dot) {
	if s.tangled[at] || len(s.blocked[at]) == 0 {
		return
	}
	users := s.users[d]
	s.tangled[at] = len(users) > mostLookedAt || s.spared.Has(d) && !s.isReplaced(d)
	for _, user := range users {
		s.suspect(at, user)
	}
}

func (s *State) isReplaced(d causal.Dot) bool {
	return slices.ContainsFunc(s.users[d], func(user causal.Dot) bool { return slices.Contains(s.edges[user].victims(), d) })
}

// mostLookedAt bounds the work that is spent on sparing a search.
const mostLookedAt = 64

// isStuck reports whether a version is, or is soon found to depend on, one that has neither content nor a replacer.
func (s *State) isStuck(at stage, d causal.Dot) bool {
	met := append(make([]causal.Dot, 0, mostLookedAt), d)
	for i := 0; i < len(met); i++ {
		if !s.has(at, met[i]) && !s.spared.Has(met[i]) && !s.isReplaced(met[i]) {
			return true
		}
		for _, on := range s.edges[met[i]].all() {
			if len(met) < mostLookedAt && s.open[at].Has(on) && !s.waived.Has(on) && !slices.Contains(met, on) {
				met = append(met, on)
			}
		}
	}
	return false
}

// Untangle passes the versions that can pass only as a group, and returns how many it has
// looked at. The next Step has them all, since no part of a group may be seen by itself.
func (s *State) Untangle() (work int) {
	for at := range stages {
		if !s.tangled[at] {
			continue
		}
		g := s.gather(at)
		g.prune()
		for _, m := range g {
			if m.out {
				continue
			} else if m.replacers == 0 && s.open[inEffect].Has(m.dot) {
				s.step.Show = append(s.step.Show, m.dot)
			}
			s.pass(at, m.dot)
		}
		s.tangled[at], work = false, work+len(g)
	}
	return work
}

// A group is the blocked versions and all that they depend on.
type group []*member

type member struct {
	dot causal.Dot
	// has says that it lacks no content, and out that it cannot pass.
	has, out       bool
	replacers      int // that are not out
	users, victims []*member
}

func (s *State) gather(at stage) (g group) {
	members := map[causal.Dot]*member{}
	join := func(d causal.Dot) *member {
		if members[d] == nil {
			members[d] = &member{dot: d, has: s.has(at, d)}
			g = append(g, members[d])
		}
		return members[d]
	}
	for d := range s.blocked[at].All() {
		join(d)
	}
	for i := 0; i < len(g); i++ {
		m, e := g[i], s.edges[g[i].dot]
		all := e.all()
		for j, d := range all {
			if !s.open[at].Has(d) {
				continue
			} else if j >= len(e.needs) && j < len(e.needs)+len(e.bases) && s.waived.Has(d) && !s.has(at, d) {
				m.has = false // It is lost with its base, but holds up nothing that replaces it.
				continue
			}
			on := join(d)
			if on.users = append(on.users, m); j >= len(all)-len(e.replaces) {
				m.victims = append(m.victims, on)
				on.replacers++
			}
		}
	}
	return g
}

// prune puts out each member that has neither content nor a replacer, and all that depend on it.
func (g group) prune() {
	work := slices.DeleteFunc(slices.Clone(g), func(m *member) bool { return m.has || m.replacers > 0 })
	for ; len(work) > 0; work = work[1:] {
		m := work[0]
		if m.out {
			continue
		}
		m.out, work = true, append(work, m.users...)
		for _, old := range m.victims {
			if old.replacers--; old.replacers == 0 && !old.has {
				work = append(work, old)
			}
		}
	}
}
