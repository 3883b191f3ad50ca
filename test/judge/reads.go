package judge

import (
	"regexp"
	"slices"
	"time"

	"lockbox/test/trace"
)

// answers checks each answer given during the load.
func (j *judge) answers() {
	type place struct{ node, path string }
	earlier := map[place][]trace.Read{}
	for _, r := range j.Reads {
		earlier[place{r.Node, r.Path}] = append(earlier[place{r.Node, r.Path}], r)
	}
	reads := slices.Clone(j.Reads)
	for _, c := range j.Changes {
		if c.Outcome == trace.Missing && c.Old.Path != "" {
			reads = append(reads, trace.Read{Call: c.Call, Item: trace.Item{Path: c.Old.Path}})
		} else if c.Outcome == trace.Missing {
			j.fail(needlessError, c.Round, "%s could not find where to put %s: %s", c.Node, c.New.Path, c.Detail)
		} else {
			j.refusal(c.Call)
		}
	}
	for _, c := range slices.Concat(j.Ignored, j.Marks, j.Namings, j.Secrets) {
		j.refusal(c.Call)
	}
	for _, u := range j.Undos {
		for _, c := range u.Calls {
			j.refusal(c)
		}
	}
	for _, r := range reads {
		j.availability(r)
		if j.refusal(r.Call); j.unrecorded[j.file(r.Path)] {
			continue
		}
		if r.Outcome == trace.OK && !j.written(r.Item, r.Node, r.End) {
			j.fail(invented, r.Round, "%s gave %v by %s at %v", r.Node, r.Item, r.Via, r.End)
		}
		if r.Outcome != trace.OK && (r.Outcome != trace.Missing || j.mayBeGone(r)) {
			continue
		}
		for _, c := range j.atPath[r.Path] {
			if c.Start > r.End || r.Outcome == trace.OK && !j.replaces(c, r.Item) || r.Outcome == trace.Missing && c.New.Path != r.Path {
				continue
			}
			if why := j.knows(r, c, earlier[place{r.Node, r.Path}]); why != "" {
				j.fail(stale, r.Round, "%s answered %s %v by %s (listing: %t) at %v to %v, though %s: %s",
					r.Node, r.Outcome, r.Item, r.Via, r.Listed, r.Start, r.End, why, describe(c))
				break
			}
		}
	}
}

// written reports whether, by some time on a node's clock, someone had written a content to a file
// and given the file that path. An edit may have followed a move. With no node,
// nothing is allowed for clocks.
func (j *judge) written(item trace.Item, node string, by time.Duration) bool {
	if j.unrecorded[j.file(item.Path)] {
		return true
	}
	w, move := j.wrote[item.Sum], j.cameFrom[item.Path]
	begun := func(c *trace.Change) bool {
		return c != nil && (c.Start <= by || node != "" && c.Node != node && c.Start <= by+j.Skew)
	}
	return begun(w) && (w.New.Path == item.Path || leftUnfinished(w, item.Path) || j.file(w.New.Path) == j.file(item.Path) && begun(move))
}

var unfinishedMark = regexp.MustCompile(` \(unfinished [^)]*\)`)

// leftUnfinished reports whether a path is where the mount keeps a rewrite that a kill or a full disk has cut short.
func leftUnfinished(w *trace.Change, path string) bool {
	failed := w.Outcome == trace.Failed || w.Outcome == trace.NoSpace
	return w.Via == "mount" && failed && unfinishedMark.ReplaceAllString(path, "") == w.New.Path
}

// mayBeGone reports whether anyone had begun to take a read's path away.
func (j *judge) mayBeGone(r trace.Read) bool {
	gone := func(path string) bool {
		return slices.ContainsFunc(j.atPath[path], func(d *trace.Change) bool {
			return removes(d) && d.Old.Path == path && !d.Copy && d.Start <= r.End && d != j.cameFrom[r.Path]
		})
	}
	// The move that made the path may have raced another from the same place.
	move := j.cameFrom[r.Path]
	return gone(r.Path) || move != nil && gone(move.Old.Path)
}

// knows says why the device that answered a read must have had a change, or
// returns nothing if it need not have.
func (j *judge) knows(r trace.Read, c *trace.Change, others []trace.Read) string {
	if c.Node == r.Node && c.End < r.Start && j.unbroken(r.Node, c.Start, r.End) && j.durable(c) && (j.outdone(c.Node, c.Start) > r.End || j.binding(c)) {
		return "it had confirmed the change itself"
	}
	if c.Node != r.Node && slices.ContainsFunc(others, func(e trace.Read) bool {
		return e.Outcome == trace.OK && e.Item == c.New && e.End < r.Start && j.unbroken(r.Node, e.Start, r.End) &&
			(!e.Listed && !j.cached(e.Node, e.Round) || j.binding(c)) // or else its only copy may have been lost
	}) {
		return "it had already shown the change"
	}
	if j.collected(r, c) {
		return "it had collected from a depot since the change was deposited"
	}
	loss := j.wiped(r.Node, -trace.Forever, r.End)
	refilled := loss != nil && loss.Round == r.Round
	if !refilled && c.Round >= r.Round || j.outBefore(r.Call) || !j.binding(c) {
		return ""
	} else if !refilled {
		return "every member had the change when the round began"
	}
	peers, inReach := j.peers(r.Call), 0
	for _, peer := range peers {
		if j.inReach(r.Call, peer, loss.End) {
			inReach++
		}
	}
	// An empty disk that refills from an old one is no wiser than that one.
	misled := slices.ContainsFunc(j.Losses, func(l trace.Loss) bool {
		return l.Old && l.Round == r.Round && l.Start <= r.End && slices.Contains(peers, l.Node)
	})
	m := j.removal(r.Node, r.Start)
	switch {
	case c.Round < r.Round && !loss.Old && !misled:
		return "its disk was emptied, and all others had the change"
	case c.Round < r.Round && inReach > 0 && (m == nil || m.Round > r.Round):
		// With nobody in reach, an old disk cannot be told from an intact one.
		return "its disk was old, and a member with the change was in reach"
	case synced(c) && syncedAt(c) < loss.Start && loss.End < r.Start && inReach == len(peers):
		return "it came back after the change was synced, with every member in reach"
	}
	return ""
}
