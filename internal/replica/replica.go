package replica

import (
	"crypto/ed25519"
	"crypto/hpke"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/clock"
	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/lock"
	"lockbox/internal/replica/fence"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/contact"
	"lockbox/internal/rules/copies"
	"lockbox/internal/rules/fallback"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/lease"
	"lockbox/internal/rules/parcel"
	"lockbox/internal/rules/tempo"
	"lockbox/internal/rules/upkeep"
	"lockbox/internal/storage/attic"
	"lockbox/internal/storage/chunks"
	"lockbox/internal/storage/fetch"
	"lockbox/internal/storage/pins"
	"lockbox/internal/storage/reseal"
	"lockbox/internal/storage/root"
	"lockbox/internal/storage/sidecar"
	"lockbox/internal/storage/space"
	"lockbox/internal/storage/store"
)

// Errors that callers branch on.
var (
	ErrRemoved    = errors.New("this device is no longer a member of its circle: join again with a new invite, or found a new circle with `lockbox init`")
	ErrCatchingUp = errors.New("this device is still catching up: bring another member online, and try again")
	ErrDamaged    = errors.New("this device's copy is damaged: it is fetched again when a member that has it is online")
	ErrNotHere    = errors.New("its content is not on this device, and no member in reach has it")
	ErrLocking    = errors.New("its content is not on this device, which is locking")
	ErrLost       = errors.New("a change was lost before it was synced, since no member has its content: save it again")
	ErrClosed     = errors.New("the device has stopped")
	ErrRebuild    = errors.New("this device's index is damaged: it is rebuilt at the next start")
)

// Config is all that a Replica takes from the world.
type Config struct {
	// Disk is the device's home.
	Disk   disk.FS
	Circle circle.ID
	// Verified, if set, is a log whose signatures have been checked, for a process that opens
	// a home many times. It only spares work: the log is still the one on the disk.
	Verified *circle.Log
	// Tenure is made anew by every init and join. What was stored under
	// another is not trusted to replace anything: see attic.go.
	Tenure [8]byte
	Sign   ed25519.PrivateKey
	// KEM has the key that the store is wrapped for, and then any earlier ones.
	KEM []hpke.PrivateKey
	// Former has the ids under which it wrote the indexes of earlier tenures, if they are known.
	Former []circle.DeviceID
	// Inbox is the device's key in the log, unless that is KEM[0].
	Inbox hpke.PrivateKey
	Now   func() time.Time
	// Rand must be safe for concurrent use.
	Rand      io.Reader
	Retention folder.Retention
	// CacheSize, unless zero, bounds the content that is kept besides what is pinned
	// or needed as a second copy.
	CacheSize int64
	// CheckpointAfter, unless zero, is how many needless headers call for a
	// checkpoint, in place of the usual rule.
	CheckpointAfter int
	// MergeAt, unless zero, takes the place of deposit.MergeAt.
	MergeAt int
	// Home is as in store.Config.
	Home disk.FS
	// Salvage lets whatever is on the disk be read, though the device is
	// removed or has not caught up. It is for a home with no network.
	Salvage bool
	// Offline says that no session will come, so that none is waited for.
	Offline bool
	// MayHaveDepot says that the circle is not known to have none, until ExpectDepot says so.
	MayHaveDepot bool
	// Wake asks for a call of Do. It must not block or call back.
	Wake func(Job)
	// Tap, if set, observes events. It must not block or call back.
	Tap func(Event)
}

// inbox returns the key that peers wrap for.
func (c *Config) inbox() hpke.PrivateKey {
	if c.Inbox != nil {
		return c.Inbox
	}
	return c.KEM[0]
}

func (c *Config) keys() reseal.Keys {
	return reseal.Keys{Sign: c.Sign, KEM: c.KEM, Former: c.Former, Inbox: c.Inbox, Rand: c.Rand, Salvage: c.Salvage}
}

