package player

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/front/fusefs"
	"lockbox/internal/front/mount"
	"lockbox/internal/shell/device"
	"lockbox/internal/storage/identity"
	"lockbox/test/lab/faultdisk"
	"lockbox/test/lab/faultnet"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
	"lockbox/test/lab/stage"
)

// life is a device from one start to the next kill. All that it must remember
// for longer is in files, since its process may be killed with it.
type life struct {
	*actor
	ctx     context.Context
	cancel  context.CancelFunc
	tasks   sync.WaitGroup
	host    *faultnet.Host
	disk    *faultdisk.FS
	tap     tap
	dead    atomic.Bool
	rejoins []rejoin // set before any operation starts
	// waiting says what setup is waiting for, or is nil.
	waiting atomic.Pointer[string]
	// busy counts the tasks that must end before the run can, and unsynced the
	// saves that are being waited for.
	busy, unsynced atomic.Int32
	// arrivals counts the versions that have come from other devices.
	arrivals atomic.Int64
	// shelved is closed once a dormant device has been shut down for the load.
	shelved chan struct{}

	mu      sync.Mutex
	running *running
	started chan struct{} // closed while running is set
}

// running is a started device. A rejoin stops it and starts another.
type running struct {
	*device.Device
	mount *mount.Mount // or nil
	// rewrapped is the last epoch for which a Rewrapped event was recorded.
	rewrapped atomic.Uint64
	cancel    context.CancelFunc
	watching  sync.WaitGroup
}

// secret seals every device's keys. The lab's devices guard nothing.
var secret = identity.RawKey([32]byte{})

func newLife(a *actor) *life {
	l := &life{actor: a, host: a.network.Host(a.party), started: make(chan struct{}), shelved: make(chan struct{})}
	l.disk = &faultdisk.FS{FS: disk.Dir(stage.Home(a.dir))}
	l.ctx, l.cancel = context.WithCancel(a.ctx)
	return l
}

// record drops what a killed device still does, and reports whether it lives.
func (l *life) record(e record.Event) bool {
	if l.dead.Load() {
		return false
	}
	l.actor.record(e)
	return true
}

// work runs a task that the run must wait for.
func (l *life) work(task func()) {
	l.busy.Add(1)
	l.tasks.Go(func() {
		defer l.busy.Add(-1)
		task()
	})
}

func (l *life) founding() bool { return l.clock.Now() == plan.Setup && l.slot < l.circle.Founders }

func (l *life) begin() {
	l.work(func() {
		l.steal()
		if l.founding() {
			if err := l.setUp(); err != nil && l.ctx.Err() == nil {
				l.fail(fmt.Errorf("set up %v: %w", l.actor, err))
			}
		} else if _, err := os.Stat(l.phraseFile()); err == nil {
			l.crashed(l.start())
		}
		l.takeSteps()
		if l.Workload.HasDays() && !l.dead.Load() {
			l.work(l.recoverWork)
		}
		if !l.circle.Dormant(l.slot) {
			l.work(l.runOps)
			l.work(l.runMoves)
			l.work(l.runNotices)
			l.work(l.leaveName)
		}
	})
}

func (l *life) crashed(err error) {
	if err != nil {
		l.record(record.Event{Kind: record.Crashed, Err: err.Error()})
	}
}

// born returns when this life was due to begin.
func (l *life) born() time.Duration {
	var at time.Duration
	for _, f := range l.circle.Stops(plan.Kill, l.slot) {
		if f.To <= l.clock.Now() {
			at = f.To
		}
	}
	return at
}

// phraseFile holds the owner phrase, which the user of every device knows. It
// is written once the device has joined.
func (l *life) phraseFile() string { return filepath.Join(l.dir, "phrase") }

func (l *life) phrase() (string, error) {
	phrase, err := os.ReadFile(l.phraseFile())
	return string(phrase), err
}

func (l *life) mountPoint() string { return filepath.Join(l.dir, "mount") }

func (l *life) config() device.Config {
	return device.Config{
		Home: stage.Home(l.dir), Secret: secret, Listen: l.party.Addr().String(),
		Network: l.host, Disk: l.disk, Logger: l.deviceLogger(), Tap: l.observe, Lag: l.host.Lag,
	}
}

func (l *life) start() error {
	d, err := device.Start(l.config())
	if err != nil {
		return err
	}
	r := &running{Device: d}
	if l.Mount {
		if err = os.MkdirAll(l.mountPoint(), 0o700); err == nil {
			r.mount, err = mount.Start(l.mountPoint(), d.Files().ForManyPrograms(), mount.Options{
				Home: stage.Home(l.dir), Driver: fusefs.Driver{}, Logger: l.logger(l.String()),
			})
		}
		if err != nil {
			return errors.Join(err, d.Close())
		}
	}
	ctx, cancel := context.WithCancel(l.ctx)
	r.cancel = cancel
	r.watching.Go(func() { l.watch(ctx, r) })
	l.mu.Lock()
	defer l.mu.Unlock()
	l.running = r
	close(l.started)
	return nil
}

// current returns the running device, or nil.
func (l *life) current() *running {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.running
}

// device waits until the device has joined and started.
func (l *life) device(ctx context.Context) (*running, error) {
	for {
		l.mu.Lock()
		r, started := l.running, l.started
		l.mu.Unlock()
		if r != nil {
			return r, nil
		}
		select {
		case <-started:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// closeDevice stops the running device, if there is one.
func (l *life) closeDevice() (err error) {
	l.mu.Lock()
	r := l.running
	if r != nil {
		l.running, l.started = nil, make(chan struct{})
	}
	l.mu.Unlock()
	if r == nil {
		return nil
	}
	r.cancel()
	r.watching.Wait()
	if r.mount != nil {
		err = r.mount.Close()
	}
	return errors.Join(err, r.Close())
}

// stop ends the life, and frees all that it holds.
func (l *life) stop() {
	l.cancel()
	l.tasks.Wait()
	l.crashed(l.closeDevice())
	l.host.Kill()
}
