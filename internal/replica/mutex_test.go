package replica

import (
	"runtime"
	"sync"
	"testing"

	"lockbox/internal/base/lane"
)

func TestSavesOvertakeBulkWorkAtTheLock(t *testing.T) {
	const saves, imports = 3, 5
	for range 200 {
		var m mutex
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
