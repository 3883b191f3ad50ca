package check

import (
	"maps"
	"slices"
	"time"

	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
)

// The promised limits.
const (
	agreeWithin  = 60 * time.Second
	rewrapWithin = 600 * time.Second
)

// checkAgreed: members in touch for long enough have one log, and at the end
// all do, with the plan's members in it.
func (s *story) checkAgreed() {
	for a := 0; len(s.Steps)+len(s.Faults) > 0 && a < s.Devices; a++ {
		for b := range a {
			s.checkPair(a, b)
		}
	}
	if len(s.members) == 0 {
		return
	}
	first := s.members[0]
	log := s.devices[first].log(Never)
	for _, slot := range s.members[1:] {
		if !sameLog(log, s.devices[slot].log(Never)) {
			s.fail(Agreed, "%s and %s end with different logs", s.Name(first), s.Name(slot))
		}
	}
	listed := slices.DeleteFunc(slots(log.Members), s.mayLinger)
	if want := slices.Sorted(slices.Values(s.members)); !slices.Equal(listed, want) {
		s.fail(Agreed, "%s ends with the members %v, and the plan with %v", s.Name(first), listed, want)
	}
}

// mayLinger reports whether a device is out of the run only because a machine
// was destroyed. Nobody removes it for that, so it may well be listed.
func (s *story) mayLinger(slot int) bool {
	if slot < 0 || slot >= s.Devices || !s.devices[slot].gone && !s.devices[slot].stranded {
		return false
	}
	evicted := false
	for _, step := range s.Steps {
		if step.On == slot && !step.Thief && (step.Do == plan.Evict || step.Do == plan.Rejoin) {
			evicted = step.Do == plan.Evict
		}
	}
	return !evicted
}

func sameLog(a, b *record.Log) bool { return a.Epoch == b.Epoch && a.Digest == b.Digest }

// checkPair follows two devices through each stretch in which both are members
// that reach each other.
func (s *story) checkPair(a, b int) {
	together := func(t time.Duration) bool {
		return s.Certain(a, t) && s.Certain(b, t) && s.Reach(a, b, t)
	}
	moments := s.Moments(0, s.End)
	for i, from := range moments {
		if !together(from) || i > 0 && together(moments[i-1]) {
			continue
		}
		to := Never
		if j := slices.IndexFunc(moments[i:], func(t time.Duration) bool { return !together(t) }); j >= 0 {
			to = moments[i+j]
		}
		s.checkStretch(a, b, from, to, i > 0 && !s.Reach(a, b, moments[i-1]))
	}
}

func (s *story) checkStretch(a, b int, from, to time.Duration, healed bool) {
	da, db := &s.devices[a], &s.devices[b]
	agree := func(t time.Duration) bool { return sameLog(da.log(t), db.log(t)) }
	// Logs change only at events, so those and the deadlines are all the times to try.
	times := []time.Duration{from, from + agreeWithin}
	for _, e := range slices.Concat(da.logs, db.logs) {
		times = append(times, e.At)
	}
	for _, t := range s.stepTimes() {
		times = append(times, t+agreeWithin)
	}
	times = slices.DeleteFunc(times, func(t time.Duration) bool { return t < from || t >= to })
	slices.Sort(times)
	if i := slices.IndexFunc(times, agree); healed && i > 0 {
		s.Healed = append(s.Healed, Wait{At: from, Took: times[i] - from, Circle: s.Index, Slot: a, Op: -1})
	}
	for _, t := range times {
		recent := func(step time.Duration) bool { return step-clockSlack <= t && t < step+agreeWithin }
		if t >= from+agreeWithin && !agree(t) && !slices.ContainsFunc(s.stepTimes(), recent) {
			s.fail(Agreed, "%s and %s had reached each other since %v, but had different logs at %v", s.Name(a), s.Name(b), from, t)
			return
		}
	}
}

// stepTimes returns when each step was due and when it was carried out. A step
// made out of reach is news when the two sides meet, so those times count too.
func (s *story) stepTimes() []time.Duration {
	var times []time.Duration
	for _, step := range s.Steps {
		at := max(step.At, s.stepped[step])
		times = append(times, step.At, at)
		for slot := range s.Devices {
			times = append(times, s.Meet(slot, step.By, at))
		}
	}
	return times
}

