package sim

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// hangTime is how long a schedule may take before it counts as a deadlock. The
// slowest take well under a second.
const hangTime = 5 * time.Minute

// A Sweep runs a range of seeds side by side.
type Sweep struct {
	First, Seeds uint64
	Workers      int
	// Scene, unless empty, is played in place of random scripts. Without one, every tenth
	// seed also plays each scene of aimedAtDeposits, and every twentieth one of tightScenes.
	Scene string
	// EveryWrite runs each seed again for each of its disk changes, cutting the
	// power at that change.
	EveryWrite bool
	// MaxFailures, unless zero, ends the sweep early.
	MaxFailures int
	// Only, unless empty, has failures of other checks ignored.
	Only Check
	// Each, unless nil, is called as each schedule ends, for one at a time.
	Each func(Schedule, Result)
}

// A Report sums up a Sweep.
type Report struct {
	Schedules int            `json:"schedules"`
	Failures  []*Failure     `json:"failures"` // by seed
	Counts    map[string]int `json:"counts"`
}

// Run returns what has been done so far if ctx ends.
func (s Sweep) Run(ctx context.Context) Report {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	report := Report{Failures: []*Failure{}, Counts: map[string]int{}}
	var mu sync.Mutex
	run := func(schedule Schedule) Result {
		r := runGuarded(schedule)
		mu.Lock()
		defer mu.Unlock()
		report.Schedules++
		if s.Each != nil {
			s.Each(schedule, r)
		}
		for what, n := range r.Counts {
			report.Counts[what] += n
		}
		if r.Failure != nil && (s.Only == "" || s.Only == r.Failure.Check) {
			if report.Failures = append(report.Failures, r.Failure); len(report.Failures) == s.MaxFailures {
				stop()
			}
		}
		return r
	}
	var taken atomic.Uint64
	var workers sync.WaitGroup
	for range max(1, s.Workers) {
		workers.Go(func() {
			for n := taken.Add(1); n <= s.Seeds && ctx.Err() == nil; n = taken.Add(1) {
				seed := s.First + n - 1
				for _, scene := range s.scenesOf(n) {
					plain := run(Schedule{Seed: seed, Scene: scene})
					for at := 1; s.EveryWrite && plain.Failure == nil && at <= plain.DiskChanges && ctx.Err() == nil; at++ {
						run(Schedule{Seed: seed, Scene: scene, CrashAt: at})
					}
				}
			}
		})
	}
	workers.Wait()
	slices.SortFunc(report.Failures, func(a, b *Failure) int {
		return cmp.Or(cmp.Compare(a.Seed, b.Seed), cmp.Compare(a.Scene, b.Scene), a.CrashAt-b.CrashAt)
	})
	return report
}

// scenesOf returns what the nth seed plays, counting from 1. The scenes are beside its random script, so that
// adding one shifts no seed.
func (s Sweep) scenesOf(n uint64) []string {
	switch {
	case s.Scene == AllTight:
		return []string{tightScenes[(s.First+n-1)%uint64(len(tightScenes))]}
	case s.Scene == "" && n%10 == 0:
		return append([]string{""}, aimedAtDeposits...)
	case s.Scene == "" && n%20 == 5:
		return []string{"", tightScenes[n/20%uint64(len(tightScenes))]}
	}
	return []string{s.Scene}
}

// runGuarded abandons the goroutine of a schedule that is stuck in the replica.
func runGuarded(s Schedule) Result {
	done := make(chan Result, 1)
	go func() { done <- Run(s, nil) }()
	select {
	case r := <-done:
		return r
	case <-time.After(hangTime):
		return Result{Failure: &Failure{s, Running, "a call into the replica never returned"}}
	}
}
