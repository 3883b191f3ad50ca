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

	"lockbox/internal/base/pace"
	"lockbox/test/lab/record"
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
		pace.Sleep(ctx, usagePeriod)
	}
}

// profile writes a heap profile at the end of the load, and four CPU profiles: of setup,
// of the load, of the devices' return, and of the rest, in which the lab lists every folder.
func (p *player) profile(ctx context.Context) error {
	name := filepath.Join(string(p.Dir), fmt.Sprint("process-", p.Seat.Process))
	if p.clock.Now() < 0 { // A hub that was killed starts again in the load.
		if err := profileCPU(name+".setup.prof", func() { p.clock.Until(ctx, 0) }); err != nil || ctx.Err() != nil {
			return err
		}
	}
	load := profileCPU(name+".load.prof", func() { p.clock.Until(ctx, p.Workload.Duration.Time()-time.Second) })
	var heap bytes.Buffer
	err := errors.Join(load, pprof.WriteHeapProfile(&heap), os.WriteFile(name+".heap.prof", heap.Bytes(), 0o600))
	back := profileCPU(name+".return.prof", func() { p.clock.Until(ctx, p.Workload.Duration.Time()*11/10) })
	return errors.Join(err, back, profileCPU(name+".settle.prof", func() {
		select {
		case <-p.finish:
		case <-ctx.Done():
		}
	}))
}

func profileCPU(path string, during func()) error {
	var profile bytes.Buffer
	if err := pprof.StartCPUProfile(&profile); err != nil {
		return err
	}
	during()
	pprof.StopCPUProfile()
	return os.WriteFile(path, profile.Bytes(), 0o600)
}
