package judge

import (
	"slices"
	"strings"
	"time"

	"lockbox/test/trace"
)

// present returns the folder at an audit. That all members show the same one is
// checked by alike.
func present(a *trace.Audit) map[trace.Item]bool {
	items := map[trace.Item]bool{}
	for _, f := range a.Views[0].Files {
		if !strings.HasSuffix(f.Path, trace.Scratch) {
			items[f.Item] = true
		}
	}
	return items
}

// kept checks that each content is in the folder under some name, or was deleted,
// or was replaced by one that is kept, unless the loss of devices explains it.
func (j *judge) kept(a *trace.Audit) {
	accounted := j.accounted(a)
	lost := func(item trace.Item) bool {
		return !accounted[item.Sum] && !j.unrecorded[j.file(item.Path)]
	}
	for i := range j.Changes {
		switch c := &j.Changes[i]; {
		case !writes(c) || c.Round > a.Round || !lost(c.New):
		case j.owed(c, a.End):
			j.fail(writeLost, a.Round, "%s", describe(c))
		case j.inDepot(c, a.End) && j.neverAnswered(c):
			j.fail(notRecovered, a.Round, "%s, called deposited at %v", describe(c), c.DepositedAt)
		case j.inDepot(c, a.End):
			j.fail(depositLost, a.Round, "%s, called deposited at %v", describe(c), c.DepositedAt)
		}
	}
	if last := j.audit(a.Round - 1); last != nil && len(last.Views) > 0 {
		for item := range present(last) {
			if lost(item) && j.survives(viewers(last), last.End, a.End, 0) {
				j.fail(auditedLost, a.Round, "%v", item)
			}
		}
	}
	// Whatever became of its writer, what a member has served stays with that member. A
	// name in a listing is no sign that it has the content, and nor is a read through a cache.
	for _, r := range j.Reads {
		c := j.wrote[r.Sum]
		if r.Round == a.Round && r.Outcome == trace.OK && !r.Listed && !j.cached(r.Node, r.Round) && c != nil && c.Node != r.Node && lost(r.Item) &&
			j.lostAt(r.Node, r.Start) > a.End {
			j.fail(shownLost, a.Round, "%s, which %s had shown at %v", describe(c), r.Node, r.End)
		}
	}
}

// accounted returns the contents that are present or were deleted, and all those
// that they were made from. Only what a client read counts as replaced.
func (j *judge) accounted(a *trace.Audit) map[string]bool {
	var queue []string
	for item := range present(a) {
		queue = append(queue, item.Sum)
	}
	for sum, changes := range j.undid {
		if slices.ContainsFunc(changes, func(c *trace.Change) bool { return c.New.Path == "" && c.Start < a.End && !outOfRoom(c) }) {
			queue = append(queue, sum)
		}
	}
	for sum := range j.wrote {
		if j.takenBlindly(sum, a) {
			queue = append(queue, sum)
		}
	}
	for _, v := range j.salvaged(a) {
		if slices.ContainsFunc(j.undid[v.Sum], j.maySync) {
			queue = append(queue, v.Sum)
		}
	}
	accounted := map[string]bool{}
	for ; len(queue) > 0; queue = queue[1:] {
		if sum := queue[0]; !accounted[sum] {
			if accounted[sum] = true; j.wrote[sum] != nil {
				queue = append(queue, j.wrote[sum].Old.Sum)
			}
		}
	}
	return accounted
}

// salvaged returns the earlier versions that members read back, of files whose every copy
// had gone. What a lost synced save replaced is kept if it is there for the user to restore.
func (j *judge) salvaged(a *trace.Audit) (read []trace.Revision) {
	for _, s := range j.Salvages {
		for _, v := range s.Versions {
			if s.Round <= a.Round && v.Outcome == trace.OK && !v.Current {
				read = append(read, v)
			}
		}
	}
	return read
}

// maySync reports whether a change could have had a second holder before its author was lost.
// What any other has replaced must come back by itself.
func (j *judge) maySync(c *trace.Change) bool {
	life := c.Call
	life.End = j.lostAt(c.Node, c.Start)
	return synced(c) || slices.ContainsFunc(j.peers(c.Call), func(peer string) bool { return j.mayReach(c.Node, peer, life.Span) })
}

// outOfRoom reports whether a change was refused for lack of space. On the mount, it may
// have been the fsync after it that failed.
func outOfRoom(c *trace.Change) bool { return c.Outcome == trace.NoSpace && c.Via != "mount" }

