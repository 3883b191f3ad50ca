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
// live heap for good, because an idle process starts no collections.
func trimWhenIdle(ctx context.Context) {
	const (
		period    = 2 * time.Second
		idleBytes = 256 << 10 // allocated in a period
		slack     = 2 << 20
	)
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	read := func() (allocated, held uint64) {
		metrics.Read(samples)
		return samples[0].Value.Uint64(), samples[1].Value.Uint64() - samples[2].Value.Uint64()
	}
	tick := time.NewTicker(period)
	defer tick.Stop()
	var before, trimmed uint64
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		allocated, held := read()
		if allocated-before < idleBytes && held > trimmed+trimmed/8+slack {
			runtime.GC() // Pooled buffers last two collections.
			debug.FreeOSMemory()
			allocated, trimmed = read()
		}
		before = allocated
	}
}
