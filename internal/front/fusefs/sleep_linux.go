package fusefs

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"lockbox/internal/base/pace"
	"lockbox/internal/base/proc"
	"lockbox/internal/shell/logind"
)

const (
	// The machine may sleep once the mount has had no request for quietTime.
	quietTime = 200 * time.Millisecond
	// A request that still waits for another device waitLimit after the warning is interrupted. That may take
	// two rounds of interruptGrace, since the kernel asks again for what it failed to read ahead.
	waitLimit = 1500 * time.Millisecond
	// After a waking, the parents are looked at every abovePoll: for aboveLimit, and then while they are busy, up to busyLimit.
	abovePoll, aboveLimit, busyLimit = 20 * time.Millisecond, 10 * time.Second, 2 * time.Minute
)

// A pauser stops the programs that use the mount while the machine falls asleep.
//
// To suspend, the kernel freezes every process. One that waits for the mount
// cannot be frozen until it has its answer, and this process, which would answer,
// has been frozen already. A stopped process freezes at once.
//
// Should this process die meanwhile, a helper continues them.
type pauser struct {
	log     *slog.Logger
	command []string // the helper's
	// interrupt acts on a request as a signal to its program does.
	interrupt func(request uint64)

	mu      sync.Mutex
	on      bool
	active  map[uint64]uint32 // the threads of the requests that have no answer yet
	last    time.Time         // when one was last answered, while on
	stopped []uint32          // parents first
	// above has them with their parents. Some, such as script, stop when their child does.
	above  []family
	helper *helper
}

type family struct{ parent, child uint32 }

// admit is called with each request, and answered afterwards. While the machine falls asleep it
// stops the process behind it, which takes effect once its system call has been answered.
func (p *pauser) admit(request uint64, thread uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.active[request] = thread; p.on && thread != 0 {
		p.stop(proc.Describe(thread))
	}
}

func (p *pauser) answered(request uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if delete(p.active, request); p.on {
		p.last = time.Now()
	}
}

// threadOf returns the thread of a request that has no answer yet.
func (p *pauser) threadOf(request uint64) (thread uint32, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	thread, ok = p.active[request]
	return thread, ok
}

// entrust has the helper continue some processes, the last first, if this one dies.
func (p *pauser) entrust(ids ...uint32) {
	var err error
	if p.helper == nil && p.command != nil {
		p.helper, err = startHelper(p.command)
	}
	for _, id := range ids {
		if err == nil && p.helper != nil && id > 1 {
			_, err = p.helper.ask(step{Paused: id})
		}
	}
	if err != nil {
		p.log.Warn("programs that are paused for sleep will stay so if the device dies before waking", "error", err)
	}
}

func (p *pauser) isOn() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.on
}

// stop begins with any shell that would take the process's stop for a Ctrl-Z. It spares the helpers,
// which the last saves need: see mount.Host.FallsAsleep.
func (p *pauser) stop(who proc.Info) {
	if who.ID <= 1 || int(who.ID) == os.Getpid() || int(who.Parent) == os.Getpid() || who.Stopped || slices.Contains(p.stopped, who.ID) {
		return
	}
	for child := who; ; {
		parent := proc.Describe(child.Parent)
		if parent.ID <= 1 || parent.Session != who.Session || int(parent.ID) == os.Getpid() {
			break
		}
		if parent.Group != child.Group {
			p.stop(parent)
			for tries := 0; tries < 1000 && slices.Contains(p.stopped, parent.ID) && !proc.Describe(parent.ID).Stopped; tries++ {
				time.Sleep(time.Millisecond)
			}
			break
		}
		child = parent
	}
	parent := proc.Describe(who.Parent) // before it can follow suit
	if !parent.Stopped {
		p.entrust(parent.ID)
	}
	if p.entrust(who.ID); unix.Kill(int(who.ID), unix.SIGSTOP) == nil {
		p.stopped = append(p.stopped, who.ID)
		// A parent that was paused first can still follow suit, once it has been continued.
		if parent.ID > 1 && (!parent.Stopped || slices.Contains(p.stopped, parent.ID)) {
			p.above = append(p.above, family{parent.ID, who.ID})
		}
	}
}

// pause returns once the mount is quiet, at the deadline, or when ctx ends.
func (p *pauser) pause(ctx context.Context, warned, deadline time.Time) {
	p.mu.Lock()
	p.on = true
	for _, thread := range p.active {
		if thread != 0 {
			p.stop(proc.Describe(thread))
		}
	}
	p.mu.Unlock()
	for time.Until(deadline) > quietTime && pace.Sleep(ctx, quietTime) {
		p.mu.Lock()
		waiting, idle := slices.Collect(maps.Keys(p.active)), time.Since(p.last)
		p.mu.Unlock()
		if len(waiting) == 0 && idle >= quietTime {
			return
		} else if time.Since(warned) >= waitLimit {
			for _, request := range waiting {
				p.interrupt(request)
			}
		}
	}
}

func (p *pauser) resume() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.on = false
	for _, id := range slices.Backward(p.stopped) {
		_ = unix.Kill(int(id), unix.SIGCONT) // fails if it has been killed
	}
	if p.helper != nil {
		defer p.helper.Kill()
	}
	if p.stopped, p.helper = nil, nil; p.continueAbove(0) {
		go func() {
			for start, waiting := time.Now(), true; waiting; {
				time.Sleep(abovePoll)
				p.mu.Lock()
				waiting = !p.on && p.continueAbove(time.Since(start)) // The next waking takes over.
				p.mu.Unlock()
			}
		}()
	}
}

// continueAbove continues the parents that have stopped, unless their children have too, as at a Ctrl-Z.
// It reports whether any may yet stop. The kernel can show a busy process as asleep, so one look proves nothing.
func (p *pauser) continueAbove(awake time.Duration) bool {
	p.above = slices.DeleteFunc(p.above, func(f family) bool {
		parent := proc.Describe(f.parent)
		if parent.Stopped && !proc.Describe(f.child).Stopped {
			_ = unix.Kill(int(f.parent), unix.SIGCONT) // fails if it has been killed
		}
		return parent.Stopped || parent.ID == 0 || awake > aboveLimit && !parent.Running || awake > busyLimit
	})
	return len(p.above) > 0
}

// followSleep readies the mount for each sleep, until ctx ends.
func (c *conn) followSleep(ctx context.Context, beforeSleep func()) {
	wake := func() {
		c.fs.cache.reopen()
		c.bell.wake()
		c.pauser.resume()
	}
	defer wake()
	logind.Follow(ctx, "Pausing the programs that use the folder", logind.Hooks{
		Sleep: func(w logind.Warning) {
			expired := c.fs.cache.close()
			finished := w.AwaitPrograms(ctx, logind.ProgramsShare)
			if ctx.Err() != nil {
				return
			}
			c.bell.sleep()
			c.pauser.pause(ctx, w.At, w.Deadline(finished))
			if ctx.Err() == nil { // A mount that ends saves its files.
				beforeSleep()
			}
			pace.Sleep(ctx, min(time.Until(expired), time.Until(w.Deadline(finished))))
		},
		Wake: wake, Changed: func() {},
	})
}
