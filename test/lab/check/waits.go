package check

import (
	"fmt"
	"slices"
	"time"

	"lockbox/test/judge"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
)

// A save is timed if it leaves a file of at most timedSize, and its device
// reaches one other member for timedSpan.
const (
	timedSize = 1 << 20
	timedSpan = 10 * time.Second
)

// timeSaves counts the operations, and measures the waits of the saves.
func (s *story) timeSaves() {
	for _, o := range s.ops {
		if d := s.devices[o.Slot]; d.gone && o.done == nil {
			continue
		}
		s.count(o)
		if o.Verb == plan.Read || o.done != nil && o.done.Miss {
			continue
		}
		wait := func(until time.Duration) Wait {
			w := Wait{At: o.Due, Took: Never, Circle: s.Index, Slot: o.Slot, Op: o.N}
			if until != Never {
				w.Took = until - o.Due
			}
			return w
		}
		synced := Never
		if o.synced != nil {
			synced = o.synced.At
		} else if s.killedSince(o.Slot, o.Due) { // Nobody watches it after the kill.
			synced = s.shownElsewhere(o)
		}
		var fsync time.Duration
		if shard := s.devices[o.Slot].shard; shard != nil {
			fsync = shard.Fsync
		}
		timed := o.Load && (o.began == nil || o.began.Size <= timedSize)
		if timed && s.world != nil && s.keepsHub(o) {
			s.Deposited = append(s.Deposited, wait(o.depositedAt()))
			s.DepositFloor = append(s.DepositFloor, wait(o.Due+s.HubLink(o.Slot, o.Due).Floor(o.Bytes)+fsync))
		}
		peers := s.steadyPeers(o)
		if !timed || len(peers) == 0 {
			s.Other = append(s.Other, wait(synced))
			continue
		}
		readable, floor := o.Due, Never
		for _, slot := range peers {
			readable = max(readable, s.devices[slot].shows(o))
			floor = min(floor, s.Link(o.Slot, slot, o.Due).Floor(o.Bytes)+fsync)
		}
		s.Synced = append(s.Synced, wait(synced))
		s.Floor = append(s.Floor, wait(o.Due+floor))
		s.Readable = append(s.Readable, wait(readable))
		if o.saved() && o.synced != nil && synced-o.Due > 2*floor {
			s.Slow = append(s.Slow, SlowSave{wait(synced), s.stages(o)})
		}
	}
}

// shownElsewhere returns when a save had both outlasted its device's run, and shown on another.
func (s *story) shownElsewhere(o *operation) time.Duration {
	first := Never
	for slot := range s.devices {
		if at, shown := s.devices[slot].shownAt(o); shown && slot != o.Slot {
			first = min(first, at)
		}
	}
	return max(first, s.devices[o.Slot].endOfLife(o.Due))
}

func (s *story) count(o *operation) {
	s.Verdict.Ops++
	if o.done != nil && o.done.Miss {
		s.Misses++
	}
	if o.done != nil && s.Role(o.Slot, o.Due) == plan.Member && s.Running(o.Slot, o.Due) {
		s.Late = append(s.Late, Wait{At: o.Due, Took: o.done.Late, Circle: s.Index, Slot: o.Slot, Op: o.N})
	}
	// A thief's failures, and those that a kill or a removal explains, are expected.
	if !s.Certain(o.Slot, o.Due) || !s.Certain(o.Slot, o.Due+time.Second) {
		return
	}
	if o.done != nil && o.done.Err != "" {
		s.Errors = append(s.Errors, fmt.Sprintf("circle %d: %s failed: %s", s.Index, s.describe(o), o.done.Err))
	} else if o.done == nil && !s.killedSince(o.Slot, o.Due) {
		s.Errors = append(s.Errors, fmt.Sprintf("circle %d: %s never finished", s.Index, s.describe(o)))
	}
}

// steadyPeers returns the members that a save's device, itself a member,
// reaches for all of timedSpan by the plan.
func (s *story) steadyPeers(o *operation) []int {
	moments := s.Moments(o.Due, o.Due+timedSpan)
	var peers []int
	for slot := range s.Devices {
		apart := func(t time.Duration) bool {
			return !s.Certain(o.Slot, t) || !s.Certain(slot, t) || !s.Reach(o.Slot, slot, t)
		}
		if slot != o.Slot && !slices.ContainsFunc(moments, apart) {
			peers = append(peers, slot)
		}
	}
	return peers
}

// keepsHub reports whether a save's device, which is one of several members, reaches a hub
// for all of timedSpan by the plan.
func (s *story) keepsHub(o *operation) bool {
	return !slices.ContainsFunc(s.Moments(o.Due, o.Due+timedSpan), func(t time.Duration) bool {
		company := false
		for slot := range s.Devices {
			company = company || slot != o.Slot && s.Certain(slot, t)
		}
		return !company || !s.Certain(o.Slot, t) || !s.Running(o.Slot, t) || !s.HasHub(o.Slot, t)
	})
}

// depositedAt returns when a save was first called deposited or synced.
func (o *operation) depositedAt() time.Duration {
	at := Never
	for _, e := range []*record.Event{o.deposited, o.synced} {
		if e != nil {
			at = min(at, e.At)
		}
	}
	return at
}

// shows returns when the device first showed a save or one that replaced it.
func (d *device) shows(save *operation) time.Duration { return save.first(d.shownAt) }

// first returns the earliest time that when gives for a save or for one that replaced it.
func (o *operation) first(when func(*operation) (time.Duration, bool)) time.Duration {
	first := Never
	visited := map[*operation]bool{}
	for queue := []*operation{o}; len(queue) > 0; queue = queue[1:] {
		// What began after the best time so far cannot improve on it.
		o := queue[0]
		if visited[o] || !o.saved() || o.began.At-judge.Slack > first {
			continue
		}
		visited[o] = true
		if at, ok := when(o); ok {
			first = min(first, at)
		}
		queue = append(queue, o.next...)
	}
	return first
}
