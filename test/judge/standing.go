package judge

import (
	"slices"
	"time"

	"lockbox/test/trace"
)

// standing returns the change that decided a node's place in the circle at time
// t. For one that had yet to join, it has no Kind.
func (j *judge) standing(node string, t time.Duration) *trace.Membership {
	for i := len(j.Memberships) - 1; i >= 0; i-- {
		if m := &j.Memberships[i]; m.Node == node && m.Kind != trace.Try && m.Start <= t {
			return m
		}
	}
	return new(trace.Membership)
}

// member reports whether a node was a member beyond doubt.
func (j *judge) member(node string, t time.Duration) bool {
	return j.standing(node, t).Kind == trace.Join
}

func out(m *trace.Membership) bool {
	return m.Kind == trace.Evict || m.Kind == trace.Leave || m.Kind == trace.Void
}

// outBefore reports whether a call was made by a node that an earlier round had removed.
func (j *judge) outBefore(c trace.Call) bool {
	m := j.standing(c.Node, c.Start)
	return out(m) && m.Round < c.Round
}

// removal returns what first had a node cease to be a certain member, from time t
// on, or nil.
func (j *judge) removal(node string, t time.Duration) *trace.Membership {
	if m := j.standing(node, t); m.Kind != trace.Join && m.Kind != "" {
		return m
	}
	for i, m := range j.Memberships {
		if m.Node == node && m.Start > t && m.Kind != trace.Join && m.Kind != trace.Try {
			return &j.Memberships[i]
		}
	}
	return nil
}

// joined reports whether a node began to join within from..to.
func (j *judge) joined(node string, from, to time.Duration) bool {
	return slices.ContainsFunc(j.Memberships, func(m trace.Membership) bool {
		return m.Kind == trace.Join && m.Node == node && from <= m.Start && m.Start <= to
	})
}

// wiped returns the last loss of a node's disk that overlaps from..to, or nil.
func (j *judge) wiped(node string, from, to time.Duration) (last *trace.Loss) {
	for i, l := range j.Losses {
		if l.Node == node && l.Overlaps(from, to) {
			last = &j.Losses[i]
		}
	}
	return last
}

// lostAt returns when, from time t on, a node first lost its disk or its place in
// the circle. That may be Forever.
func (j *judge) lostAt(node string, t time.Duration) time.Duration {
	at := trace.Forever
	if m := j.removal(node, t); m != nil {
		at = m.Start
	}
	for _, l := range j.Losses {
		if l.Node == node && l.End >= t {
			at = min(at, l.Start)
		}
	}
	return max(at, t)
}

// killed reports whether a node's daemon was ended at some time in from..to.
func (j *judge) killed(node string, from, to time.Duration) bool {
	return slices.ContainsFunc(j.Outages, func(o trace.Outage) bool { return halts(o, node) && o.Overlaps(from, to) })
}

// peers returns the other nodes that could have been members during a call.
func (j *judge) peers(c trace.Call) []string {
	return slices.DeleteFunc(slices.Clone(j.nodes), func(node string) bool {
		m := j.standing(node, c.End)
		return node == c.Node || m.Kind == "" || out(m) && m.Round < c.Round
	})
}
