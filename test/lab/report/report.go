// Package report presents a verdict as a table, as JSON, and as a page that
// plots the waits over time.
package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"lockbox/test/lab/check"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
)

// Infinite stands for an endless wait, which JSON cannot write.
const Infinite = math.MaxFloat64

const (
	// examples is the most violations, errors and slow saves that a report lists.
	examples = 20
	// period is the length of a step of the timeline.
	period = 10 * time.Second
)

// Report is the outcome of a run.
type Report struct {
	Workload string          `json:"workload"`
	Seed     int64           `json:"seed"`
	Circles  int             `json:"circles"`
	Devices  int             `json:"devices"`
	Machines int             `json:"machines"`
	Checks   map[string]bool `json:"checks"`

	Synced   Spread `json:"synced_ms"`
	Floor    Spread `json:"floor_ms"`
	Readable Spread `json:"readable_ms"`
	// Days is nil unless the workload has days.
	*Days
	Other       Spread `json:"other_saves_ms"`
	Accepted    Spread `json:"accepted_ms"`
	Seen        Spread `json:"seen_ms"`
	SeenInReach Spread `json:"seen_in_reach_ms"`
	Rewrapped   Spread `json:"rewrapped_ms"`
	Healed      Spread `json:"healed_ms"`
	HubKilled   Spread `json:"hub_killed_ms"`
	HubFrozen   Spread `json:"hub_frozen_ms"`
	Late        Spread `json:"generator_late_ms"`

	Operations   int               `json:"operations"`
	Misses       int               `json:"misses"`
	Refusals     int               `json:"pushes_refused"`
	Errors       int               `json:"errors"`
	Violations   int               `json:"violations"`
	SomeErrors   []string          `json:"first_errors"`
	SomeFailures []check.Violation `json:"first_violations"`
	Causes       []Cause           `json:"slow_saves_by_cause"`
	Slowest      []string          `json:"slowest_saves"`
	SlowestReads []string          `json:"slowest_readable"`
	SlowestSeen  []string          `json:"slowest_seen"`
	SlowestHeals []string          `json:"slowest_heals"`
	Approximated []string          `json:"approximated"`
	Timeline     []Period          `json:"timeline"`
	Usage        Usage             `json:"usage"`

	verdict *check.Verdict
	outside check.Outside
}

