// Package check goes through the events of a run. It puts each circle's together
// into a record for package judge, which has all the rules, and measures the waits.
package check

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockbox/test/judge"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
)

// Names lists the checks in order.
var Names = judge.Checks

// Never is the wait for something that failed or did not happen.
const Never = plan.Never

// Violation is one reason why a check fails.
type Violation struct {
	Check  string `json:"check"`
	Circle int    `json:"circle"`
	Scene  string `json:"scene,omitempty"`
	Detail string `json:"detail"`
}

// Wait is how long something that began at one time took.
type Wait struct {
	At, Took     time.Duration
	Circle, Slot int
	Op           int // or -1
}

// Verdict is all that a record shows.
type Verdict struct {
	Plan       *plan.Plan
	Violations []Violation
	// Synced, Floor and Readable are of the timed saves; Other is of the rest.
	Synced, Floor, Readable, Other []Wait
	Seen, Rewrapped                []Wait
	// Accepted is from when an admin's eviction was due until two hubs were known to have it.
	Accepted []Wait
	// Slow has the timed saves that took more than twice their floors.
	Slow []SlowSave
	// SeenInReach leaves out the members that were away at the time.
	SeenInReach []Wait
	// Healed is from when two members with different logs reach each other
	// until their logs are the same.
	Healed []Wait
	// Late is from when an operation was due until the generator began it.
	Late []Wait
	// Deposited and DepositFloor are of the saves whose device keeps a hub. There is from a
	// move until a save can be read, for those that could be there with a depot, unasked.
	Deposited, DepositFloor, There []Wait
	// Absences has each save that was not there.
	Absences []Absence
	// The shares are counted only in a workload with days.
	ThereShare, SyncedShare, TookWork Share
	Ops, Misses                       int
	// Refusals counts the pushes that were turned down for their epoch.
	Refusals int
	// TurnedAway counts the calls of evicted devices that depots refused, and SlipsLeft the
	// pairs of such a device and a hub that ended with a slip for it.
	TurnedAway, SlipsLeft int
	// Errors are failed operations of members, and hubs that stopped outside the plan.
	Errors []string
	// Lost has the time at which each destroyed machine was last heard from.
	Lost []time.Duration
	// Stranded counts the devices that a destroyed one was still to evict.
	Stranded int
}

// Outside is what was done to a run from outside its workload.
type Outside struct {
	// Destroyed is how many machines may be gone, with the end of their records.
	Destroyed int
	// Cut lists shards that could not reach the others between From and To.
	Cut      []int
	From, To time.Duration
}

// Judge checks the merged records of a run.
func Judge(shards []*record.Shard, outside Outside) (*Verdict, error) {
	v := &Verdict{Plan: plan.New(shards[0].Workload)}
	if w := v.Plan.World; w != nil && len(w.Hubs) != shards[0].Hubs {
		return nil, fmt.Errorf("the record has %d hubs, and its regions %d", shards[0].Hubs, len(w.Hubs))
	}
	stories := make([]*story, len(v.Plan.Circles))
	for i, c := range v.Plan.Circles {
		stories[i] = newStory(c, v.Plan.Link)
	}
	for _, shard := range shards {
		if !shard.Whole {
			if v.Lost = append(v.Lost, shard.Last); len(v.Lost) > outside.Destroyed {
				return nil, fmt.Errorf("the record of shard %d stops at %v; if its machine was destroyed on purpose, say so with --destroyed", shard.Shard, shard.Last)
			}
		}
		if err := v.deal(shard, stories); err != nil {
			return nil, err
		}
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	hubs, disks := traceHubs(v, shards[0].Run, outside), searchHubs(shards)
	for _, s := range stories {
		s.hubs, s.disks, s.world = hubs, disks, v.Plan.World
		group.Go(func() error { return s.judge(outside) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, s := range stories {
		v.add(&s.Verdict)
	}
	return v, nil
}

// deal hands each event to its device.
func (v *Verdict) deal(shard *record.Shard, stories []*story) error {
	for _, e := range shard.Events {
		if e.Kind == record.Ticked || e.Kind == record.Serving || e.Kind == record.Searched || e.Kind == record.Closed {
			if e.Err != "" {
				v.Errors = append(v.Errors, fmt.Sprintf("shard %d at %v: %s", shard.Shard, e.At, e.Err))
			}
			continue
		}
		if e.Circle < 0 || e.Circle >= len(stories) || e.Slot < plan.Admin || e.Slot >= stories[e.Circle].Devices {
			return fmt.Errorf("shard %d recorded slot %d of circle %d, which the plan lacks", shard.Shard, e.Slot, e.Circle)
		}
		s := stories[e.Circle]
		s.events = append(s.events, e)
		if e.Slot != plan.Admin {
			s.devices[e.Slot].shard = shard
		}
	}
	return nil
}

func (v *Verdict) add(part *Verdict) {
	v.Violations = append(v.Violations, part.Violations...)
	v.Synced = append(v.Synced, part.Synced...)
	v.Slow = append(v.Slow, part.Slow...)
	v.Floor = append(v.Floor, part.Floor...)
	v.Readable = append(v.Readable, part.Readable...)
	v.Other = append(v.Other, part.Other...)
	v.SeenInReach = append(v.SeenInReach, part.SeenInReach...)
	v.Accepted = append(v.Accepted, part.Accepted...)
	v.Seen = append(v.Seen, part.Seen...)
	v.Rewrapped = append(v.Rewrapped, part.Rewrapped...)
	v.Healed = append(v.Healed, part.Healed...)
	v.Late = append(v.Late, part.Late...)
	v.Errors = append(v.Errors, part.Errors...)
	v.Deposited = append(v.Deposited, part.Deposited...)
	v.DepositFloor = append(v.DepositFloor, part.DepositFloor...)
	v.There = append(v.There, part.There...)
	v.Absences = append(v.Absences, part.Absences...)
	v.ThereShare.add(part.ThereShare)
	v.SyncedShare.add(part.SyncedShare)
	v.TookWork.add(part.TookWork)
	v.Ops += part.Ops
	v.Refusals += part.Refusals
	v.TurnedAway += part.TurnedAway
	v.SlipsLeft += part.SlipsLeft
	v.Misses += part.Misses
	v.Stranded += part.Stranded
}

// Holds reports whether one check passed.
func (v *Verdict) Holds(check string) bool {
	return !slices.ContainsFunc(v.Violations, func(x Violation) bool { return x.Check == check })
}