// Replica is safe for concurrent use.
type Replica struct {
	cfg   Config
	self  circle.DeviceID
	store *store.Store
	stock chunks.Stock

	// gate is held to change the epoch, and to write wraps outside mu, so that
	// none is made for a device whose eviction has been seen. It comes before mu.
	gate sync.Mutex
	// logWritten is closed once the latest write of the log is over.
	logWritten atomic.Pointer[chan struct{}]
	lastSealer atomic.Pointer[parcel.Sealer]
	// moved counts the steps of long work on this disk, which any wait may be behind. See Gauge.
	moved          atomic.Uint64
	sent, received atomic.Int64
	leases         lease.Table
	fetched        sync.Map // from a *Lease to the content.Ref that it keeps whole
	stride         tempo.Stride

	mu       lock.Mutex
	gauges   gauges
	headways headways
	log      *circle.Log
	book     copies.Book

	health      health
	clock       *clock.Clock[Topic]
	waiters     [levelCount]clock.Crowd // for receipts
	alarms      [JobCount]clock.Alarm
	archive     archive
	author      author
	burst       tempo.Burst
	sender      sender
	withheld    withheld
	units       ownUnits
	committer   committer
	wants       wants
	cache       cacher
	meter       meter
	fence       fence.Fence
	pins        pins.Keeper
	peers       peers
	contact     contact.State
	puller      puller
	catchUp     catchUp
	earlier     fallback.Keeper
	served      causal.Set // see noteServed
	checkpoints checkpoints
	reconciler  reconciler
	historian   historian
	space       *space.Gauge
	collector   upkeep.Collector
	upkeeper    upkeeper
	rewrapper   rewrapper
	index       index
	snapshots   snapshots
	record      record
	attic       attics
	depot       depot
	inventories inventories
}

// Create starts the store of a new circle's first device, which is complete
// though empty. Files of an earlier tenure are kept.
func Create(fsys disk.FS, tenure [8]byte, log *circle.Log) error {
	return startStore(fsys, tenure, log, true)
}

// Join starts the store of a new device. It is empty, but unlike an erased one has lost nothing.
func Join(fsys disk.FS, tenure [8]byte, log *circle.Log) error {
	return startStore(fsys, tenure, log, false)
}

func startStore(fsys disk.FS, tenure [8]byte, log *circle.Log, founder bool) error {
	if err := store.Prepare(fsys, tenure); err != nil {
		return err
	}
	if err := root.Create(fsys, tenure, founder); err != nil {
		return err
	}
	return sidecar.WriteLog(fsys, log)
}

func newReplica(cfg Config, self circle.DeviceID) *Replica {
	r := &Replica{cfg: cfg, self: self}
	r.peers.book, r.peers.depot = &r.book, &r.depot
	r.clock = clock.New(&r.mu, topicCount, cfg.Now, func() { cfg.Wake(Timers) })
	for job := range JobCount {
		r.alarms[job] = clock.Alarm{Now: cfg.Now, Wake: func() { cfg.Wake(job) }}
	}
	r.collector.Alarm, r.index.alarm = &r.alarms[Upkeep], &r.alarms[Snapshot]
	r.archive.r, r.author.r, r.committer.r = r, r, r
	r.wants.r, r.puller.r, r.catchUp.r, r.checkpoints.r, r.reconciler.r = r, r, r, r, r
	r.historian.r, r.upkeeper.r, r.rewrapper.r, r.snapshots.r, r.attic.r = r, r, r, r, r
	r.cache.r, r.sender.r = r, r
	return r
}

func (r *Replica) useStore(st *store.Store) {
	cfg := &r.cfg
	r.store = st
	r.space = space.New(space.Config{
		Lock: &r.mu, Disk: cfg.Disk, Store: r.store, Now: cfg.Now, CacheSize: cfg.CacheSize, Cache: &r.cache.ledger, Filled: r.upkeeper.noteFilled,
	})
	r.health = health{cfg: cfg, store: r.store, space: r.space, halt: func() {
		r.peers.resetAll()
		r.depot.end()
		r.clock.Signal(Membership)
	}}
	r.stock.Chunks, r.stock.Damaged, r.stock.Wrote = &r.store.Chunks, r.wants.noteDamage, r.upkeeper.noteWrite
	r.wants.fetcher = fetch.Fetcher{Stock: &r.stock, Whole: r.wants.arrived, Fits: r.space.Fits, Barred: r.tooCostly}
}