// checkRewrapped times each eviction, and checks the stores at the end.
func (s *story) checkRewrapped() {
	for _, step := range s.Steps {
		if step.Do == plan.Evict && !step.Thief {
			s.timeEviction(step)
		}
	}
	for _, slot := range s.members {
		d := &s.devices[slot]
		s.checkClaims(slot)
		if d.final == nil {
			continue // checkSame reports it
		}
		members := slices.Sorted(maps.Keys(d.log(Never).Members))
		for _, recipients := range d.final.Wraps {
			if !slices.Equal(slices.Sorted(slices.Values(recipients)), members) {
				s.fail(Rewrapped, "%s ends with an envelope for %v, but the members are %v", s.Name(slot), recipients, members)
			}
		}
		if d.final.Envelopes < len(d.final.Files) {
			s.fail(Rewrapped, "%s ends with %d files but %d envelopes", s.Name(slot), len(d.final.Files), d.final.Envelopes)
		}
	}
}

// checkClaims: a member that says it has rewrapped has no wrap for an evicted key.
func (s *story) checkClaims(slot int) {
	for _, e := range s.devices[slot].events {
		if e.Kind != record.Rewrapped || !s.Certain(slot, e.At) {
			continue
		}
		for _, key := range e.Recipients {
			if evicted, stale := e.Log.Evicted[key]; stale {
				s.fail(Rewrapped, "%s said at %v that it had rewrapped, with a wrap for %s on its disk", s.Name(slot), e.At, s.Name(evicted))
			}
		}
	}
}

func (s *story) timeEviction(step plan.Step) {
	at, done := s.stepped[step]
	if !done {
		at = step.At
	}
	seen := Wait{At: at, Circle: s.Index, Op: -1}
	rewrapped, inReach := seen, seen
	for slot := range s.Devices {
		if !s.Certain(slot, at) {
			continue
		}
		from := s.Meet(slot, step.By, at)
		sawAt, cleanAt := s.devices[slot].progress(step)
		took := s.waitOf(slot, step, from, sawAt)
		if took > seen.Took {
			seen.Took, seen.Slot = took, slot
		}
		if from == at {
			inReach.Took = max(inReach.Took, took)
		}
		rewrapped.Took = max(rewrapped.Took, s.waitOf(slot, step, from, cleanAt))
	}
	s.Seen, s.Rewrapped = append(s.Seen, seen), append(s.Rewrapped, rewrapped)
	s.SeenInReach = append(s.SeenInReach, inReach)
	if rewrapped.Took > rewrapWithin {
		s.fail(Rewrapped, "some member had not rewrapped within %v of the eviction of %s at %v", rewrapWithin, s.Name(step.On), at)
	}
}

// waitOf is one member's part of an eviction's wait. It owes nothing if it was
// itself removed first, or if the evicted device came back first.
func (s *story) waitOf(slot int, step plan.Step, from, until time.Duration) time.Duration {
	if until != Never {
		return max(0, until-from)
	}
	if !slices.Contains(s.members, slot) || s.rejoinAfter(step) != Never {
		return 0
	}
	return Never
}

// progress returns when the device first saw an eviction, and when it then
// first had no wrap for the evicted key on its disk.
func (d *device) progress(step plan.Step) (seen, clean time.Duration) {
	seen = Never
	for _, e := range d.events {
		if e.Log == nil || e.At < step.At-clockSlack {
			continue
		}
		evicted := slices.Contains(slots(e.Log.Evicted), step.On) && !slices.Contains(slots(e.Log.Members), step.On)
		if !evicted {
			continue
		}
		seen = min(seen, e.At)
		stale := func(key record.Hash) bool {
			slot, banned := e.Log.Evicted[key]
			return banned && slot == step.On
		}
		if e.Kind == record.Rewrapped && !slices.ContainsFunc(e.Recipients, stale) {
			return seen, e.At
		}
	}
	return seen, Never
}

// rejoinAfter returns when an evicted device is next due to rejoin.
func (s *story) rejoinAfter(eviction plan.Step) time.Duration {
	for _, step := range s.Steps {
		if step.Do == plan.Rejoin && step.On == eviction.On && step.At >= eviction.At && !step.Thief {
			return step.At
		}
	}
	return Never
}
