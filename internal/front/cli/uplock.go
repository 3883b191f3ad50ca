package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/base/pace"
	"lockbox/internal/base/text"
	"lockbox/internal/base/wipe"
	"lockbox/internal/front/api"
	"lockbox/internal/front/service"
	"lockbox/internal/rules/share"
	"lockbox/internal/shell/device"
	"lockbox/internal/shell/logind"
	"lockbox/internal/shell/unlock"
	"lockbox/internal/storage/identity"
)

const (
	// lockedVar passes a lockNote from a process that had keys to the one that replaces it.
	lockedVar = "LOCKBOX_LOCKED"
	// evictedGrace is how long anything may hold up the lock of an evicted device.
	evictedGrace = 3 * time.Second

	firstLockedPause = time.Second
	lastLockedPause  = 15 * time.Second
)

var (
	errLocking   = errors.New("the device is locking: try again")
	errUnlocking = errors.New("the device is being unlocked already")
)

// A lockNote is all that survives a lock. Nothing in it is secret.
type lockNote struct {
	Home   share.Home
	Why    device.Reason
	Unsent share.Signed[share.Locked]
	Socket uintptr // the descriptor of the API's listener, or 0
	Claim  uintptr // the descriptor that keeps any other `up` out of the home, or 0
	Holder int     // the process that holds the old image's memory, or 0
	Sleep  sleepNote
	// Unerased says why the memory that held the keys has not been zeroed, if it has not.
	Unerased string
}

func (n lockNote) environ() []string {
	return append(os.Environ(), lockedVar+"="+string(must.Get(json.Marshal(n))))
}

func (n lockNote) listen(home string) (net.Listener, error) {
	if n.Socket == 0 {
		return listen(home, nil)
	}
	return api.Inherit(home, os.NewFile(n.Socket, api.SocketName))
}

func (n lockNote) verdict() string {
	switch n.Why {
	case device.Evicted:
		return "Locked, because this device is no longer a member. If that is a mistake, run `lockbox unlock`, and then ask an admin to release it."
	case device.Sleep:
		return "Locked, because the machine went to sleep. Nothing syncs until `lockbox unlock`."
	}
	return "Locked. Nothing syncs until `lockbox unlock`."
}

// A serveFunc runs a device until ctx ends. It calls ready once the device answers.
type serveFunc func(ctx context.Context, cfg device.Config, ready func(*device.Device)) error

// A lifetime is one image of `lockbox up`: perhaps locked at first, and then
// unlocked at most once. To lock, it replaces itself with a fresh image.
type lifetime struct {
	cfg      device.Config
	notifies bool
	// running ends when the device is to stop.
	running context.Context
	stop    context.CancelFunc
	signals chan os.Signal // has one before running ends
	// open ends when the device is to lock or stop.
	open        context.Context
	lock        context.CancelFunc
	why         atomic.Pointer[device.Reason]
	device      atomic.Pointer[device.Device]
	note        lockNote
	claim       *os.File   // see claimHome
	recording   sync.Mutex // held to keep or forget the record of a lock
	followSleep func()
	warning     atomic.Pointer[logind.Warning] // of the sleep that this image locks for
	checking    sync.Mutex                     // held by checkSleep

	// The watcher outlasts the device, to answer for it until the next image does.
	watcher      sync.WaitGroup
	watching     context.Context
	stopWatching context.CancelFunc
}

