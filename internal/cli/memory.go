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
		shortest  = 2 * time.Second
		longest   = 32 * time.Second // Waking is most of what an idle process costs.
		idleBytes = 256 << 10        // allocated in a period
		slack     = 2 << 20
	)
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	read := func() (allocated, held uint64) {
		metrics.Read(samples)
		return samples[0].Value.Uint64(), samples[1].Value.Uint64() - samples[2].Value.Uint64()
	}
	var before, trimmed uint64
	for period := shortest; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(period):
		}
		allocated, held := read()
		if period = min(2*period, longest); allocated-before >= idleBytes {
			period = shortest
		} else if held > trimmed+trimmed/8+slack {
			runtime.GC() // Pooled buffers last two collections.
			debug.FreeOSMemory()
			allocated, trimmed = read()
		}
		before = allocated
	}
}
