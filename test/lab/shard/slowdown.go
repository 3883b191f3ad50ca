package shard

import (
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/test/lab/plan"
)

// slice is how long a process that is slowed down runs at a time.
const slice = 10 * time.Millisecond

// slowDown applies the workload's slowdowns at their times.
func (p *process) slowDown(ctx context.Context) {
	for _, s := range p.s.Workload.Slowdowns {
		if !p.suffers(s) || !p.s.clock.Until(ctx, s.At.Time()) {
			continue
		}
		for p.s.clock.Now() < (s.At+s.For).Time() && pace.Sleep(ctx, slice) {
			p.brake.hold(ctx, time.Duration(float64(slice)*(1/s.Speed-1)))
		}
	}
}

func (p *process) suffers(s plan.Slowdown) bool {
	if first := p.parties[0]; !first.IsDevice() {
		return plan.Among(int(first.Slot), s.Hubs, p.s.Hubs)
	}
	all := p.s.withDevices()
	return plan.Among(slices.Index(all, p), s.Devices, len(all))
}

// A brake stops a process, for a pause or for a slowdown, so that neither ends the other. It is safe for concurrent use.
type brake struct {
	mu      sync.Mutex
	process *os.Process
	paused  bool
}

// fit is called with each process that is started.
func (b *brake) fit(process *os.Process) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.process, b.paused = process, false
}

func (b *brake) pause(paused bool) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.paused = paused
	if paused {
		return b.process.Signal(stopSignal)
	}
	return b.process.Signal(continueSignal)
}

// hold stops the process for a moment, unless it is paused or has been killed.
func (b *brake) hold(ctx context.Context, moment time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.paused && b.process.Signal(stopSignal) == nil {
		pace.Sleep(ctx, moment)
		_ = b.process.Signal(continueSignal) // It may have been killed meanwhile.
	}
}
