package player

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/metrics"
	"runtime/pprof"
	"time"

	"lockbox/internal/lab/plan"
	"lockbox/internal/lab/record"
)

// usagePeriod is how often a process records what it uses.
const usagePeriod = 2 * time.Second

func (p *player) usage(name string, devices int) *record.Usage {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	memory := samples[0].Value.Uint64() - samples[1].Value.Uint64()
	return &record.Usage{Process: name, Devices: devices, Memory: int64(memory), CPU: cpuTime()}
}

func (p *player) recordUsage(ctx context.Context, name string, devices func() int) {
	for p.clock.Until(ctx, 0) {
		p.emit(record.Event{Kind: record.Ticked, Usage: p.usage(name, devices())})
		plan.Sleep(ctx, usagePeriod)
	}
}

// profile writes the process's profiles when the load ends.
func (p *player) profile(ctx context.Context) error {
	var cpu, heap bytes.Buffer
	if !p.clock.Until(ctx, 0) {
		return nil
	}
	if err := pprof.StartCPUProfile(&cpu); err != nil {
		return err
	}
	p.clock.Until(ctx, p.Workload.Duration.Time()-time.Second)
	pprof.StopCPUProfile()
	name := filepath.Join(string(p.Dir), fmt.Sprint("process-", p.Seat.Process))
	err := pprof.WriteHeapProfile(&heap)
	return errors.Join(err, os.WriteFile(name+".cpu.prof", cpu.Bytes(), 0o600), os.WriteFile(name+".heap.prof", heap.Bytes(), 0o600))
}
