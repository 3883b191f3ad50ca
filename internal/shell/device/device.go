package device

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/gofrs/flock"

	"lockbox/internal/base/disk"
	"lockbox/internal/replica"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/shell/drafts"
	"lockbox/internal/shell/files"
	"lockbox/internal/shell/runner"
	"lockbox/internal/storage/identity"
	"lockbox/internal/storage/store"
)

// A Device is a running home. It is safe for concurrent use. One that has been
// removed from its circle keeps running, so that it can say so.
type Device struct {
	home     *home
	id       circle.DeviceID
	name     string
	keys     atomic.Pointer[identity.Keys] // replaced under saving
	saving   sync.Mutex
	latch    *Latch
	replica  *replica.Replica
	runner   *runner.Runner[replica.Job]
	files    *files.Folder
	ignored  ignoredFiles
	contacts contacts
	adopter  adopter
	throttle throttle
	undoer   *Undoer
	events   *Events
	drafts   *drafts.Left
	// underOldKey says that some local files are still under an earlier key, which must then stay.
	underOldKey bool
	owner       Owner
	// superseded is set under saving. It says that the disk has newer keys than these.
	superseded atomic.Bool
	// net is nil for a device that is offline or has no signing key.
	net atomic.Pointer[network]

	ctx     context.Context // ends when the device must stop
	stop    context.CancelCauseFunc
	watcher sync.WaitGroup
	tick    chan struct{}
	close   func() error
	haste   *haste
}

// errClosed is the cause of an orderly stop.
var errClosed = errors.New("the device has stopped")

// A mode says how much of a device runs.
type mode int

const (
	exporting mode = iota
	offline
	online
)

// Start unlocks a home and runs it until Close.
func Start(cfg Config) (*Device, error) { return start(cfg, online) }

// OpenOffline is Start with no network.
func OpenOffline(cfg Config) (*Device, error) { return start(cfg, offline) }

// OpenForExport lets whatever a home holds be read, even if the device has been
// removed or has not caught up. No work runs in the background, and nothing is
// written to the disk.
func OpenForExport(cfg Config) (*Device, error) {
	cfg.Disk, cfg.exporting = disk.CopyOnWrite(disk.Dir(cfg.Home)), true
	return start(cfg, exporting)
}

func start(cfg Config, m mode) (*Device, error) {
	h, err := lockHome(cfg)
	if m == exporting && errors.Is(err, syscall.EROFS) { // A backup may lack the lock file.
		h, err = &home{Config: cfg.withDefaults(), lock: flock.New("")}, nil
	}
	if err != nil {
		return nil, err
	}
	d := &Device{home: h, tick: make(chan struct{}, 1), haste: newHaste()}
	d.owner = Owner{d: d, keyDestroyed: make(chan struct{})}
	d.ctx, d.stop = context.WithCancelCause(context.Background())
	d.close = sync.OnceValue(d.shutDown)
	if err := d.open(m); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *Device) open(m mode) error {
	h := d.home
	keys, err := h.keys(identity.KeysFile)
	if err != nil {
		return err
	}
	if keys == nil {
		return fmt.Errorf("%s: %w", h.Home, ErrNoDevice)
	}
	if err := h.recallLimits(); err != nil {
		return err
	}
	if m == exporting {
		h.adoptSpares(h.Disk, keys, h.Secret)
	}
	d.id, d.name = keys.ID, keys.Name
	d.keys.Store(keys)
	d.latch = newLatch(d)
	d.contacts.load(h.Disk)
	if len(d.contacts.joins) == 0 { // An earlier release noted none, here or at the sponsor.
		d.contacts.include(h.storedArrivals(keys.Circle))
	}
	d.adopter.load(d, keys.Circle)
	if keys.Sign == nil {
		close(d.owner.keyDestroyed)
	}
	if m != exporting && store.HasOldIndex(h.Disk, keys.Tenure) {
		h.Logger.Info("this home is in format 1: if the device is a member, it is converted now")
	}
	if m != exporting {
		if err := h.resealLocal(keys); err != nil && keys.Renewing {
			return err
		} else if d.underOldKey = err != nil; d.underOldKey { // A full disk must not keep the device from starting.
			h.Logger.Warn("the old keys stay until the next start", "error", err)
		}
	}
	jobs := runner.New(replica.JobCount)
	cfg := h.replicaConfig(keys)
	cfg.Wake, cfg.Tap, cfg.Salvage, cfg.Offline = jobs.Wake, h.Tap, m == exporting, m != online
	if d.replica, err = replica.Open(cfg); err != nil {
		return err
	}
	d.runner = jobs
	if err := d.ignored.open(d, m); err != nil {
		return err
	}
	d.files = files.Of(d.ignored.Store, content.NewCodec(keys.ChunkSecret, h.Rand))
	d.files.ExpectOldLogs(d.mayHaveOldLogs())
	d.undoer = &Undoer{replica: d.replica, files: d.files, disk: h.Disk, key: d.LastingKey(undosFile), logger: h.Logger, added: make(chan struct{}, 1), mu: make(turn, 1)}
	d.undoer.load()
	d.events = loadEvents(d)
	if d.drafts, err = drafts.Find(h.Disk, d.files, draftKeys(keys), h.Logger); err != nil {
		return err
	}
	if m == exporting {
		if err := d.replica.ShowEarlierTenures(); err != nil { // The rest can still be had.
			h.Logger.Warn("cannot read the files from before this device joined again", "error", err)
		}
		return nil
	}
	h.noteBirth(d.id)
	h.discardRetractions(d.id)
	if err := h.tendSpares(keys); err != nil { // A full disk must not keep the device from starting.
		h.Logger.Warn("the spare of this home's key stays as it is until the next start", "error", err)
	}
	jobs.Start(d.replica)
	stillThere, err := h.presenceCheck()
	if err != nil {
		return err
	}
	d.foldOldLogs()
	if m == online {
		d.startThrottle()
	}
	if m == online && keys.Sign != nil {
		if err := d.connect(keys); err != nil {
			return err
		}
	} else {
		d.replica.DialsSettled()
	}
	d.watcher.Go(func() { d.stop(d.watch(stillThere)) })
	d.watcher.Go(func() { d.undoer.follow(d.ctx) })
	d.watcher.Go(func() { d.files.Run(d.ctx) })
	d.watcher.Go(d.ignored.tell)
	if m == online {
		d.watcher.Go(d.events.run)
	}
	d.saveDrafts()
	return nil
}

