package mount

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"lockbox/internal/shell/logind"
)

const (
	// The machine may sleep once the mount has had no request for quietTime.
	quietTime = 200 * time.Millisecond
	// delayLimit is within the five seconds that logind allows.
	delayLimit = 4 * time.Second
	// After a waking, the parents that are busy are looked at this often, for this long.
	abovePoll, aboveLimit = 20 * time.Millisecond, 10 * time.Second
)

// A pauser stops the programs that use the mount while the machine falls asleep.
//
// To suspend, the kernel freezes every process. One that waits for the mount
// cannot be frozen until it has its answer, and this process, which would answer,
// has been frozen already. A stopped process freezes at once.
type pauser struct {
	on atomic.Bool

	mu      sync.Mutex
	stopped []uint32 // parents first
	// above are their parents. Some, such as script, stop when their child does.
	above  []uint32
	active int
	last   time.Time
}

// admit stops the process behind a request, which takes effect once its system
// call has been answered. The caller must call done after answering.
func (p *pauser) admit(thread uint32) (done func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.on.Load() && thread != 0 {
		p.stop(describeProcess(thread))
	}
	p.active++
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.active, p.last = p.active-1, time.Now()
	}
}

// stop begins with any shell that would take the process's stop for a Ctrl-Z.
func (p *pauser) stop(proc process) {
	if proc.id <= 1 || int(proc.id) == os.Getpid() || proc.stopped || slices.Contains(p.stopped, proc.id) {
		return
	}
	for child := proc; ; {
		parent := describeProcess(child.parent)
		if parent.id <= 1 || parent.session != proc.session || int(parent.id) == os.Getpid() {
			break
		}
		if parent.group != child.group {
			p.stop(parent)
			for tries := 0; tries < 1000 && slices.Contains(p.stopped, parent.id) && !describeProcess(parent.id).stopped; tries++ {
				time.Sleep(time.Millisecond)
			}
			break
		}
		child = parent
	}
	parent := describeProcess(proc.parent) // before it can follow suit
	if unix.Kill(int(proc.id), unix.SIGSTOP) == nil {
		p.stopped = append(p.stopped, proc.id)
		if parent.id > 1 && !parent.stopped {
			p.above = append(p.above, parent.id)
		}
	}
}

// pause returns once the mount is quiet, or at a deadline.
func (p *pauser) pause(deadline time.Time) {
	p.on.Store(true)
	for time.Now().Before(deadline) {
		time.Sleep(quietTime)
		p.mu.Lock()
		quiet := p.active == 0 && time.Since(p.last) >= quietTime
		p.mu.Unlock()
		if quiet {
			return
		}
	}
}

func (p *pauser) resume() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.on.Store(false)
	for _, id := range slices.Backward(p.stopped) {
		_ = unix.Kill(int(id), unix.SIGCONT) // fails if it has been killed
	}
	if p.stopped = nil; p.continueAbove() {
		go func() {
			for start, waiting := time.Now(), true; waiting; {
				time.Sleep(abovePoll)
				p.mu.Lock()
				if !p.on.Load() && time.Since(start) > aboveLimit {
					p.above = nil
				}
				waiting = !p.on.Load() && p.continueAbove() // The next waking takes over.
				p.mu.Unlock()
			}
		}()
	}
}

// continueAbove continues the parents that have stopped. It reports whether any is
// still running, and so may have yet to hear of its child's stop.
func (p *pauser) continueAbove() bool {
	p.above = slices.DeleteFunc(p.above, func(id uint32) bool {
		// One that is only asking after its children is shown as asleep, but waits on nothing.
		waitsOn, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", id))
		parent := describeProcess(id)
		if parent.stopped {
			_ = unix.Kill(int(id), unix.SIGCONT) // fails if it has been killed
		}
		return !parent.running && string(waitsOn) != "0"
	})
	return len(p.above) > 0
}

// followSleep readies the mount for each sleep, until ctx ends.
func (c *conn) followSleep(ctx context.Context, k *keeper) {
	defer c.pauser.resume()
	logind.Follow(ctx, "Pausing the programs that use the folder", func() {
		c.pauser.pause(time.Now().Add(delayLimit))
		k.keepAll(0) // The battery may not last.
	}, c.pauser.resume)
}
