package judge

import (
	"slices"
	"time"

	"lockbox/test/trace"
)

// seized reports whether the hub policy had to keep a node's home shut throughout a span.
func (j *judge) seized(node string, s trace.Span) bool {
	return slices.ContainsFunc(j.Seizures, func(z trace.Seizure) bool { return z.Node == node && z.End <= s.Start && s.End < z.Released })
}

// seizures checks that a home which was off until its eviction yields nothing.
func (j *judge) seizures() {
	for _, l := range j.Loot {
		if len(l.Sums) > 0 && j.seized(l.Node, l.Span) {
			j.fail(seizedOpen, l.Round, "%s exported %d files at %v", l.Node, len(l.Sums), l.End)
		}
	}
	for _, c := range j.calls {
		if succeeded(c.Outcome) && j.seized(c.Node, c.Span) {
			j.fail(seizedOpen, c.Round, "%s answered %s by %s at %v", c.Node, c.Outcome, c.Via, c.End)
		}
	}
}

// unlocks checks what hubs said of who has been unlocked.
func (j *judge) unlocks() {
	for _, u := range j.Unlocks {
		served := func(c trace.Call) bool {
			return c.Node == u.Node && succeeded(c.Outcome) && u.Since < c.Start && c.End < u.Start
		}
		shut := func(z trace.Seizure) bool { return z.Node == u.Node && z.Start <= u.Since && u.End < z.Released }
		if u.Answer == "no" && slices.ContainsFunc(j.calls, served) || u.Answer == "yes" && slices.ContainsFunc(j.Seizures, shut) {
			j.fail(falseUnlock, u.Round, "the hubs said %q at %v, to whether %s had been unlocked since %v", u.Answer, u.End, u.Node, u.Since)
		}
	}
}

// awaitsShare reports whether a device may have been waiting for its keepers at a call: the
// hub policy held, it had last started with some hub in trouble, and had not answered that way since.
func (j *judge) awaitsShare(c trace.Call) bool {
	var start *trace.Outage
	for i, o := range j.Outages {
		if halts(o, c.Node) && o.Round == c.Round && o.Start <= c.End {
			start = &j.Outages[i]
		}
	}
	if start == nil || !slices.Contains(j.Policies, c.Round) {
		return false
	}
	troubled := func(hub string) bool { return j.upset(hub, c.Round, start.End) }
	answered := func(e trace.Call) bool {
		return e.Node == c.Node && (e.Via == c.Via || e.Via == "mount") && succeeded(e.Outcome) && start.To < e.Start && e.End < c.Start
	}
	return slices.ContainsFunc(j.Hubs, troubled) && !slices.ContainsFunc(j.calls, answered)
}

// upset reports whether a hub had been stopped or cut off in a round, by some time.
func (j *judge) upset(hub string, round int, by time.Duration) bool {
	return slices.ContainsFunc(j.Outages, func(o trace.Outage) bool {
		return o.Round == round && o.Start <= by && slices.Contains(slices.Concat(o.Nodes, o.Others), hub)
	})
}
