package judge

import (
	"slices"
	"time"

	"lockbox/test/trace"
)

func (j *judge) stops() {
	for _, c := range j.Crashes {
		j.fail(stopped, c.Round, "%s stopped at %v: %s", c.Node, c.End, c.Detail)
	}
	if j.Stuck != "" {
		j.fail(stopped, len(j.Audits), "%s", j.Stuck)
	} else if len(j.Audits) == 0 {
		j.fail(stopped, 0, "nothing was audited")
	}
}

// acknowledgements finds changes that were called synced while no second member
// could have stored them.
func (j *judge) acknowledgements() {
	for i := range j.Changes {
		c := &j.Changes[i]
		if !synced(c) || c.Node == "" {
			continue
		}
		waiting := c.Call
		waiting.End = syncedAt(c)
		holds := func(peer string) bool {
			return (c.Holders == nil || slices.Contains(c.Holders, peer)) && (j.mayReach(c.Node, peer, waiting.Span) || j.mayCarry(c.Node, peer, waiting.Span))
		}
		if !slices.ContainsFunc(j.peers(waiting), holds) {
			j.fail(syncedAlone, c.Round, "%s, said at %v to be on %v", describe(c), waiting.End, c.Holders)
		}
	}
}

// refusal checks that an error had a cause.
func (j *judge) refusal(c trace.Call) {
	if succeeded(c.Outcome) || c.Outcome == trace.Missing {
		return
	}
	m := j.removal(c.Node, c.Start)
	down := slices.ContainsFunc(j.Outages, func(o trace.Outage) bool {
		outlasted := o.Others == nil && slices.Contains(o.Nodes, c.Node) && c.End-c.Start >= givesUpAfter && c.End-givesUpAfter <= o.End // by a pause
		return (halts(o, c.Node) || outlasted) && o.Overlaps(c.Start, c.End)
	})
	loss := j.wiped(c.Node, -trace.Forever, c.End)
	rotten := loss != nil && loss.Rot && loss.Round == c.Round
	failed := c.Outcome == trace.Failed || c.Outcome == trace.NoSpace || c.Outcome == trace.NotHere || c.Outcome == trace.Damaged && !rotten
	switch {
	case m != nil && m.Start <= c.End+Slack:
	case c.Outcome == trace.NoSpace && j.full(c), j.absent(c) && j.mayLack(c):
	case c.Outcome == trace.Failed && !down && j.awaitsShare(c):
	case c.Outcome == trace.Removed || c.Outcome == trace.WrongPhrase || failed && !down:
		j.fail(needlessError, c.Round, "%s was a running member, and failed by %s at %v to %v: %s", c.Node, c.Via, c.Start, c.End, c.Detail)
	case c.Outcome == trace.CatchingUp && !j.started(c):
		j.fail(needlessError, c.Round, "%s had no cause to be catching up, and was by %s at %v", c.Node, c.Via, c.End)
	}
}

// started reports whether a device joined, lost its disk or was restarted in a call's round, before
// its end. A mere restart explains nothing once it has had every member in reach for a while.
func (j *judge) started(c trace.Call) bool {
	before := func(s trace.Span) bool { return s.Round == c.Round && s.Start <= c.End }
	unsettled := func(o trace.Outage) bool {
		return c.Start-catchUpWithin <= o.End || slices.ContainsFunc(j.peers(c), func(peer string) bool {
			return !j.together(c.Node, peer, c.Start-catchUpWithin, c.End)
		})
	}
	return slices.ContainsFunc(j.Outages, func(o trace.Outage) bool { return halts(o, c.Node) && before(o.Span) && unsettled(o) }) ||
		slices.ContainsFunc(j.Memberships, func(m trace.Membership) bool { return m.Node == c.Node && before(m.Span) }) ||
		slices.ContainsFunc(j.Losses, func(l trace.Loss) bool { return l.Node == c.Node && before(l.Span) })
}

// lockouts checks that a device which is locked, or has said that it is removed, answers no more.
func (j *judge) lockouts() {
	said := map[string]trace.Call{}
	for _, c := range j.calls {
		locked := func(o trace.Outage) bool {
			return o.Kind == trace.Lock && slices.Contains(o.Nodes, c.Node) && o.From < c.Start && c.End < o.To
		}
		if succeeded(c.Outcome) && slices.ContainsFunc(j.Outages, locked) {
			j.fail(whileLocked, c.Round, "%s answered %s by %s at %v", c.Node, c.Outcome, c.Via, c.Start)
		}
		last, knew := said[c.Node]
		knew = knew && j.unbroken(c.Node, last.Start, c.End)
		switch {
		case !knew && c.Outcome == trace.Removed:
			said[c.Node] = c
		case knew && last.End < c.Start && succeeded(c.Outcome):
			j.fail(unlocked, c.Round, "%s said at %v that it was removed, and answered %s by %s at %v", c.Node, last.End, c.Outcome, c.Via, c.Start)
		}
	}
}

// unbroken reports whether a node kept its disk, and did not join anew, in from..to.
func (j *judge) unbroken(node string, from, to time.Duration) bool {
	return j.wiped(node, from, to) == nil && !slices.ContainsFunc(j.Memberships, func(m trace.Membership) bool {
		return m.Kind == trace.Join && m.Node == node && m.Overlaps(from, to)
	})
}
