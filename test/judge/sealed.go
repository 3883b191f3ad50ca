package judge

import (
	"cmp"
	"slices"
	"time"

	"lockbox/test/trace"
)

// knownOut reports whether a sighting has a node evicted, and under no new key.
func knownOut(s trace.Sighting, node string) bool {
	return slices.Contains(values(s.Evicted), node) && !slices.Contains(values(s.Members), node)
}

// hadSeen reports whether a node knew of an eviction throughout from..to.
func (j *judge) hadSeen(node string, m *trace.Membership, from, to time.Duration) bool {
	return node != m.Node && slices.ContainsFunc(j.Sightings, func(s trace.Sighting) bool {
		return s.Node == node && s.End >= m.Start-Slack && s.End <= from && knownOut(s, m.Node) && j.wiped(node, s.Start, to) == nil
	})
}

// ban returns the node of a key whose eviction another node had seen before a
// span. That outlasts a restart, but neither the disk nor a rejoin with that key.
func (j *judge) ban(node, key string, during trace.Span) (evicted string) {
	var since time.Duration
	for _, s := range j.Sightings {
		if s.Node != node || s.End > during.Start {
			continue
		}
		if other, is := s.Evicted[key]; is && other != node {
			evicted, since = other, s.Start
		} else if _, back := s.Members[key]; back && j.readmitted(evicted, key, s.End) {
			evicted = ""
		}
	}
	if j.wiped(node, since, during.End) != nil {
		return ""
	}
	return evicted
}

// readmitted reports whether a node had come back by time t, perhaps with a key.
func (j *judge) readmitted(node, key string, t time.Duration) bool {
	return slices.ContainsFunc(j.Memberships, func(m trace.Membership) bool {
		return m.Kind == trace.Join && m.Node == node && m.Start <= t+Slack && (m.Device == "" || m.Device == key) && j.standing(node, m.Start-1).Kind != ""
	})
}

// bans checks what devices did with the keys that they had seen evicted, or had
// only to ask about.
func (j *judge) bans() {
	for _, s := range j.Sightings {
		for key := range s.Members {
			if node := j.ban(s.Node, key, s.Span); node != "" && !j.readmitted(node, key, s.End) {
				j.fail(evictionUndid, s.Round, "%s took %s for a member again at %v", s.Node, node, s.End)
			}
		}
	}
	for _, w := range j.Wraps {
		for _, key := range w.Recipients {
			if node := j.ban(w.Node, key, w.Span); node != "" {
				j.fail(bannedWrap, w.Round, "%s %s an envelope for %s at %v", w.Node, w.Way, node, w.End)
			} else if m := j.evictionOf(key, w.Start); w.Way == trace.Sent && m != nil && j.hadToAsk(w.Node, m, w.Start) {
				j.fail(sentUnasked, w.Round, "%s sent an envelope for %s at %v, with a hub in reach that had its eviction", w.Node, m.Node, w.End)
			}
		}
	}
	for _, a := range j.Audits {
		if len(a.Plaintext) > 0 {
			j.fail(plaintext, a.Round, "%q", a.Plaintext)
		}
	}
}

// evictionOf returns the eviction that a key's node was under at time t, or nil.
func (j *judge) evictionOf(key string, t time.Duration) *trace.Membership {
	for _, s := range j.Sightings {
		if node, is := s.Evicted[key]; is && j.standing(node, t).Kind == trace.Evict {
			return j.standing(node, t)
		}
	}
	return nil
}

// hadToAsk reports whether a member had started on an old or empty disk, and had
// since then and up to time t reached a hub that knew of an eviction. Which hubs
// keep a circle is not on record, so all but one must have been fit to say.
func (j *judge) hadToAsk(node string, m *trace.Membership, t time.Duration) bool {
	loss := j.wiped(node, m.End, t)
	if loss == nil || !j.member(node, t) {
		return false
	}
	fit := slices.DeleteFunc(slices.Clone(j.Hubs), func(hub string) bool {
		told := j.met(m.By, hub, m.End, hearing)
		return told > loss.End || m.By != trace.Admin && j.lostAt(m.By, m.Start) < told || j.wiped(hub, m.Start, t) != nil ||
			!j.inReach(trace.Call{Node: node, Span: trace.Span{End: t}}, hub, loss.End)
	})
	return len(fit) >= max(1, len(j.Hubs)-1)
}

