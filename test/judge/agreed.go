package judge

import (
	"maps"
	"slices"
	"time"

	"lockbox/test/trace"
)

// agreement checks that an audit found the expected members, with one log.
func (j *judge) agreement(a *trace.Audit) {
	if a.Agreed+a.Listed > agreeWithin {
		j.fail(slowAgreement, a.Round, "the members took %v to agree, and the hubs %v more", a.Agreed, a.Listed)
	}
	var audited []string
	for _, v := range a.Views {
		first := a.Views[0]
		audited = append(audited, v.Node)
		if !j.expects(a, values(v.Members)) || j.hasOldKey(a, v.Members) || v.Answers != nil && v.Answers.Status.State != "member" {
			j.fail(wrongMembers, a.Round, "%s is among %v", v.Node, v.Members)
		}
		if v.Log != first.Log || v.Answers != nil && !sameSet(v.Answers.Records, first.Answers.Records) {
			j.fail(logsDiffer, a.Round, "%s and %s", v.Node, first.Node)
		}
		if v.Answers != nil && v.Answers.Usurped {
			j.fail(usurped, a.Round, "%s did not refuse", v.Node)
		}
	}
	if !j.expects(a, audited) {
		j.fail(wrongMembers, a.Round, "the audit covered %v", audited)
	}
	var listed []string
	for id, state := range a.Roster {
		if state == "member" {
			listed = append(listed, id)
		}
	}
	if a.Roster != nil && len(a.Views) > 0 && !sameSet(listed, keys(a.Views[0].Members)) {
		j.fail(wrongMembers, a.Round, "the hubs list %.8s, not %v", listed, a.Views[0].Members)
	}
}

// expects reports whether some nodes can be the members at an audit.
func (j *judge) expects(a *trace.Audit, nodes []string) bool {
	var want []string
	for _, node := range j.nodes {
		if kind := j.standing(node, a.End).Kind; kind == trace.Join || kind == trace.Doubt && slices.Contains(nodes, node) {
			want = append(want, node)
		}
	}
	return sameSet(nodes, want)
}

// hasOldKey reports whether a member is listed under another key than it joined with.
func (j *judge) hasOldKey(a *trace.Audit, members map[string]string) bool {
	return slices.ContainsFunc(keys(members), func(key string) bool {
		joinedWith := j.standing(members[key], a.End).Device
		return joinedWith != "" && joinedWith != key
	})
}

// convergence finds two members that had different logs at a time when they had
// reached each other for a minute, and nobody had changed the circle.
func (j *judge) convergence() {
	j.slowEvictions()
	reported, logless := map[[2]string]bool{}, j.logless()
	for i, a := range j.Sightings {
		for _, b := range j.Sightings[:i] {
			from, to, pair := max(a.End, b.End), min(a.Until, b.Until), [2]string{min(a.Node, b.Node), max(a.Node, b.Node)}
			if a.Log == b.Log || from >= to || reported[pair] || logless[a.Node] && isBlank(a) || logless[b.Node] && isBlank(b) {
				continue
			}
			// Calm ends at an edge or with a log, so just before those are the times to try.
			for _, edge := range append(j.moments(from, to+Slack), to+Slack) {
				if t := edge - Slack - 1; t >= from && j.calm(a.Node, b.Node, t) {
					reported[pair] = true
					j.fail(slowAgreement, a.Round, "%s and %s were in reach, and had different logs from %v to %v", a.Node, b.Node, from, t)
					break
				}
			}
		}
	}
}

// isBlank reports whether a node said that its log has no record.
func isBlank(s trace.Sighting) bool { return s.Log != "" && len(s.Members)+len(s.Evicted) == 0 }

// logless finds the members that had no log after a minute in reach of each hub, though some keeper had kept its disk.
func (j *judge) logless() map[string]bool {
	const keepers = 3
	found := map[string]bool{}
	for _, s := range j.Sightings {
		if !isBlank(s) || found[s.Node] {
			continue
		}
		wiped := slices.DeleteFunc(slices.Clone(j.Hubs), func(hub string) bool { return j.wiped(hub, 0, s.Until) == nil })
		if due := j.metHubs(s.Node, s.End, agreeWithin); len(wiped) < min(keepers, len(j.Hubs)) && due < s.Until && j.member(s.Node, due) {
			found[s.Node] = true
			j.fail(noLog, s.Round, "%s had none from %v to %v", s.Node, s.End, s.Until)
		}
	}
	return found
}

// slowEvictions bounds how long an eviction is under way. The other rules hold hubs to it only from its end.
func (j *judge) slowEvictions() {
	for _, m := range j.Memberships {
		if m.By == trace.Admin && m.Kind == trace.Evict && m.End > m.Start+agreeWithin && !j.mayLackKeepers(m) {
			j.fail(slowEviction, m.Round, "that of %s was due at %v, and accepted at %v", m.Node, m.Start, m.End)
		}
	}
}

// mayLackKeepers reports whether the admin may not have had a minute with two of a circle's keepers, which are in
// different sites if there are three, before an eviction ended.
func (j *judge) mayLackKeepers(m trace.Membership) bool {
	sites := len(slices.Compact(slices.Sorted(maps.Values(j.Sites))))
	away := map[string]bool{}
	for _, hub := range j.Hubs {
		switch {
		case m.Keepers != nil && !slices.Contains(m.Keepers, hub):
		case j.met(trace.Admin, hub, m.Start, agreeWithin) < m.End:
		case sites >= 3:
			away[j.Sites[hub]] = true
		default:
			away[hub] = true
		}
	}
	return len(away) >= 2 || len(away) > 0 && len(j.Hubs) <= 2
}

// calm reports whether two members had a minute together, up to time t, with no
// news. A step that is made out of their reach is news when they meet its maker.
func (j *judge) calm(a, b string, t time.Duration) bool {
	return j.together(a, b, t-agreeWithin, t) && !slices.ContainsFunc(j.Memberships, func(m trace.Membership) bool {
		return m.Overlaps(t-agreeWithin, t+Slack) || slices.ContainsFunc(j.nodes, func(node string) bool {
			at := j.met(node, m.By, m.End, 0)
			return t-agreeWithin < at && at <= t+Slack
		})
	})
}
