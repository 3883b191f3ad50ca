// Package judge checks the record of a black-box run against Lockbox's promises.
// It knows nothing of how the product works, and imports none of it.
package judge

import (
	"fmt"
	"slices"
	"time"

	"lockbox/test/outside/trace"
)

// The promises that a Violation can name.
const (
	Durable   = "durable"   // what was synced is on two devices, and is never lost
	Sealed    = "sealed"    // an evicted key gets nothing from those who know
	Agreed    = "agreed"    // members end with one log and one folder
	Rewrapped = "rewrapped" // every envelope ends up for exactly the members
	Kept      = "kept"      // no edit is dropped, and nothing replaced comes back
	Opaque    = "opaque"    // no plaintext is on any disk
	Right     = "right"     // no answer is invented, stale or a needless error
	Live      = "live"      // the circle recovers once the faults end
)

// The promised bounds, from the end of the last fault.
const (
	agreeWithin  = time.Minute
	rewrapWithin = 10 * time.Minute
)

// A Violation is one broken promise.
type Violation struct {
	Promise string
	Round   int
	What    string
}

func (v Violation) String() string {
	return fmt.Sprintf("%s, round %d: %s", v.Promise, v.Round, v.What)
}

type judge struct {
	*trace.Trace
	made   map[trace.Item]*trace.Change   // the change that brought each item about
	undone map[trace.Item][]*trace.Change // the changes that tried to replace it
	atPath map[string][]*trace.Change
	found  []Violation
}

// Judge returns every violation in a record.
func Judge(t *trace.Trace) []Violation {
	j := &judge{
		Trace: t, made: map[trace.Item]*trace.Change{}, undone: map[trace.Item][]*trace.Change{},
		atPath: map[string][]*trace.Change{},
	}
	for i := range t.Changes {
		j.index(&t.Changes[i])
	}
	if t.Stuck != "" {
		j.fail(Live, len(t.Audits), "%s", t.Stuck)
	} else if len(t.Audits) == 0 || !slices.ContainsFunc(t.Changes, synced) {
		j.fail(Live, 0, "nothing was synced and audited")
	}
	j.acknowledgements()
	j.answers()
	j.sealing()
	j.lockouts()
	j.rosters()
	j.guesses()
	j.acceptances()
	j.completions()
	for i := range t.Audits {
		j.agreement(&t.Audits[i])
		j.contents(&t.Audits[i])
		j.shown(&t.Audits[i])
		j.history(&t.Audits[i])
	}
	return j.found
}

// index leaves out changes that were plainly refused, which must have no effect.
func (j *judge) index(c *trace.Change) {
	if c.Outcome == trace.Missing || c.Outcome == trace.CatchingUp && c.Via != "mount" {
		return
	}
	if c.New.Path != "" {
		j.made[c.New] = c
		j.atPath[c.New.Path] = append(j.atPath[c.New.Path], c)
	}
	if c.Old.Path != "" {
		j.undone[c.Old] = append(j.undone[c.Old], c)
		if c.Old.Path != c.New.Path {
			j.atPath[c.Old.Path] = append(j.atPath[c.Old.Path], c)
		}
	}
}

func (j *judge) fail(promise string, round int, format string, args ...any) {
	j.found = append(j.found, Violation{promise, round, fmt.Sprintf(format, args...)})
}

func synced(c trace.Change) bool { return c.Outcome == trace.Synced }

func confirmed(c *trace.Change) bool { return c.Outcome == trace.Synced || c.Outcome == trace.Saved }

func describe(c *trace.Change) string {
	return fmt.Sprintf("%v to %v (%s on %s by %s, %v to %v)", c.Old, c.New, c.Outcome, c.Node, c.Via, c.Start, c.End)
}

// lost returns the last loss of a node's disk that overlaps from..to.
func (j *judge) lost(node string, from, to time.Duration) (last *trace.Loss) {
	for i, l := range j.Losses {
		if l.Node == node && l.Overlaps(from, to) {
			last = &j.Losses[i]
		}
	}
	return last
}

// removal returns the change that put a device out of the circle, if any did.
func (j *judge) removal(device string) *trace.Membership {
	for i, m := range j.Memberships {
		if m.Device == device && m.Kind != trace.Join {
			return &j.Memberships[i]
		}
	}
	return nil
}

// outBy reports whether a device was removed in this round or an earlier one.
func (j *judge) outBy(device string, round int) bool {
	m := j.removal(device)
	return m != nil && m.Round <= round
}

// members returns the sorted ids of the circle as it should be after a round.
func (j *judge) members(round int) (ids []string) {
	for _, m := range j.Memberships {
		if m.Kind == trace.Join && m.Round <= round && !j.outBy(m.Device, round) {
			ids = append(ids, m.Device)
		}
	}
	slices.Sort(ids)
	return ids
}

// peers returns the other machines that could have been members during a call.
func (j *judge) peers(c trace.Call) (nodes []string) {
	for _, m := range j.Memberships {
		if m.Kind == trace.Join && m.Start <= c.End && m.Node != c.Node && !j.outBy(m.Device, c.Round-1) {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}