// Close stops the device and releases its home. It may be called again.
func (d *Device) Close() error { return d.close() }

func (d *Device) shutDown() (err error) {
	defer d.home.unlock()
	if d.haste.sleeps.Load() {
		d.flushToSleep()
	} else {
		d.flushLast()
	}
	d.stop(errClosed)
	d.watcher.Wait()
	d.owner.signers.Close()
	err = errors.Join(d.disconnect(), d.ignored.close())
	if d.runner != nil {
		d.runner.Stop()
		err = errors.Join(err, d.replica.Close())
	}
	if d.latch != nil {
		d.latch.close()
	}
	return err
}

// Done is closed when the device has been closed, or has failed and should be.
func (d *Device) Done() <-chan struct{} { return d.ctx.Done() }

// Err returns the failure that closed Done, or nil if there was none.
func (d *Device) Err() error {
	if err := context.Cause(d.ctx); !errors.Is(err, errClosed) {
		return err
	}
	return nil
}

// ID returns the device's id.
func (d *Device) ID() circle.DeviceID { return d.id }

// Name returns the device's name.
func (d *Device) Name() string { return d.name }

// Version returns that of the program.
func (d *Device) Version() string { return d.home.Version }

// LocalKey returns a key for sealing what stays in this home.
func (d *Device) LocalKey(use string) []byte { return d.keys.Load().LocalKey(use) }

// LastingKey is a LocalKey that outlasts a Renewal, for digests that cannot be made again.
func (d *Device) LastingKey(use string) []byte { return d.keys.Load().LastingKey(use) }

// TenureKey returns what release 0.2.0 took for the LastingKey. It changes with each join.
func (d *Device) TenureKey(use string) []byte { return identity.DeriveLocal(d.keys.Load().KEM, use) }

// Disk returns the home's files.
func (d *Device) Disk() disk.FS { return d.home.Disk }

// Files returns the device's folder.
func (d *Device) Files() *files.Folder { return d.files }

// Replica returns the device's deciding core.
func (d *Device) Replica() *replica.Replica { return d.replica }

// Log returns the membership log as it is on disk.
func (d *Device) Log() *circle.Log { return d.replica.Log() }

// await returns once done is true. It asks again at each change of membership,
// of the peers or of their progress in rewrapping.
func (d *Device) await(ctx context.Context, done func() bool) error {
	for {
		changed := d.replica.Changed(replica.Membership)
		// A replica that has stopped has no peers and no work left, which looks like success.
		if finished, err := done(), d.replica.Err(); finished || err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		case <-d.ctx.Done():
			return context.Cause(d.ctx)
		}
	}
}
