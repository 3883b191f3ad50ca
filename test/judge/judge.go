// Package judge checks the record of a run against Lockbox's promises. It knows
// nothing of how the product works, or of which check made the record.
//
//	rules.go                the rules, and the check that each belongs to
//	standing.go, reach.go   who was a member, and who could hear whom
//	kept.go, same.go        what the folder must hold at an audit
//	blind.go                changes to files that their clients had not read
//	space.go                ignored files, small caches and full disks
//	secrets.go              ignored files whose rules change
//	depot.go                what a depot must keep, and for whom
//	room.go, rescue.go      what a tight quota must let through, and a rescue give
//	undo.go, policy.go      what is left of a theft
//	honest.go, reads.go     what a client may be told
//	agreed.go, hubs.go      what devices and hubs may say of the circle
//	sealed.go, rewrapped.go what an evicted key may get, and give
package judge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lockbox/test/trace"
)

const (
	// The promised bounds.
	agreeWithin   = time.Minute
	catchUpWithin = time.Minute
	rewrapWithin  = 10 * time.Minute
	copyWithin    = 30 * time.Second // and the time of the transfer
	durableWithin = 5 * time.Second
	// hearing is how long two parties must reach each other before one is taken to
	// know the other's log.
	hearing = 5 * time.Second
	// givesUpAfter is the least that a client waits for a device that is frozen.
	givesUpAfter = 5 * time.Second
)

// Slack allows for the clocks of two machines, and for what was on the wire.
const Slack = 100 * time.Millisecond

// A Violation is one broken rule.
type Violation struct {
	Rule  Rule
	Round int
	What  string
}

func (v Violation) String() string {
	return fmt.Sprintf("%s (%s), round %d: %s", v.Rule.Check(), v.Rule, v.Round, v.What)
}

type judge struct {
	*trace.Trace
	wrote  map[string]*trace.Change     // by the sum of the content
	made   map[trace.Item]*trace.Change // the change that brought each item about
	undid  map[string][]*trace.Change   // the edits and deletions of each content
	atPath map[string][]*trace.Change
	// cameFrom has the move that led to each path.
	cameFrom   map[string]*trace.Change
	unrecorded map[string]bool // by file
	nodes      []string        // the devices
	edges      []time.Duration // see moments
	calls      []trace.Call    // the reads and changes, by their start
	found      []Violation
}

// Judge returns every violation in a record.
func Judge(t *trace.Trace) []Violation {
	j := &judge{
		Trace: t, wrote: map[string]*trace.Change{}, made: map[trace.Item]*trace.Change{}, undid: map[string][]*trace.Change{},
		atPath: map[string][]*trace.Change{}, cameFrom: map[string]*trace.Change{}, unrecorded: map[string]bool{},
	}
	j.index()
	j.stops()
	j.acknowledgements()
	j.answers()
	j.lockouts()
	j.seizures()
	j.unlocks()
	j.convergence()
	j.bans()
	j.leaks()
	j.intrusions()
	j.admissions()
	j.depots()
	j.room()
	j.rescues()
	j.claims()
	j.rosters()
	j.guesses()
	j.acceptances()
	j.completions()
	for i := range t.Audits {
		a := &t.Audits[i]
		j.agreement(a)
		j.envelopes(a)
		j.alike(a)
		if len(a.Views) > 0 {
			j.kept(a)
			j.marks(a)
			j.namings(a)
			j.links(a)
			j.undos(a)
			j.secrets(a)
			j.returns(a)
			j.soleWriters(a)
			j.history(a)
			j.ignored(a)
			j.census(a)
		}
	}
	return j.found
}

func (j *judge) index() {
	for i := range j.Changes {
		c := &j.Changes[i]
		if refused(c) {
			continue
		}
		if writes(c) {
			j.wrote[c.New.Sum] = c
		}
		if c.New.Path != "" {
			j.made[c.New] = c
			j.atPath[c.New.Path] = append(j.atPath[c.New.Path], c)
		}
		if removes(c) {
			j.atPath[c.Old.Path] = append(j.atPath[c.Old.Path], c)
		}
		if moves(c) {
			j.cameFrom[c.New.Path] = c
		} else if c.Old.Path != "" {
			j.undid[c.Old.Sum] = append(j.undid[c.Old.Sum], c)
		}
	}
	for _, r := range j.Reads {
		j.calls = append(j.calls, r.Call)
	}
	for _, c := range j.Changes {
		j.calls = append(j.calls, c.Call)
	}
	slices.SortFunc(j.calls, func(a, b trace.Call) int { return cmp.Compare(a.Start, b.Start) })
	for _, path := range j.Unrecorded {
		j.unrecorded[j.file(path)] = true
	}
	for _, m := range j.Memberships {
		j.nodes, j.edges = append(j.nodes, m.Node), append(j.edges, m.Start, m.End)
	}
	for _, o := range j.Outages {
		j.edges = append(j.edges, o.Start, o.From, o.To+1, o.End+1)
	}
	for _, l := range j.Losses {
		j.edges = append(j.edges, l.End+1)
	}
	j.nodes, j.edges = slices.Compact(slices.Sorted(slices.Values(j.nodes))), slices.Compact(slices.Sorted(slices.Values(j.edges)))
}

func (j *judge) fail(rule Rule, round int, format string, args ...any) {
	j.found = append(j.found, Violation{rule, round, fmt.Sprintf(format, args...)})
}

// file names a file by the first path that it had. No path is used for two files.
func (j *judge) file(path string) string {
	for range len(j.cameFrom) {
		move := j.cameFrom[path]
		if move == nil {
			break
		}
		path = move.Old.Path
	}
	return path
}

// audit returns the audit that ended a round, or nil.
func (j *judge) audit(round int) *trace.Audit {
	if i := slices.IndexFunc(j.Audits, func(a trace.Audit) bool { return a.Round == round }); i >= 0 {
		return &j.Audits[i]
	}
	return nil
}

// endOf returns when the first audit that covered a round was over. If there was
// none, that is after all that happened, but not Forever.
func (j *judge) endOf(round int) time.Duration {
	if i := slices.IndexFunc(j.Audits, func(a trace.Audit) bool { return a.Round >= round }); i >= 0 {
		return j.Audits[i].End
	}
	return trace.Forever - 1
}

// startOf returns when the last audit before a round was over, or else a time before the run.
func (j *judge) startOf(round int) time.Duration {
	start := -trace.Forever
	for _, a := range j.Audits {
		if a.Round < round {
			start = a.End
		}
	}
	return start
}

// refused reports whether a change was plainly turned down, and so had no effect.
func refused(c *trace.Change) bool {
	return c.Outcome == trace.Missing || c.Outcome == trace.CatchingUp && c.Via != "mount"
}

func writes(c *trace.Change) bool  { return c.New.Path != "" && c.New.Sum != c.Old.Sum }
func removes(c *trace.Change) bool { return c.Old.Path != "" && c.Old.Path != c.New.Path }
func moves(c *trace.Change) bool   { return removes(c) && c.New.Path != "" }
func synced(c *trace.Change) bool  { return c.Outcome == trace.Synced }

func succeeded(o trace.Outcome) bool { return o == trace.OK || o == trace.Saved || o == trace.Synced }

func syncedAt(c *trace.Change) time.Duration { return max(c.End, c.SyncedAt) }

func describe(c *trace.Change) string {
	if c.Node == "" {
		return fmt.Sprintf("the setup file %v", c.New)
	}
	return fmt.Sprintf("%v to %v (%s on %s by %s, %v to %v)", c.Old, c.New, c.Outcome, c.Node, c.Via, c.Start, c.End)
}

func sameSet(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}