// Spread sums up some waits, in milliseconds.
type Spread struct {
	Count int     `json:"count"`
	Never int     `json:"never"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
}

// Period is ten seconds of the load.
type Period struct {
	From     float64 `json:"from_s"`
	Saves    float64 `json:"saves_per_s"` // timed or not
	Synced   Spread  `json:"synced_ms"`
	Readable Spread  `json:"readable_ms"`
}

// New sums up a verdict on the given records.
func New(v *check.Verdict, shards []*record.Shard, outside check.Outside) *Report {
	r := &Report{
		Workload: v.Plan.Name, Seed: v.Plan.Seed, Circles: len(v.Plan.Circles), Machines: len(shards), Checks: map[string]bool{},
		Synced: spread(v.Synced), Floor: spread(v.Floor), Readable: spread(v.Readable), Other: spread(v.Other),
		Accepted: spread(v.Accepted), Seen: spread(v.Seen), SeenInReach: spread(v.SeenInReach),
		Rewrapped: spread(v.Rewrapped), Healed: spread(v.Healed), Late: spread(v.Late),
		HubKilled: spread(failovers(v.Plan, shards, outside, plan.Kill)), HubFrozen: spread(failovers(v.Plan, shards, outside, plan.Pause)),
		Operations: v.Ops, Misses: v.Misses, Refusals: v.Refusals, Errors: len(v.Errors), Violations: len(v.Violations),
		SomeErrors: first(v.Errors), Causes: causes(v), Slowest: slowest(v.Plan, v.Synced, v.Slow), SlowestReads: slowest(v.Plan, v.Readable, nil),
		SlowestSeen: slowest(v.Plan, v.Seen, nil), SlowestHeals: slowest(v.Plan, v.Healed, nil),
		Approximated: approximations(v, shards[0].Run),
		Usage:        usage(shards, v.Plan.Duration.Time()), verdict: v, outside: outside,
	}
	if v.Plan.HasDays() {
		r.Days = days(v)
	}
	for _, c := range v.Plan.Circles {
		r.Devices += c.Devices
	}
	for _, name := range check.Names {
		r.Checks[name] = v.Holds(name)
		others := func(x check.Violation) bool { return x.Check != name }
		r.SomeFailures = append(r.SomeFailures, first(slices.DeleteFunc(slices.Clone(v.Violations), others))...)
	}
	end := v.Plan.Duration.Time()
	synced, readable, other := split(v.Synced, period, end), split(v.Readable, period, end), split(v.Other, period, end)
	for i := range synced {
		from := time.Duration(i) * period
		saves := float64(len(synced[i])+len(other[i])) / min(period, end-from).Seconds()
		r.Timeline = append(r.Timeline, Period{from.Seconds(), saves, spread(synced[i]), spread(readable[i])})
	}
	return r
}

// Passed reports whether every check holds.
func (r *Report) Passed() bool { return r.Violations == 0 }

func first[T any](list []T) []T { return append([]T{}, list[:min(len(list), examples)]...) }

func millis(d time.Duration) float64 {
	if d == check.Never {
		return Infinite
	}
	return float64(d.Microseconds()) / 1000
}

// spread uses nearest ranks, so every figure is a wait that happened.
func spread(waits []check.Wait) Spread {
	if len(waits) == 0 {
		return Spread{}
	}
	took := make([]time.Duration, len(waits))
	for i, w := range waits {
		took[i] = w.Took
	}
	slices.Sort(took)
	finite, _ := slices.BinarySearch(took, check.Never)
	rank := func(permille int) float64 { return millis(took[(len(took)*permille+999)/1000-1]) }
	return Spread{Count: len(took), Never: len(took) - finite, P50: rank(500), P90: rank(900), P99: rank(990), P999: rank(999), Max: rank(1000)}
}

// split sorts waits by when they began, into steps that cover the load.
func split(waits []check.Wait, step, end time.Duration) [][]check.Wait {
	steps := make([][]check.Wait, (end+step-1)/step)
	for _, w := range waits {
		if i := min(int(w.At/step), len(steps)-1); i >= 0 {
			steps[i] = append(steps[i], w)
		}
	}
	return steps
}

// slowest names the longest waits, to be looked up in the record.
func slowest(p *plan.Plan, waits []check.Wait, slow []check.SlowSave) []string {
	waits = slices.Clone(waits)
	slices.SortStableFunc(waits, func(a, b check.Wait) int { return cmp.Compare(b.Took, a.Took) })
	lines := []string{}
	for _, w := range first(waits) {
		c := p.Circles[w.Circle]
		line := fmt.Sprintf("%s ms from %.3f s: circle %d, %s", figure(millis(w.Took)), w.At.Seconds(), w.Circle, c.Name(w.Slot))
		if w.Op >= 0 {
			op := c.Ops()[w.Op-c.Files]
			line += fmt.Sprintf(", operation %d, %s of %d bytes", w.Op, op.Verb, op.Bytes)
		}
		if c.Scene != nil {
			line += " (" + c.Scene.Name + ")"
		}
		lines = append(lines, line+stagesOf(slow, w))
	}
	return lines
}

func approximations(v *check.Verdict, run *record.Run) []string {
	notes := []string{}
	if v.Plan.Link != (plan.Link{}) || v.Plan.HasDays() {
		notes = append(notes, "The link acts on UDP packets, on top of the real network, and its timers run up to 1 ms late. TCP meets its delay, rate and loss by way of a model of CUBIC.")
	}
	has := func(kinds ...plan.Action) bool {
		return slices.ContainsFunc(v.Plan.Circles, func(c *plan.Circle) bool {
			return slices.ContainsFunc(c.Faults, func(f plan.Fault) bool { return slices.Contains(kinds, f.Do) })
		})
	}
	if has(plan.Offline, plan.Partition) {
		notes = append(notes, "A partition drops packets. On TCP it holds bytes back, and retries them with TCP's back-off.")
	}
	if !run.Processes && has(plan.Kill, plan.Pause) {
		notes = append(notes, "Devices share processes, so a kill cuts off a device's disk and sockets, and a pause blocks them while its timers run on.")
	}
	if v.Plan.HasDays() {
		notes = append(notes, "A NAT passes all that two devices send each other, or none, and a device keeps its address when it moves.",
			"A device that sleeps through the whole load is shut down. Such devices start again in turn, once it is over.")
	}
	if run.Mount {
		notes = append(notes, "One process makes all the system calls, and the device is told to count each operation as a program of its own.")
	}
	if v.Stranded > 0 {
		notes = append(notes, fmt.Sprintf("%d devices played the thief although their evictor had been destroyed. They count as lost too.", v.Stranded))
	}
	for _, last := range v.Lost {
		notes = append(notes, fmt.Sprintf("A machine was destroyed at about %.0f s. Its devices count as lost, and files that they may have changed unrecorded are not judged.", last.Seconds()))
	}
	return notes
}