// serveLockable runs a device, and returns when it stops. Locking does not return.
func serveLockable(ctx context.Context, cfg device.Config, notifies bool, serve serveFunc) (err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	l := &lifetime{cfg: cfg, notifies: notifies, running: ctx, stop: stop, signals: make(chan os.Signal, 1)}
	signal.Notify(l.signals, os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, func() { signal.Stop(l.signals) })
	l.open, l.lock = context.WithCancel(ctx)
	defer l.lock()
	l.watching, l.stopWatching = context.WithCancel(context.Background())
	defer l.watcher.Wait()
	defer l.stopWatching()
	l.followSleep = sync.OnceFunc(func() {
		// The packages' lockbox-sleep.service looks for these words.
		go logind.Follow(ctx, "Locking the folder", logind.Hooks{
			Sleep: func(w logind.Warning) { l.sleep(ctx, w) }, Wake: func() {}, Changed: func() { l.checkSleep(l.open) },
		})
	})
	locked, err := l.begin()
	if err != nil {
		return err
	}
	defer l.claim.Close()
	if locked {
		err = l.stayLocked(serve, nil)
	} else {
		err = l.serve(serve, cfg, func() {})
	}
	if refusal, ok := errors.AsType[*unlock.Refusal](err); ok && l.why.Load() == nil {
		if l.note.Home = refusal.Home; refusal.Removed {
			l.want(device.Evicted)
		} else {
			err = l.stayLocked(serve, refusal)
		}
	}
	if l.why.Load() == nil || ctx.Err() != nil {
		return err
	}
	if err != nil {
		cfg.Logger.Warn("locking after a failure", "error", err)
	}
	return l.restart()
}

// begin claims the home, and reports whether this image starts locked. It does if the one
// before has locked, even in a process that a service manager has since replaced.
func (l *lifetime) begin() (locked bool, err error) {
	inherited := os.Getenv(lockedVar)
	if locked = inherited != ""; locked {
		if err := errors.Join(json.Unmarshal([]byte(inherited), &l.note), os.Unsetenv(lockedVar)); err != nil {
			return false, err
		}
		l.record(l.note)
		l.eraseOldImage()
	}
	if l.claim, err = claimHome(l.cfg.Home, l.note.Claim); err != nil || locked || l.cfg.Key != nil || !service.Supervised(l.cfg.Home) {
		return locked, err
	}
	kept, locked := service.KeptLock(l.cfg.Home)
	_ = json.Unmarshal(kept, &l.note) // Without it, status says less.
	return locked, nil
}

func (l *lifetime) record(note lockNote) {
	if err := service.KeepLock(l.cfg.Home, must.Get(json.Marshal(lockNote{Home: note.Home, Why: note.Why}))); err != nil {
		l.cfg.Logger.Warn("a restart of this device's service would unlock it", "error", err)
	}
}

// forgetLock is called once the device runs.
func (l *lifetime) forgetLock() {
	l.recording.Lock()
	defer l.recording.Unlock()
	if l.why.Load() == nil {
		service.ForgetLock(l.cfg.Home)
	}
}

// eraseOldImage also closes the holder's copy of the inhibitor.
func (l *lifetime) eraseOldImage() {
	if l.note.Holder == 0 {
		return
	}
	if err := wipe.Erase(l.note.Holder); err != nil {
		l.note.Unerased = err.Error()
		l.cfg.Logger.Warn("the memory that held the keys was freed without being zeroed", "error", err)
	}
}

// protect does for a device under the hub policy what keeps its keys in memory alone, and
// tells its user of whatever this machine does not allow.
func (l *lifetime) protect(ctx context.Context, latch *device.Latch) {
	l.followSleep()
	if err := wipe.KeepOutOfSwap(); err != nil {
		latch.Caution("swap", "This device's keys could be written to swap ("+err.Error()+"): run it with `lockbox service install`, or encrypt the swap.")
	}
	l.checkSleep(ctx)
}

// checkSleep has status say whether a device under the hub policy would be warned of a sleep.
func (l *lifetime) checkSleep(ctx context.Context) {
	l.checking.Lock()
	defer l.checking.Unlock()
	d := l.device.Load()
	if d == nil || !d.Latch().NeedsHub() {
		return
	}
	if err := logind.Check(ctx); err == nil {
		d.Latch().Withdraw("sleep")
	} else if ctx.Err() == nil {
		d.Latch().Caution("sleep", "This device does not lock before a sleep, because "+err.Error()+": run `lockbox lock` first.")
	}
}

