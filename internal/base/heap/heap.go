// Package heap sets how often a process collects its garbage.
package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// A Growth says how far the heap grows between collections. The usual doubling
// has a small heap collected dozens of times a second, and a large one too seldom.
type Growth struct {
	Room        int64 // in bytes, as far as the percentages allow
	Least, Most int64 // in percent of what is live
}

// Percent returns the collector's setting for a heap of which so many bytes are live.
func (g Growth) Percent(live int64) int {
	return int(min(max(g.Least, 100*g.Room/max(live, 1)), g.Most))
}

// Allow sets it for the heap as it is now.
func (g Growth) Allow() { debug.SetGCPercent(g.Percent(Metric("/gc/heap/live:bytes"))) }

// Keep sets it again after each collection, until ctx ends.
func (g Growth) Keep(ctx context.Context) {
	for {
		g.Allow()
		select {
		case <-ctx.Done():
			return
		case <-NextCollection():
		}
	}
}

// NextCollection returns a channel that closes after it.
func NextCollection() <-chan struct{} {
	collected := make(chan struct{})
	runtime.AddCleanup(new([32]byte), func(c chan struct{}) { close(c) }, collected)
	return collected
}

// Metric reads one of the runtime's counts.
func Metric(name string) int64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}
