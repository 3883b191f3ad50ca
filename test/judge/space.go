package judge

import (
	"slices"
	"time"

	"lockbox/test/trace"
)

// ignored checks that each ignored file is on the device that saved it, and on no other.
func (j *judge) ignored(a *trace.Audit) {
	for i := range j.Ignored {
		c := &j.Ignored[i]
		if j.unruled(c) {
			continue
		}
		for _, v := range a.Views {
			named := func(item trace.Item) bool { return item.Path == c.New.Path }
			if slices.ContainsFunc(v.Files, func(f trace.File) bool { return named(f.Item) }) || v.Node != c.Node && slices.ContainsFunc(v.Ignored, named) {
				j.fail(ignoredLeft, a.Round, "%s has %s", v.Node, describe(c))
			}
			if v.Node == c.Node && c.End < v.Start && succeeded(c.Outcome) && !j.replaced(c.Node, c.Start, a.End) && !slices.Contains(v.Ignored, c.New) {
				j.fail(ignoredLost, a.Round, "%s", describe(c))
			}
		}
	}
}

// replaced reports whether a node's whole home was replaced within from..to.
func (j *judge) replaced(node string, from, to time.Duration) bool {
	return slices.ContainsFunc(j.Losses, func(l trace.Loss) bool { return l.Whole && l.Node == node && l.Overlaps(from, to) })
}

// unruled reports whether a file was saved on a home from an earlier release, which may not have
// known of the rules: no audit has found them, or ignored files, on its present disk.
// Through the mount it could make no file until it had them.
func (j *judge) unruled(c *trace.Change) bool {
	since := -trace.Forever
	for _, l := range j.Losses {
		if l.Whole && l.Node == c.Node && l.Start <= c.End {
			since = l.Start
		}
	}
	return j.Upgraded && c.Via != "mount" && !slices.ContainsFunc(j.Audits, func(a trace.Audit) bool {
		return a.Start > since && a.End < c.Start && slices.ContainsFunc(a.Views, func(v trace.View) bool {
			return v.Node == c.Node && (len(v.Ignored) > 0 || j.unbroken(c.Node, a.End, c.End))
		})
	})
}

// cached reports whether a node had a small cache in a round.
func (j *judge) cached(node string, round int) bool {
	return slices.ContainsFunc(j.Cached, func(s trace.Shortage) bool { return s.Node == node && s.Round == round })
}

// full reports whether a device's disk was full during a call, or too shortly before for it to have noticed.
func (j *judge) full(c trace.Call) bool {
	return slices.ContainsFunc(j.Full, func(s trace.Shortage) bool { return s.Node == c.Node && s.Overlaps(c.Start-trace.NoticeRoom, c.End) })
}

// purged reports whether a device deleted a file while its disk was full, which keeps no history there.
func (j *judge) purged(node string, item trace.Item) bool {
	return slices.ContainsFunc(j.undid[item.Sum], func(c *trace.Change) bool { return c.Node == node && j.full(c.Call) })
}

// absent reports whether an answer may mean that a file's content is on other devices
// only. Content that was erased here is called damage.
func (j *judge) absent(c trace.Call) bool {
	loss := j.wiped(c.Node, -trace.Forever, c.End)
	return c.Outcome == trace.NotHere || c.Outcome == trace.Damaged && loss != nil && loss.Round == c.Round
}

// mayLack reports whether some member may have been out of a device's reach, or lost, at a call.
func (j *judge) mayLack(c trace.Call) bool {
	return slices.ContainsFunc(j.peers(c), func(peer string) bool {
		return !j.linked(c.Node, peer, c.Start-hearing, c.End) || j.lostAt(peer, j.startOf(c.Round)) <= c.End
	})
}

