package check

import (
	"slices"
	"time"

	"lockbox/test/judge"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
)

// timeHeals measures how long each two members took to agree after they met.
func (s *story) timeHeals() {
	for a := 0; len(s.Steps)+len(s.Faults) > 0 && a < s.Devices; a++ {
		for b := range a {
			s.timePair(a, b)
		}
	}
}

func sameLog(a, b *record.Log) bool { return a.Epoch == b.Epoch && a.Digest == b.Digest }

// timePair follows two devices through each stretch in which both are members
// that reach each other.
func (s *story) timePair(a, b int) {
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
		if i > 0 && !s.Reach(a, b, moments[i-1]) {
			s.timeHeal(a, b, s.woken(a, s.woken(b, from)), to)
		}
	}
}

func (s *story) timeHeal(a, b int, from, to time.Duration) {
	da, db := &s.devices[a], &s.devices[b]
	times := []time.Duration{from}
	for _, e := range slices.Concat(da.logs, db.logs) {
		if from < e.At && e.At < to {
			times = append(times, e.At)
		}
	}
	slices.Sort(times)
	if i := slices.IndexFunc(times, func(t time.Duration) bool { return sameLog(da.log(t), db.log(t)) }); i > 0 {
		s.Healed = append(s.Healed, Wait{At: from, Took: times[i] - from, Circle: s.Index, Slot: a, Op: -1})
	}
}

// woken puts a time off until a dormant device has had its turn to start.
func (s *story) woken(slot int, t time.Duration) time.Duration {
	if s.Dormant(slot) {
		return max(t, s.devices[slot].upAfter(s.End))
	}
	return t
}

func (s *story) timeEvictions() {
	for _, step := range s.Steps {
		if step.Do == plan.Evict && !step.Thief {
			s.timeEviction(step)
		}
	}
}

func (s *story) timeEviction(step plan.Step) {
	at, done := s.stepped[step]
	if !done || step.By == plan.Admin { // An owner's device may be asleep when it is due.
		at = step.At
	}
	if step.By == plan.Admin {
		w := Wait{At: at, Took: Never, Circle: s.Index, Slot: plan.Admin, Op: -1}
		if accepted, ok := s.accepted[step]; ok {
			w.Took = accepted - at
		}
		s.Accepted = append(s.Accepted, w)
	}
	seen := Wait{At: at, Circle: s.Index, Op: -1}
	rewrapped, inReach := seen, seen
	for slot := range s.Devices {
		if !s.Certain(slot, at) {
			continue
		}
		from := s.woken(slot, s.Meet(slot, step.By, at))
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
		if e.Log == nil || e.At < step.At-judge.Slack {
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
