package cli

import (
	"context"
	"runtime"
	"runtime/debug"
	"time"

	"lockbox/internal/base/heap"
)

// trimWhenIdle gives memory back to the system after each burst of work, until
// ctx ends. The runtime alone keeps the burst's peak for minutes, and twice the
// live heap for good.
func trimWhenIdle(ctx context.Context) {
	// Caches are given up some seconds after their last use, and call for a second trim.
	const cachesGone = 20 * time.Second
	for awaitQuiet(ctx) {
		trim()
		if !awaitGrowth(ctx, time.After(cachesGone)) {
			trim()
			awaitGrowth(ctx, nil)
		}
	}
}

func trim() {
	runtime.GC() // Pooled buffers last two collections.
	debug.FreeOSMemory()
}

// awaitQuiet returns true once the process has all but stopped allocating.
func awaitQuiet(ctx context.Context) bool {
	const period, quietBytes = 2 * time.Second, 256 << 10
	tick := time.NewTicker(period)
	defer tick.Stop()
	for before := heap.Metric("/gc/heap/allocs:bytes"); ; {
		smallHeap.Allow()
		select {
		case <-ctx.Done():
			return false
		case <-heap.NextCollection():
		case <-tick.C:
			now := heap.Metric("/gc/heap/allocs:bytes")
			if now-before < quietBytes {
				return true
			}
			before = now
		}
	}
}

// smallHeap is for a device, and for a command that makes much garbage with a small heap.
var smallHeap = heap.Growth{Room: 48 << 20, Least: 40, Most: 1200}

// awaitGrowth returns false at the timeout, and true after the next collection
// that the heap's growth calls for.
//
// Meanwhile it stops the one that the runtime forces every two minutes,
// which would be much of what an idle device costs. That needs the percentage
// off, so a memory limit stands in for it.
func awaitGrowth(ctx context.Context, timeout <-chan time.Time) bool {
	held := heap.Metric("/memory/classes/total:bytes") - heap.Metric("/memory/classes/heap/released:bytes")
	room := max(heap.Metric("/gc/heap/live:bytes"), 8<<20)
	limit := debug.SetMemoryLimit(-1)
	debug.SetMemoryLimit(min(limit, held+room))
	defer debug.SetMemoryLimit(limit)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	select {
	case <-ctx.Done():
	case <-heap.NextCollection():
	case <-timeout:
		return false
	}
	return true
}