// availability checks that a file which could not be read need not have been in reach.
func (j *judge) availability(r trace.Read) {
	last := j.audit(r.Round - 1)
	if !j.absent(r.Call) || last == nil || j.killed(r.Node, r.Start, r.End) || !j.member(r.Node, r.End+Slack) {
		return
	}
	// A device that was removed may bring back its own changes in any later round.
	changes := slices.DeleteFunc(slices.Clone(j.atPath[r.Path]), func(c *trace.Change) bool { return c.Round < r.Round && !j.stranded(c) })
	foreign := slices.ContainsFunc(changes, func(c *trace.Change) bool { return c.Node != r.Node || c.Round != r.Round || !writes(c) })
	keeps := !j.cached(r.Node, r.Round) || j.pinned(r.Node, r.Round) == r.Path
	intact := j.lostAt(r.Node, last.End) > r.End && j.unbroken(r.Node, last.End, r.End)
	away := slices.DeleteFunc(j.peers(r.Call), func(peer string) bool {
		return j.together(r.Node, peer, r.Start-hearing, r.End) && j.lostAt(peer, last.End) > r.End
	})
	switch {
	case keeps && intact && !foreign:
		j.fail(needlessError, r.Round, "%s had %s, and could not read it by %s at %v: %s", r.Node, r.Path, r.Via, r.End, r.Detail)
	case intact && !slices.ContainsFunc(changes, func(c *trace.Change) bool { return j.unsettles(c, r) }) && len(away) < 2:
		j.fail(needlessError, r.Round, "%s could not read %s by %s at %v, with only %v away: %s", r.Node, r.Path, r.Via, r.End, away, r.Detail)
	}
}

// unsettles reports whether a change may leave a file with fewer than two copies of what a read finds.
// An edit shows elsewhere only once it is synced, so it can only have taken a version from under the read.
// A new file, or its new name, may be listed before that.
func (j *judge) unsettles(c *trace.Change, r trace.Read) bool {
	edits := c.Old.Path == c.New.Path
	settled := synced(c) && syncedAt(c) < r.Start-hearing
	return c.Start <= r.End && !settled && (!edits || c.End >= r.Start-hearing || j.stranded(c))
}

// pinned returns the file that a node's cache had to keep in a round, if any.
func (j *judge) pinned(node string, round int) string {
	if i := slices.IndexFunc(j.Cached, func(s trace.Shortage) bool { return s.Node == node && s.Round == round }); i >= 0 {
		return j.Cached[i].Pinned
	}
	return ""
}

// outdone returns when, from time t on, two members had first failed in a round in which
// a node had a cache. It may have dropped any file on their word. That may be Forever.
func (j *judge) outdone(node string, t time.Duration) time.Duration {
	for _, s := range j.Cached {
		if s.Node != node || j.endOf(s.Round) < t {
			continue
		}
		var failures []time.Duration
		for _, other := range j.nodes {
			if at := j.lostAt(other, j.endOf(s.Round-1)); j.member(other, j.endOf(s.Round-1)) && at <= j.endOf(s.Round) {
				failures = append(failures, at)
			}
		}
		if slices.Sort(failures); len(failures) > 1 {
			return max(t, failures[1])
		}
	}
	return trace.Forever
}

// holdsUntil returns for how long a node answers for what it held at time t.
func (j *judge) holdsUntil(node string, t time.Duration) time.Duration {
	return min(j.lostAt(node, t), j.outdone(node, t))
}

// census checks the copies that were found on the members' disks.
func (j *judge) census(a *trace.Audit) {
	if a.Held == nil {
		return
	}
	for item := range present(a) {
		var holders []string
		for node, sums := range a.Held {
			if slices.Contains(sums, item.Sum) {
				holders = append(holders, node)
			} else if j.pinned(node, a.Round) == item.Path && j.lostAt(node, j.endOf(a.Round-1)) > a.End {
				j.fail(pinLost, a.Round, "%s lacks %v", node, item)
			}
		}
		if len(holders) < 2 {
			j.fail(oneCopy, a.Round, "only the disks of %v have %v", holders, item)
		}
	}
}
