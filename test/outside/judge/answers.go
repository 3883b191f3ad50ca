package judge

import (
	"cmp"
	"slices"

	"lockbox/test/outside/trace"
)

// answers checks each answer given during the load.
func (j *judge) answers() {
	earlier := map[string][]trace.Read{}
	for _, r := range j.Reads {
		earlier[r.Device+r.Path] = append(earlier[r.Device+r.Path], r)
	}
	reads := slices.Clone(j.Reads)
	for _, c := range j.Changes {
		if c.Outcome == trace.Missing && c.Old.Path != "" {
			reads = append(reads, trace.Read{Call: c.Call, Item: trace.Item{Path: c.Old.Path}})
		} else if c.Outcome == trace.Missing {
			j.fail(Right, c.Round, "%s could not find where to put %s: %s", c.Node, c.New.Path, c.Detail)
		} else {
			j.refusal(c.Call)
		}
	}
	for _, r := range reads {
		j.refusal(r.Call)
		if c := j.made[r.Item]; r.Outcome == trace.OK && (c == nil || c.Start > r.End) {
			j.fail(Right, r.Round, "%s gave %v by %s at %v, which nobody had written", r.Node, r.Item, r.Via, r.End)
		}
		for _, c := range j.atPath[r.Path] {
			if c.Start > r.End || !j.contradicts(r, c) {
				continue
			}
			if why := j.knows(r, c, earlier[r.Device+r.Path]); why != "" {
				j.fail(Right, r.Round, "%s answered %s %v by %s (listing: %t) at %v to %v, though %s: %s",
					r.Node, r.Outcome, r.Item, r.Via, r.Listed, r.Start, r.End, why, describe(c))
				break
			}
		}
	}
}

// refusal checks that an error had a cause.
func (j *judge) refusal(c trace.Call) {
	m := j.removal(c.Device)
	removed := m != nil && m.Start <= c.End
	down := slices.ContainsFunc(j.Outages, func(o trace.Outage) bool {
		return o.Others == nil && slices.Contains(o.Nodes, c.Node) && o.Overlaps(c.Start, c.End)
	})
	loss := j.lost(c.Node, 0, c.End)
	rotten := loss != nil && loss.Rot && loss.Round == c.Round
	failed := c.Outcome == trace.Failed || c.Outcome == trace.Damaged && !rotten
	switch {
	case removed:
	case c.Outcome == trace.Removed || c.Outcome == trace.WrongPhrase || failed && !down:
		j.fail(Right, c.Round, "%s was a running member, and failed by %s at %v to %v: %s", c.Node, c.Via, c.Start, c.End, c.Detail)
	case c.Outcome == trace.CatchingUp && !j.started(c):
		j.fail(Right, c.Round, "%s had run since the last audit, and was catching up by %s at %v", c.Node, c.Via, c.End)
	}
}

// started reports whether a device joined or was restarted in a call's round, before its end.
func (j *judge) started(c trace.Call) bool {
	before := func(s trace.Span) bool { return s.Round == c.Round && s.Start <= c.End }
	return slices.ContainsFunc(j.Outages, func(o trace.Outage) bool {
		return halts(o, c.Node) && before(o.Span)
	}) || slices.ContainsFunc(j.Memberships, func(m trace.Membership) bool { return m.Device == c.Device && before(m.Span) }) ||
		slices.ContainsFunc(j.Losses, func(l trace.Loss) bool { return l.Node == c.Node && before(l.Span) })
}

// lockouts checks that a device which has said that it is removed answers no more.
func (j *judge) lockouts() {
	var calls []trace.Call
	for _, r := range j.Reads {
		calls = append(calls, r.Call)
	}
	for _, c := range j.Changes {
		calls = append(calls, c.Call)
	}
	slices.SortFunc(calls, func(a, b trace.Call) int { return cmp.Compare(a.Start, b.Start) })
	refused := map[string]trace.Call{}
	for _, c := range calls {
		last, knew := refused[c.Device]
		knew = knew && j.lost(c.Node, last.Start, c.End) == nil
		switch {
		case !knew && c.Outcome == trace.Removed:
			refused[c.Device] = c
		case knew && last.End < c.Start && (c.Outcome == trace.OK || c.Outcome == trace.Saved || c.Outcome == trace.Synced):
			j.fail(Right, c.Round, "%s said at %v that it was removed, and answered %s by %s at %v", c.Node, last.End, c.Outcome, c.Via, c.Start)
		}
	}
}

// contradicts reports whether a read is wrong for a device that has a change.
func (j *judge) contradicts(r trace.Read, c *trace.Change) bool {
	if r.Outcome == trace.OK {
		return j.replaces(c, r.Item)
	}
	return r.Outcome == trace.Missing && c.New.Path == r.Path && !slices.ContainsFunc(j.atPath[r.Path], func(d *trace.Change) bool {
		// Deleting a conflict copy leaves the file that it is a copy of.
		return d.Old == c.New && d.New.Path != r.Path && d.Start <= r.End && j.made[d.Old].Old.Path != r.Path
	})
}

// knows says why the device that answered a read must have had a change, or
// returns nothing if it need not have.
func (j *judge) knows(r trace.Read, c *trace.Change, others []trace.Read) string {
	if c.Device == r.Device && confirmed(c) && c.End < r.Start && j.lost(r.Node, c.Start, r.End) == nil {
		return "it had confirmed the change itself"
	}
	if c.Device != r.Device && slices.ContainsFunc(others, func(e trace.Read) bool {
		return e.Outcome == trace.OK && e.Item == c.New && e.End < r.Start && j.lost(r.Node, e.Start, r.End) == nil
	}) {
		return "it had already shown the change"
	}
	if !j.binding(c) || j.outBy(r.Device, r.Round-1) {
		return ""
	}
	loss := j.lost(r.Node, 0, r.End)
	if loss == nil || loss.Round < r.Round {
		if c.Round < r.Round {
			return "every member had the change at the last audit"
		}
		return ""
	}
	peers, inReach := j.peers(r.Call), 0
	for _, peer := range peers {
		if j.inReach(r.Call, peer, loss.End) {
			inReach++
		}
	}
	// An empty disk that refills from an old one is no wiser than that one.
	misled := loss.Together && slices.ContainsFunc(j.Losses, func(l trace.Loss) bool { return l.Together && l.Old && l.Round == r.Round })
	switch {
	case c.Round < r.Round && !loss.Old && !misled:
		return "its disk was emptied, and all others had the change"
	case c.Round < r.Round && inReach > 0 && !j.outBy(r.Device, r.Round):
		// With nobody in reach, an old disk cannot be told from an intact one.
		return "its disk was old, and a member with the change was in reach"
	case synced(*c) && c.End < loss.Start && loss.End < r.Start && inReach == len(peers):
		return "it came back after the change was synced, with every member in reach"
	}
	return ""
}