// Open loads a home, whose store and log may be old or missing, or in format 1.
func Open(cfg Config) (*Replica, error) {
	r := newReplica(cfg, circle.IDOf(cfg.Sign))
	var err error
	if !cfg.Salvage {
		err = attic.CheckUpgrade(cfg.Disk, cfg.Tenure, cfg.Circle, r.self)
	}
	if err == nil {
		err = cfg.keys().Store(cfg.Disk, cfg.Tenure)
	}
	if err != nil {
		return nil, err
	}
	began := cfg.Now()
	st, err := store.Open(store.Config{
		Disk: cfg.Disk, Home: cfg.Home, Tenure: cfg.Tenure, Rand: cfg.Rand, Copied: root.OriginOf(cfg.Disk, cfg.Tenure).Copy,
		PackFull: r.committer.wakeBulk, SaveDue: func() { cfg.Wake(Snapshot) },
	})
	if err != nil {
		return nil, attic.UpgradeFailed(cfg.Disk, cfg.Tenure, err)
	}
	r.useStore(st)
	r.mu.Lock()
	defer r.mu.Unlock()
	log, err := sidecar.RecoverLog(cfg.Disk, cfg.Tenure, cfg.Circle, &r.store.Reserve, cfg.Verified)
	r.index.rest(began)
	if err == nil {
		err = r.openRecord()
	}
	if err == nil {
		// A disk with no room for it must still start.
		if store.IsFull(sidecar.AdoptRemovals(cfg.Disk, cfg.Tenure, log)) {
			r.store.Reserve.MarkShort()
			r.space.Owe(r.adoptRemovals)
		}
		r.setLog(log)
		r.health.tap(Event{Kind: EpochSeen, Log: r.log, Epoch: r.log.Epoch()})
		err = r.snapshots.load()
	}
	if err == nil {
		err = errors.Join(r.openPins(), r.attic.open())
	}
	if err == nil {
		// What this start has found may not show at the next. A full disk must still start.
		if err = lock.Without(&r.mu, r.saveFirstRecord); store.IsFull(err) {
			err = nil
		}
	}
	if err != nil {
		r.snapshots.close()
		return nil, attic.UpgradeFailed(cfg.Disk, cfg.Tenure, err)
	}
	r.measureHolds()
	r.committer.begin()
	r.depot.earlierSaves = r.unsettledSaves()
	r.catchUp.begin()
	if err := r.adoptUnits(); err != nil {
		r.snapshots.close()
		return nil, err
	}
	for job := range JobCount {
		cfg.Wake(job)
	}
	return r, nil
}

// WithReserve runs a small write beside the store, and on a full disk lends it room.
func (r *Replica) WithReserve(write func() error) error { return r.store.Reserve.ForEviction(write) }

// adoptRemovals is called without the lock.
func (r *Replica) adoptRemovals() error {
	r.gate.Lock()
	defer r.gate.Unlock()
	if err := r.Err(); err != nil { // The disk may have a later log.
		return err
	}
	return sidecar.AdoptRemovals(r.cfg.Disk, r.cfg.Tenure, r.Log())
}

// Close makes everything durable and releases the store. The shell has stopped
// calling Do.
func (r *Replica) Close() error {
	err := r.Err()
	if errors.Is(err, ErrClosed) {
		return nil
	}
	if err == nil {
		r.committer.commit(lane.Bulk)
		if err = errors.Join(r.Err(), r.store.Commit(lane.Bulk)); err == nil {
			_ = r.snapshots.save(true) // a cache, which a full disk may refuse
			_ = r.tendRecord(true)     // If that fails too, nothing can be written.
			if r.store.Err() == nil {
				r.store.MarkClosed()
			}
		}
	}
	r.mu.Do(func() {
		r.health.stop(ErrClosed)
		r.health.err = ErrClosed
	})
	r.snapshots.close()
	return err
}

// Err returns why the replica has stopped, if it has. A disk that fails stops
// it, since nothing more can be promised.
func (r *Replica) Err() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.health.check()
}

// Self returns the device's id.
func (r *Replica) Self() circle.DeviceID { return r.self }

// Now reads the configured clock.
func (r *Replica) Now() time.Time { return r.cfg.Now() }

// Rand returns the configured source of randomness.
func (r *Replica) Rand() io.Reader { return r.cfg.Rand }

// Watch has fn called, under the lock, with each entry of the folder that may
// have changed, until stop is. It works in any state.
func (r *Replica) Watch(fn func(dir folder.DirID, name string)) (stop func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	unwatch := r.archive.tree.OnChange(fn)
	return func() { r.mu.Do(unwatch) }
}

// View calls f under the lock, which holds up all other work. After an error,
// nothing that f has read is to be believed.
func (r *Replica) View(f func(*folder.Tree)) error { return r.ViewFor(lane.Urgent, f) }

// ViewFor is a View that, for bulk work, lets saves go first.
func (r *Replica) ViewFor(l lane.Lane, f func(*folder.Tree)) error {
	r.mu.LockFor(l)
	defer r.mu.Unlock()
	if err := r.health.readable(); err != nil {
		return err
	}
	f(r.archive.tree)
	return r.health.check()
}

// step is how many versions long work handles in one hold of the lock.
const step = 128

// pop takes the first element of a queue, and frees the queue once it is empty.
func pop[T any](queue *[]T) T {
	var zero T
	first := (*queue)[0]
	(*queue)[0] = zero
	if *queue = (*queue)[1:]; len(*queue) == 0 {
		*queue = nil
	}
	return first
}