// takenBlindly reports whether another node's content could have arrived between
// a client's read and a change that names no content. A new file is listed ahead of
// its content, but an edit shows only once that has left its author.
func (j *judge) takenBlindly(sum string, a *trace.Audit) bool {
	w := j.wrote[sum]
	return slices.ContainsFunc(j.atPath[w.New.Path], func(c *trace.Change) bool {
		during := func(peer string) bool { return j.mayReach(c.Node, peer, c.Span) }
		shown := w.Old.Sum == "" || w.Unshared <= c.End+Slack+j.Skew
		return c.Blind && shown && c.Start < a.End && w.Start <= c.End && w.Node != c.Node && c.Old.Sum != sum && slices.ContainsFunc(j.peers(c.Call), during)
	})
}

// owed reports whether what a change wrote must have lasted until some time.
func (j *judge) owed(c *trace.Change, until time.Duration) bool {
	// A device that returns with its disk brings back what it had.
	returned := func(node string) bool {
		return slices.ContainsFunc(j.Memberships, func(m trace.Membership) bool {
			return m.Kind == trace.Join && m.Node == node && m.Start > syncedAt(c) && m.End < until &&
				j.wiped(node, c.Start, m.End) == nil && j.outdone(node, c.Start) > until &&
				j.lostAt(node, m.End) > min(until, j.endOf(m.Round))
		})
	}
	return j.lasts(c, until) || j.durable(c) && returned(c.Node) || j.copied(c, until, returned)
}

// durable reports whether a change reached its own device's disk.
func (j *judge) durable(c *trace.Change) bool {
	if c.Outcome != trace.OK {
		return succeeded(c.Outcome)
	}
	return !j.killed(c.Node, c.Start, j.met(c.Node, c.Node, c.End, durableWithin))
}

// lasts reports whether a change was on some member's disk at all times until one.
func (j *judge) lasts(c *trace.Change, until time.Duration) bool {
	if !j.durable(c) {
		return false
	}
	if c.Node != "" {
		m := j.removal(c.Node, c.Start)
		if (m == nil || m.Start > until || m.HandedOver && m.End > c.End) && j.wiped(c.Node, c.Start, until) == nil && j.outdone(c.Node, c.Start) > until {
			return true
		}
	}
	return j.copied(c, until, func(string) bool { return false })
}

// copied reports whether a change was synced, and one of its holders has kept it
// or is otherwise good for it.
func (j *judge) copied(c *trace.Change, until time.Duration, good func(node string) bool) bool {
	keep := func(holders ...string) bool {
		return j.survives(holders, c.Start, until, c.Size) || slices.ContainsFunc(holders, good)
	}
	if !synced(c) || c.Holders != nil {
		return synced(c) && keep(c.Holders...)
	}
	// Any peer may have been the second holder. An audit then showed that all had it.
	until = min(until, j.endOf(c.Round))
	return !slices.ContainsFunc(j.peers(c.Call), func(peer string) bool { return !keep(c.Node, peer) })
}

// survives reports whether something that some nodes held must still have a
// holder. After the first of them is lost, it has to be copied to each member that
// is in a holder's reach for long enough.
func (j *judge) survives(holders []string, since, until time.Duration, size int) bool {
	need := copyWithin
	if j.Mbit > 0 {
		need += time.Duration(float64(size) * 8000 / j.Mbit)
	}
	type holding struct {
		node     string
		from, to time.Duration
	}
	var queue []holding
	firstLoss := trace.Forever
	for _, node := range holders {
		queue = append(queue, holding{node, since, j.holdsUntil(node, since)})
		firstLoss = min(firstLoss, j.lostAt(node, since))
	}
	for seen := map[holding]bool{}; len(queue) > 0; queue = queue[1:] {
		h := queue[0]
		if h.to > until {
			return true
		} else if seen[h] {
			continue
		}
		seen[h] = true
		for _, from := range j.moments(max(h.from, firstLoss), h.to-need) {
			for _, node := range j.nodes {
				if node != h.node && from+need < h.to && j.together(h.node, node, from, from+need) {
					queue = append(queue, holding{node, from + need, j.holdsUntil(node, from)})
				}
			}
		}
	}
	return false
}

// history checks that a member can still read the deleted files that it once held.
func (j *judge) history(a *trace.Audit) {
	last := j.audit(a.Round - 1)
	for _, v := range a.Views {
		if last == nil || v.Answers == nil || j.lostAt(v.Node, last.End) <= a.End || j.cached(v.Node, a.Round) {
			continue
		}
		i := slices.IndexFunc(last.Views, func(then trace.View) bool { return then.Node == v.Node })
		if i < 0 {
			continue
		}
		for _, f := range last.Views[i].Files {
			if sums, asked := v.Answers.History[f.Name]; asked && !slices.Contains(sums, f.Sum) && !j.purged(v.Node, f.Item) {
				j.fail(historyLost, a.Round, "%s has %v in the history of %v", v.Node, sums, f.Item)
			}
		}
	}
}