func (l *lifetime) want(why device.Reason) {
	l.recording.Lock()
	defer l.recording.Unlock()
	if l.why.CompareAndSwap(nil, &why) {
		l.record(lockNote{Why: why})
	}
	l.lock()
}

func (l *lifetime) restart() error {
	note := l.note
	note.Why, note.Sleep = *l.why.Load(), sleepNote{}
	var delay *os.File
	if d := l.device.Load(); d != nil {
		note.Unsent, note.Sleep.Left = d.Latch().Unsent(), d.LeftAtSleep()
		if w := l.warning.Load(); w != nil {
			note.Sleep.Deadline, delay = w.Deadline(time.Now()), w.Delay
		}
	}
	var socket *os.File
	_ = device.WithReserve(l.cfg.Home, nil, func() (err error) { // Without it the device only seems to be down for a moment.
		socket, err = api.Bequeath(l.cfg.Home)
		return err
	})
	l.stopWatching()
	l.watcher.Wait()
	dieOfSignals()         // One that this image caught from now on would be lost with it.
	signal.Stop(l.signals) // It waits for a signal that is being handed over.
	if l.running.Err() != nil || len(l.signals) > 0 {
		return nil
	}
	var err error
	note.Holder, err = wipe.Hold()
	if err != nil && err != errors.ErrUnsupported { //nolint:errorlint // An old kernel's ENOSYS is that too.
		note.Unerased = err.Error()
		l.cfg.Logger.Warn("the memory that holds the keys will be freed without being zeroed", "error", err)
	}
	return fmt.Errorf("stopped, since the program could not start again as a locked device: %w", restart(note, socket, l.claim, delay))
}

// serve runs the device, and ends it when its latch says so.
func (l *lifetime) serve(serve serveFunc, cfg device.Config, ready func()) error {
	ready = sync.OnceFunc(ready)
	return serve(l.open, cfg, func(d *device.Device) {
		l.note = lockNote{Home: d.Latch().Home()}
		l.device.Store(d)
		l.forgetLock()
		ready()
		l.watcher.Go(func() { l.watch(l.watching, d) })
	})
}

func (l *lifetime) watch(ctx context.Context, d *device.Device) {
	if d.Latch().NeedsHub() {
		go l.protect(l.open, d.Latch())
	}
	select {
	case why := <-d.Latch().Wanted():
		d.Replica().EndWaits() // for good
		listener, err := listen(l.cfg.Home, d)
		if l.want(why); why == device.Evicted {
			defer time.AfterFunc(evictedGrace, func() { _ = l.restart(); os.Exit(exitFailed) }).Stop()
		}
		if err == nil {
			status := api.LockedStatus(d.Log(), d.ID(), api.StateLocking, "Saving what is open, and locking.")
			api.ServeLocked(ctx, listener, l.cfg.Version, func() api.Status { return status }, func() {}, l.stop, func(*device.Key) error { return errLocking })
		}
	case <-ctx.Done():
	}
}

// An attempt is a key, and where to say how the start with it went.
type attempt struct {
	cfg     device.Config
	outcome chan error
}

