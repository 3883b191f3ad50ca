package replica

import (
	"crypto/ed25519"
	"crypto/hpke"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/circle"
	"lockbox/internal/disk"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
	"lockbox/internal/store"
)

// Errors that callers branch on.
var (
	ErrRemoved    = errors.New("this device is no longer a member of its circle: join again with a new invite, or found a new circle with `lockbox init`")
	ErrCatchingUp = errors.New("this device is still catching up: bring another member online, and try again")
	ErrDamaged    = errors.New("this device's copy is damaged: it is fetched again when a member that has it is online")
	ErrClosed     = errors.New("the device has stopped")
)

// Config is all that a Replica takes from the world.
type Config struct {
	// Disk is the device's home.
	Disk   disk.FS
	Circle circle.ID
	// Tenure is made anew by every init and join. What was stored under
	// another is not trusted to replace anything: see returning.go.
	Tenure [8]byte
	Sign   ed25519.PrivateKey
	// KEM has the current key first, then those of earlier tenures.
	KEM []hpke.PrivateKey
	Now func() time.Time
	// Rand must be safe for concurrent use.
	Rand      io.Reader
	Retention folder.Retention
	// Salvage lets whatever is on the disk be read, though the device is
	// removed or has not caught up. It is for a home with no network.
	Salvage bool
	// Offline says that no session will come, so that none is waited for.
	Offline bool
	// Wake asks for a call of Do. It must not block or call back.
	Wake func(Job)
	// Tap, if set, observes events. It must not block or call back.
	Tap func(Event)
}

// Replica is safe for concurrent use.
type Replica struct {
	cfg   Config
	self  circle.DeviceID
	store *store.Store

	// gate is held to change the epoch, and to write wraps outside mu, so that
	// none is made for a device whose eviction has been seen. It comes before mu.
	gate sync.Mutex
	// moved counts bytes and acknowledgements, for callers that time out.
	moved          atomic.Uint64
	sent, received atomic.Int64
	leases         leases

	mu      sync.Mutex
	err     error
	log     *circle.Log
	leaving int // calls of Leave that are writing the record
	author  author
	burst   burst
	catalog catalog
	journal journal
	queues  [lane.Count]commitQueue
	order   order
	peers   peers
	fetcher fetcher
	catchUp catchUp
	upkeep  upkeep
	timer   timer
	signals [topicCount]chan struct{}

	committing [lane.Count][]*entry // taken from the queues, and not yet durable
}

// Create starts the store of a new circle's first device, which is complete
// though empty. Files of an earlier tenure are kept.
func Create(fsys disk.FS, tenure [8]byte, log *circle.Log) error {
	if err := store.Prepare(fsys, tenure); err != nil {
		return err
	}
	if err := store.Touch(fsys, filledName(tenure)); err != nil {
		return err
	}
	return WriteLog(fsys, log)
}

// Open loads a home, whose store and log may be old or missing.
func Open(cfg Config) (*Replica, error) {
	r := &Replica{cfg: cfg, self: circle.IDOf(cfg.Sign)}
	var run [8]byte
	if _, err := io.ReadFull(cfg.Rand, run[:]); err != nil {
		return nil, fmt.Errorf("draw a run id: %w", err)
	}
	r.author.run = binary.BigEndian.Uint64(run[:])

	var err error
	if r.store, err = store.Open(cfg.Disk, cfg.Tenure, func() { cfg.Wake(CommitBulk) }); err != nil {
		return nil, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.log, err = recoverLog(cfg, &r.store.Reserve); err == nil {
		err = r.load()
	}
	if err != nil {
		r.store.Close()
		return nil, err
	}
	r.tap(Event{Kind: EpochSeen, Log: r.log, Epoch: r.log.Epoch()})
	for job := range JobCount {
		cfg.Wake(job)
	}
	return r, nil
}

// Close makes everything durable and releases the store. The shell has stopped
// calling Do.
func (r *Replica) Close() error {
	err := r.Err()
	if errors.Is(err, ErrClosed) {
		return nil
	}
	if err == nil {
		r.commit(lane.Urgent)
		r.commit(lane.Bulk)
		if err = errors.Join(r.Err(), r.store.Commit(lane.Bulk)); err == nil {
			// Both are caches, which a full disk may refuse.
			_, _ = r.saveHolders(), r.store.Chunks.WriteListings(true)
			if r.store.Err() == nil {
				r.store.MarkClosed()
			}
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stop(ErrClosed)
	r.err = ErrClosed
	r.store.Close()
	return err
}

// Err returns why the replica has stopped, if it has. A disk that fails stops
// it, since nothing more can be promised.
func (r *Replica) Err() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.err
}

func (r *Replica) stop(err error) {
	if r.err != nil {
		return
	}
	r.err = err
	r.resetSessions()
	r.signal(Membership)
}

// diskError stops the replica unless the disk is merely full.
func (r *Replica) diskError(err error) {
	// A write that spent the reserve succeeded, but found the disk full.
	if (store.IsFull(err) || err == nil && r.store.Reserve.Check() != nil) && r.store.Err() == nil {
		r.noteFull()
	} else if err != nil {
		r.stop(fmt.Errorf("the disk that holds this device's home failed: %w", err))
	}
}

// writable says why no version may be made, if none may.
func (r *Replica) writable() error {
	if r.leaving > 0 {
		return ErrRemoved
	}
	return r.usable()
}

// locked runs f under the lock.
func (r *Replica) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// unlocked lets go of the lock while f runs.
func unlocked[T any](r *Replica, f func() T) T {
	r.mu.Unlock()
	defer r.mu.Lock()
	return f()
}

// yield lets others have the lock, in the middle of long work.
func (r *Replica) yield() {
	r.mu.Unlock()
	runtime.Gosched()
	r.mu.Lock()
}

// usable says why the folder may not be read or written, if it may not.
func (r *Replica) usable() error {
	switch device, known := r.log.Device(r.self); {
	case r.err != nil:
		return r.err
	case !known:
		return ErrCatchingUp
	case device.State != circle.Member:
		return ErrRemoved
	}
	return nil
}

func (r *Replica) readable() error {
	if r.cfg.Salvage {
		return r.err
	}
	return r.writable()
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
	unwatch := r.catalog.tree.OnChange(fn)
	return func() { r.locked(unwatch) }
}

// View calls f under the lock, which holds up all other work.
func (r *Replica) View(f func(*folder.Tree)) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.readable(); err != nil {
		return err
	}
	f(r.catalog.tree)
	return nil
}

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
