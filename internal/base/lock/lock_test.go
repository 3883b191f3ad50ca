package lock

import (
	"runtime"
	"slices"
	"sync"
	"testing"

	"lockbox/internal/base/lane"
)

func TestSavesOvertakeBulkWorkAtTheLock(t *testing.T) {
	const saves, imports = 3, 5
	for range 200 {
		var m Mutex
		var order []lane.Lane
		var wg sync.WaitGroup
		take := func(l lane.Lane) {
			m.LockFor(l)
			order = append(order, l)
			m.Unlock()
		}
		m.LockFor(lane.Bulk)
		for range imports {
			wg.Go(func() { take(lane.Bulk) })
		}
		for range saves {
			wg.Go(func() { take(lane.Urgent) })
		}
		for m.waiting.Load() < saves {
			runtime.Gosched()
		}
		m.Yield()
		order = append(order, lane.Bulk)
		m.Unlock()
		wg.Wait()
		for i, l := range order {
			if (l == lane.Urgent) != (i < saves) {
				t.Fatalf("the lock went to %v", order)
			}
		}
	}
}

func TestPaceCutsWorkIntoSteps(t *testing.T) {
	var m Mutex
	var work int
	var long []int
	m.Lock()
	m.Measure(func() int { return work }, 10, func(n int) { long = append(long, n) })
	for range 7 {
		work += 4
		m.Pace()
	}
	Without(&m, func() int { work += 100; return 0 }) // This is in no hold.
	m.Unlock()
	if !slices.Equal(long, []int{12, 12}) {
		t.Errorf("the long holds did %v", long)
	}
}