// stayLocked answers as a locked device until it is given a key, and then runs
// the device. After a refusal at the start, it also keeps asking the hubs itself.
func (l *lifetime) stayLocked(serve serveFunc, refusal *unlock.Refusal) error {
	home, err := device.Hold(l.cfg, l.note.Home)
	if err != nil {
		return err
	}
	defer home.Release()
	listener, err := l.note.listen(l.cfg.Home)
	if err != nil {
		return err
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	locked, unlocked := context.WithCancel(l.open)
	defer unlocked()

	note, attempts := l.note, make(chan attempt)
	// An image that has the local secret, or has been given a key, must go for a lock to hold.
	var keyed atomic.Bool
	keyed.Store(refusal != nil)
	lock := func() {
		if keyed.Load() {
			l.want(device.Asked)
		}
	}
	offer := func(key *device.Key) error {
		keyed.Store(true)
		cfg, err := l.cfg.With(key)
		if err != nil {
			return &api.Error{Code: api.CodeBadRequest, Message: err.Error()}
		}
		outcome := make(chan error, 1)
		select {
		case attempts <- attempt{cfg, outcome}:
			return <-outcome
		case <-locked.Done():
			return errUnlocking
		}
	}
	var waiting atomic.Pointer[unlock.Refusal]
	if waiting.Store(refusal); refusal != nil {
		l.followSleep() // This image has the local secret.
		tasks.Go(func() { l.keepAsking(locked, &waiting, offer) })
	}
	var missed atomic.Value // what the sleep came too soon for
	missed.Store("")
	status := func() api.Status {
		s := api.LockedStatus(home.Log(), note.Home.Device, api.StateLocked, strings.TrimSpace(note.verdict()+" "+missed.Load().(string)))
		if l.why.Load() != nil {
			s.State, s.Verdict = api.StateLocking, "Locking."
		} else if refusal := waiting.Load(); refusal != nil {
			s.Verdict, s.HubError = text.Safe("Locked, and still asking the hubs: "+refusal.Error()+"."), refusal.Error()
		}
		if note.Unerased != "" {
			s.Problems = append(s.Problems, "The memory that held the keys was freed without being zeroed ("+note.Unerased+"): switch the machine off to clear it.")
		}
		s.OfflineUntil, s.Credential = home.OfflineUntil(), service.Credential(os.Getenv(identity.UnlockFileVar))
		return s
	}
	l.cfg.Logger.Info("locked", "verdict", strings.TrimSuffix(status().Verdict, "."))
	tasks.Go(func() { api.ServeLocked(locked, listener, l.cfg.Version, status, lock, l.stop, offer) })
	tasks.Go(func() {
		unsent := note.Sleep.finish(locked, home, note.Unsent)
		if shortfall := note.Sleep.shortfall(unsent != nil); shortfall != "" {
			missed.Store(shortfall)
			tasks.Go(func() { l.tellOnWaking(locked, shortfall) })
		}
		tendLocked(locked, home, unsent)
	})

	select {
	case a := <-attempts:
		if a.cfg.Key.Share != nil {
			l.followSleep()
		}
		home.Release()
		answer := func(err error) { a.outcome <- err; unlocked() }
		err = l.serve(serve, a.cfg, func() { answer(nil) })
		if l.device.Load() == nil {
			answer(cmp.Or(err, errLocking))
			l.want(cmp.Or(note.Why, device.Asked)) // The key has been in this image.
		}
		return err
	case <-locked.Done():
		return nil
	}
}

// keepAsking unlocks a device that was started while its hubs were out of reach.
func (l *lifetime) keepAsking(ctx context.Context, waiting *atomic.Pointer[unlock.Refusal], offer func(*device.Key) error) {
	for pause := firstLockedPause; pace.Sleep(ctx, pace.Jitter(pause)); pause = min(2*pause, lastLockedPause) {
		key, err := device.Unlock(ctx, l.cfg, nil)
		switch refusal, refused := errors.AsType[*unlock.Refusal](err); {
		case err == nil:
			_ = offer(key) // A failed start is logged.
			return
		case refused && refusal.Removed:
			l.want(device.Evicted)
		case refused:
			waiting.Store(refusal)
		}
	}
}

// tendLocked tells the hubs of the lock, and erases an allowance when it ends.
func tendLocked(ctx context.Context, home *device.Locked, unsent share.Signed[share.Locked]) {
	for pause := firstLockedPause; ; pause = min(2*pause, lastLockedPause) {
		if unsent != nil && home.Report(ctx, unsent) == nil {
			unsent = nil
		}
		if home.OfflineUntil().IsZero() && unsent == nil || !pace.Sleep(ctx, pace.Jitter(pause)) {
			return
		}
	}
}
