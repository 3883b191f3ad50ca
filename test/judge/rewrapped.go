package judge

import (
	"maps"
	"slices"

	"lockbox/test/trace"
)

func keys(m map[string]string) []string   { return slices.Collect(maps.Keys(m)) }
func values(m map[string]string) []string { return slices.Collect(maps.Values(m)) }

// envelopes checks that an audit found every file wrapped for exactly the members.
func (j *judge) envelopes(a *trace.Audit) {
	if a.Rewrapped > rewrapWithin {
		j.fail(slowRewrap, a.Round, "it took %v", a.Rewrapped)
	}
	for _, v := range a.Views {
		members := keys(v.Members)
		for _, recipients := range v.Wraps {
			if !sameSet(recipients, members) {
				j.fail(wrongWraps, a.Round, "%s has an envelope for %.8s, among %v", v.Node, recipients, v.Members)
			}
		}
		if v.Envelopes < len(v.Files) {
			j.fail(wrongWraps, a.Round, "%s has %d files but %d envelopes", v.Node, len(v.Files), v.Envelopes)
		}
		if v.Answers != nil {
			j.inspections(a.Round, v.Node, v.Answers, members)
		}
	}
}

func (j *judge) inspections(round int, node string, r *trace.Answers, members []string) {
	if r.OldWraps > 0 || !r.FoundWrap || r.Status.StaleEnvelopes > 0 {
		j.fail(wrongWraps, round, "%s has %d old wraps on disk and %d stale envelopes (a current wrap was found: %v)",
			node, r.OldWraps, r.Status.StaleEnvelopes, r.FoundWrap)
	}
	if r.Status.Unsynced > 0 {
		j.fail(oneCopy, round, "%s has %d unsynced files", node, r.Status.Unsynced)
	}
	for name, e := range r.Inspected {
		if e.Epoch != r.Status.Epoch {
			j.fail(wrongWraps, round, "%s holds %s in epoch %s", node, name, e.Epoch)
		}
		if e.Copies < 2 || e.Copies > len(members) || slices.ContainsFunc(e.Holders, func(id string) bool { return !slices.Contains(members, id) }) {
			j.fail(oneCopy, round, "%s counts %d copies of %s, on %.8s", node, e.Copies, name, e.Holders)
		}
	}
}

// claims checks that a member which says it has rewrapped has no wrap for an evicted key.
func (j *judge) claims() {
	for _, c := range j.Claims {
		for _, key := range c.Recipients {
			if node, evicted := c.Evicted[key]; evicted && j.member(c.Node, c.End) {
				j.fail(falseClaim, c.Round, "%s said so at %v, with a wrap for %s on its disk", c.Node, c.End, node)
			}
		}
	}
}
