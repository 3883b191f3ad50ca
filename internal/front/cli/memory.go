package cli

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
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
	for before := metric("/gc/heap/allocs:bytes"); ; {
		allowGrowth()
		select {
		case <-ctx.Done():
			return false
		case <-nextCollection():
		case <-tick.C:
			now := metric("/gc/heap/allocs:bytes")
			if now-before < quietBytes {
				return true
			}
			before = now
		}
	}
}

// allowGrowth sets how far the heap grows between collections. The usual doubling
// has a small heap collected dozens of times a second, and a large one too seldom.
func allowGrowth() {
	const room, smallest = 48 << 20, 4 << 20
	debug.SetGCPercent(int(max(40, 100*room/max(metric("/gc/heap/live:bytes"), smallest))))
}

// collectSeldom is for a command that makes much garbage with a small heap. It runs until ctx ends.
func collectSeldom(ctx context.Context) {
	for {
		allowGrowth()
		select {
		case <-ctx.Done():
			return
		case <-nextCollection():
		}
	}
}

func nextCollection() <-chan struct{} {
	collected := make(chan struct{})
	runtime.AddCleanup(new([32]byte), func(c chan struct{}) { close(c) }, collected)
	return collected
}

// awaitGrowth returns false at the timeout, and true after the next collection
// that the heap's growth calls for.
//
// Meanwhile it stops the one that the runtime forces every two minutes,
// which would be much of what an idle device costs. That needs the percentage
// off, so a memory limit stands in for it.
func awaitGrowth(ctx context.Context, timeout <-chan time.Time) bool {
	held := metric("/memory/classes/total:bytes") - metric("/memory/classes/heap/released:bytes")
	room := max(metric("/gc/heap/live:bytes"), 8<<20)
	limit := debug.SetMemoryLimit(-1)
	debug.SetMemoryLimit(min(limit, held+room))
	defer debug.SetMemoryLimit(limit)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	select {
	case <-ctx.Done():
	case <-nextCollection():
	case <-timeout:
		return false
	}
	return true
}

func metric(name string) int64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}
