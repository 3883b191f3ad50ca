package mount

import (
	"context"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/godbus/dbus/v5"
	"golang.org/x/sys/unix"
)

const (
	logind        = "org.freedesktop.login1"
	logindPath    = "/org/freedesktop/login1"
	logindManager = logind + ".Manager"

	// The machine may sleep once the mount has had no request for quietTime.
	quietTime = 200 * time.Millisecond
	// delayLimit is within the five seconds that logind allows.
	delayLimit = 4 * time.Second
	// pauseLimit ends a pause if logind never does. Time asleep does not count.
	pauseLimit = time.Minute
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
			for tries := 0; tries < 100 && slices.Contains(p.stopped, parent.id) && !describeProcess(parent.id).stopped; tries++ {
				time.Sleep(time.Millisecond)
			}
			break
		}
		child = parent
	}
	if unix.Kill(int(proc.id), unix.SIGSTOP) == nil {
		p.stopped = append(p.stopped, proc.id)
		if parent := describeProcess(proc.parent); parent.id > 1 && !parent.stopped {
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
	for _, id := range p.above {
		if describeProcess(id).stopped {
			_ = unix.Kill(int(id), unix.SIGCONT) // likewise
		}
	}
	p.stopped, p.above = nil, nil
}

// followSleep readies the mount for each sleep that logind announces, until ctx
// ends. A machine without logind gets no warning, and there is nothing to do.
func (c *conn) followSleep(ctx context.Context, fs *fileSystem) {
	bus, err := dbus.ConnectSystemBus(dbus.WithContext(ctx))
	if err != nil {
		return
	}
	defer bus.Close()
	signals := make(chan *dbus.Signal, 16)
	bus.Signal(signals)
	if bus.AddMatchSignalContext(ctx, dbus.WithMatchSender(logind), dbus.WithMatchInterface(logindManager), dbus.WithMatchMember("PrepareForSleep")) != nil {
		return
	}
	delay := delaySleep(ctx, bus)
	defer func() { _ = delay.Close() }()
	defer c.pauser.resume()
	var overdue <-chan time.Time
	for {
		sleeps := false
		select {
		case <-ctx.Done():
			return
		case <-overdue:
		case s, ok := <-signals:
			if !ok {
				return
			}
			if !fromLogind(ctx, bus, s) || dbus.Store(s.Body, &sleeps) != nil {
				continue
			}
		}
		if sleeps {
			c.pauser.pause(time.Now().Add(delayLimit))
			fs.keepAll(0) // The battery may not last.
			_ = delay.Close()
			overdue = time.After(pauseLimit)
		} else {
			c.pauser.resume()
			_ = delay.Close()
			delay, overdue = delaySleep(ctx, bus), nil
		}
	}
}

// delaySleep returns a file whose closing lets the machine sleep, or nil.
func delaySleep(ctx context.Context, bus *dbus.Conn) *os.File {
	var fd dbus.UnixFD
	call := bus.Object(logind, logindPath).CallWithContext(ctx, logindManager+".Inhibit", 0,
		"sleep", "Lockbox", "Pausing the programs that use the folder", "delay")
	if call.Store(&fd) != nil {
		return nil
	}
	return os.NewFile(uintptr(fd), "sleep inhibitor")
}

// fromLogind checks the sender, since any user can address a signal to this process.
func fromLogind(ctx context.Context, bus *dbus.Conn, s *dbus.Signal) bool {
	var owner string
	return s.Name == logindManager+".PrepareForSleep" &&
		bus.BusObject().CallWithContext(ctx, "org.freedesktop.DBus.GetNameOwner", 0, logind).Store(&owner) == nil && owner == s.Sender
}