// leaks checks that an evicted device got nothing from a writer that knew.
func (j *judge) leaks() {
	byKey := map[string]*trace.Change{}
	for i, c := range j.Changes {
		for _, key := range c.Keys {
			byKey[key] = &j.Changes[i]
		}
	}
	got := func(s trace.Span, node, sum string) {
		c := cmp.Or(j.wrote[sum], byKey[sum])
		if m := j.standing(node, s.End); m.Kind == trace.Evict && c != nil && j.hadSeen(c.Node, m, c.Start, c.End) {
			j.fail(leaked, s.Round, "%s got %s", node, describe(c))
		}
	}
	for _, r := range j.Reads {
		got(r.Span, r.Node, r.Sum)
	}
	for _, l := range j.Loot {
		if len(l.Sums) == 0 && !j.seized(l.Node, l.Span) && j.heldAny(l.Node, l.Start) {
			j.fail(homeErased, l.Round, "%s: %s", l.Node, l.Detail)
		}
		for _, sum := range l.Sums {
			got(l.Span, l.Node, sum)
		}
	}
}

// heldAny reports whether a node is known to have had some content on the disk that it
// had at some time. A backup may be of a home that had yet to refill.
func (j *judge) heldAny(node string, by time.Duration) bool {
	has := func(c trace.Call) bool {
		return c.Node == node && c.End <= by && succeeded(c.Outcome) && j.wiped(node, c.Start, by) == nil
	}
	return slices.ContainsFunc(j.Changes, func(c trace.Change) bool { return has(c.Call) && writes(&c) }) ||
		slices.ContainsFunc(j.Reads, func(r trace.Read) bool { return has(r.Call) && !r.Listed }) ||
		slices.ContainsFunc(j.Audits, func(a trace.Audit) bool {
			return a.End <= by && j.wiped(node, a.End, by) == nil && slices.ContainsFunc(a.Views, func(v trace.View) bool { return v.Node == node })
		})
}

// intrusions finds changes that got in from a device that all had seen removed.
func (j *judge) intrusions() {
	// arrived has the first time at which some member is known to have had a change.
	arrived := map[*trace.Change]time.Duration{}
	note := func(c *trace.Change, node string, at time.Duration) {
		if before, again := arrived[c]; c != nil && j.member(node, at) && node != c.Node && (!again || at < before) {
			arrived[c] = at
		}
	}
	for _, a := range j.Arrivals {
		note(&j.Changes[a.Change], a.Node, a.At)
	}
	for _, r := range j.Reads {
		note(j.made[r.Item], r.Node, r.End)
	}
	for _, a := range j.Audits {
		for _, v := range a.Views {
			for _, f := range v.Files {
				note(j.made[f.Item], v.Node, a.End)
			}
		}
	}
	for i := range j.Changes {
		c := &j.Changes[i]
		m := j.standing(c.Node, c.Start)
		if !out(m) {
			continue
		}
		if synced(c) && c.Holders == nil && m.Round < c.Round {
			arrived[c] = syncedAt(c)
		}
		for _, node := range c.Holders {
			note(c, node, syncedAt(c))
		}
		if at, did := arrived[c]; did && j.shutOut(m, c, at) {
			j.fail(intruded, c.Round, "%s, by %v", describe(c), at)
		}
	}
}

// shutOut reports whether every member had to refuse a removed device's change,
// from when it was made until some time.
func (j *judge) shutOut(m *trace.Membership, c *trace.Change, until time.Duration) bool {
	if j.joined(c.Node, c.Start, until) {
		return false
	} else if m.Round < c.Round {
		return true // the audit showed that all knew
	}
	// A thief's accomplice is out because the thief is.
	for range j.nodes {
		if m.Kind == trace.Void && m.By != "" {
			m = j.standing(m.By, m.Start)
		}
	}
	if m.Kind != trace.Evict || j.joined(m.Node, m.Start, until) {
		return false
	}
	return !slices.ContainsFunc(j.nodes, func(node string) bool {
		return slices.ContainsFunc(j.exposures(node, c.Start, until), func(t time.Duration) bool {
			standing := j.standing(node, t)
			return standing.Kind != "" && !out(standing) && !j.hadSeen(node, m, t, t) && !j.hadToAsk(node, m, t)
		})
	})
}

// exposures returns the times in from..to at which a node may have become unaware
// of an eviction, or unable to ask about it.
func (j *judge) exposures(node string, from, to time.Duration) []time.Duration {
	times := j.moments(from, to)
	for _, l := range j.Losses {
		if l.Node == node && l.Overlaps(from, to) {
			times = append(times, l.End)
		}
	}
	// A node that has lost its disk takes nothing until it runs again.
	return slices.DeleteFunc(times, func(t time.Duration) bool {
		loss := j.wiped(node, t, t)
		return loss != nil && t < loss.End
	})
}
