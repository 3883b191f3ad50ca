// Package packs stores a depot's parcels and chunks, of all circles together, in few large files.
//
// A pack is bytes end to end, and only the books say what they are. It grows in
// the hub's home, so no deposit waits for a bucket. Once it is sealed it moves to
// the blob store, if there is one. It goes when the books use nothing in it.
package packs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/fleet/depot/blob"
	"lockbox/internal/rules/depot"
)

const (
	dir = "packs"
	// strayTime is how long a pack stays in the blob store after it was first listed, though no book has been seen to use it.
	// The hub may have been started with the wrong home.
	strayTime = 24 * time.Hour
	// maxReserve, or a tenth of the disk if that is less, is left for the rest of the hub.
	maxReserve = 4 << 30
	// maxHeadroom, or half of that reserve, is left for small saves.
	maxHeadroom = 256 << 20
)

// Packs is safe for concurrent use.
type Packs struct {
	// Sealed is poked when there is a pack to Upload.
	Sealed chan struct{}

	fsys        disk.FS
	home, store blob.Store            // the second may be nil
	refused     atomic.Pointer[error] // why the last upload failed, if it did
	unread      atomic.Pointer[failedRead]

	closing sync.RWMutex
	mu      sync.Mutex
	all     map[uint64]*pack
	// uploading counts the packs that are on their way to the store, and uploaded those that have arrived.
	uploading, uploaded int
	listed              time.Time // when the store first was, in this run
	// shared says that a pack has appeared there since which this hub has not written. So a stray one may be another hub's.
	shared bool
}

type pack struct {
	size, live int64
	file       disk.File // while it may have bytes that are not durable
	home       bool
	moving     bool
	lost       bool
	stray      bool // it was found in the blob store, and no book has named it
	dead       bool // it was unused at the last Sweep
}

func nameOf(id uint64) string { return fmt.Sprintf("%016x", id) }

func pathOf(id uint64) string { return path.Join(dir, nameOf(id)) }

func list(ctx context.Context, store blob.Store) (map[uint64]int64, error) {
	names, err := store.List(ctx)
	sizes := map[uint64]int64{}
	for name, size := range names {
		if id, _ := strconv.ParseUint(name, 16, 64); name == nameOf(id) {
			sizes[id] = size
		}
	}
	return sizes, err
}

// Open does not touch the store, which may be nil.
func Open(ctx context.Context, fsys disk.FS, store blob.Store) (*Packs, error) {
	p := &Packs{Sealed: make(chan struct{}, 1), fsys: fsys, home: blob.Dir(fsys, dir), all: map[uint64]*pack{}}
	if store != nil {
		p.store = blob.Detach(store)
	}
	if err := errors.Join(fsys.Mkdir(dir), fsys.SyncDir(".")); err != nil {
		return nil, err
	}
	sizes, err := list(ctx, p.home)
	for id, size := range sizes {
		p.all[id] = &pack{size: size, home: true}
	}
	return p, err
}

func (p *Packs) update(id uint64, change func(*pack)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.all[id] == nil {
		p.all[id] = &pack{}
	}
	change(p.all[id])
}

// pick returns the packs that a function chooses, which may change them.
func (p *Packs) pick(choose func(uint64, *pack) bool) map[uint64]bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	chosen := map[uint64]bool{}
	for id, k := range p.all {
		if choose(id, k) {
			chosen[id] = true
		}
	}
	return chosen
}

// Room reports whether the home's disk can spare more, beside some bytes that are spoken for.
// Bulk stops sooner, so that one large file cannot keep small saves out.
func (p *Packs) Room(owed int64, bulk bool) bool {
	spare, headroom := p.spare(owed)
	return spare > 0 || !bulk && spare+headroom > 0
}

func (p *Packs) spare(owed int64) (bulk, headroom int64) {
	free, total, err := p.fsys.Space()
	if err != nil {
		return 0, 0
	}
	reserve := min(total/10, maxReserve)
	headroom = min(reserve/2, maxHeadroom)
	return free - owed - reserve - headroom, headroom
}

// Capacity returns how many bytes could be in use before Room refuses bulk, once sparse packs
// have been emptied, and how many more before it refuses all.
func (p *Packs) Capacity(owed int64) (bulk, headroom int64) {
	bulk, headroom = p.spare(owed)
	p.pick(func(_ uint64, k *pack) bool {
		if k.home && k.sparse() {
			bulk += k.size
		} else {
			bulk += k.live
		}
		return false
	})
	return bulk, headroom
}

func (k *pack) sparse() bool { return !k.lost && k.live < k.size/2 }

// Use counts a Place of an earlier run, which a book has been found to use.
func (p *Packs) Use(at depot.Place) {
	p.update(at.Pack, func(k *pack) { k.live, k.stray = k.live+int64(at.Size), false })
}

// Free takes back Places from Use and Writer.Put.
func (p *Packs) Free(places ...depot.Place) {
	for _, at := range places {
		p.update(at.Pack, func(k *pack) { k.live -= int64(at.Size) })
	}
}

// Audit lists the home and the store, and returns the packs that are in use and in neither.
// A listing may be wrong, so that is only a reason to read them. It must not run beside Sweep.
func (p *Packs) Audit(ctx context.Context) (lost map[uint64]bool, err error) {
	before := p.pick(func(uint64, *pack) bool { return true })
	sealed := p.pick(func(_ uint64, k *pack) bool { return k.file == nil })
	home, away, err := p.listBoth(ctx)
	if err != nil {
		return nil, err
	}
	for id, size := range away {
		p.update(id, func(k *pack) {
			if !before[id] && k.size == 0 {
				k.stray, p.shared = true, p.shared || !p.listed.IsZero()
			}
			k.size = size
		})
	}
	p.mu.Lock()
	p.listed = cmp.Or(p.listed, time.Now())
	p.mu.Unlock()
	return p.pick(func(id uint64, k *pack) bool {
		k.lost = sealed[id] && home[id]+away[id] == 0
		return k.lost && k.live > 0
	}), nil
}

// Unlisted returns the same as Audit. It changes nothing, and so may run at any time.
func (p *Packs) Unlisted(ctx context.Context) (map[uint64]bool, error) {
	sealed := p.pick(func(_ uint64, k *pack) bool { return k.file == nil })
	home, away, err := p.listBoth(ctx)
	if err != nil {
		return nil, err
	}
	return p.pick(func(id uint64, k *pack) bool { return sealed[id] && home[id]+away[id] == 0 && k.live > 0 }), nil
}

func (p *Packs) listBoth(ctx context.Context) (home, away map[uint64]int64, err error) {
	home, err = list(ctx, p.home) // First, since packs move from here.
	if err == nil && p.store != nil {
		away, err = list(ctx, p.store)
	}
	return home, away, err
}

// Sweep deletes the packs that were unused at the last call too, by when no reader
// is left. All books must have been counted, and all their changes before this call be durable.
// Those that no book has named in this run go only with strays, since a hub that replaces this one has the same part of the store.
func (p *Packs) Sweep(ctx context.Context, strays bool) (err error) {
	dead := p.pick(func(_ uint64, k *pack) bool {
		was := k.dead
		k.dead = k.live == 0 && k.file == nil && !k.moving && (!k.stray || strays && !p.shared && time.Since(p.listed) > strayTime)
		return was && k.dead
	})
	for id := range dead { // The home first, which a store that fails must not hold up.
		err = errors.Join(err, p.home.Delete(ctx, nameOf(id)))
	}
	for id := range dead {
		if err == nil && p.store != nil {
			err = p.store.Delete(ctx, nameOf(id))
		}
		if err != nil {
			return err
		}
		p.mu.Lock()
		delete(p.all, id)
		p.mu.Unlock()
	}
	return nil
}

// Sparse returns the sealed packs that are mostly unused, and the bytes that emptying them would free. What is left in them fits in
// half of the room in the home. Only those in the home may borrow from its reserve, since they give back more. The rest wait while nothing leaves it.
func (p *Packs) Sparse(owed int64) (sparse map[uint64]bool, waste int64) {
	free, _, _ := p.fsys.Space() // On an error nothing is worth moving.
	spare, _ := p.spare(owed)
	sparse = p.pick(func(_ uint64, k *pack) bool {
		if k.file != nil || k.live == 0 || !k.sparse() || 2*k.live > free || !k.home && (2*k.live > spare || !p.Drains()) {
			return false
		}
		waste, free, spare = waste+k.size-k.live, free-2*k.live, spare-2*k.live
		return true
	})
	return sparse, waste
}

// Usage counts bytes: those that books use, those in packs, and those in packs in the home.
type Usage struct{ Live, Stored, Home int64 }

// Usage is low until all books have been counted.
func (p *Packs) Usage() (u Usage) {
	p.pick(func(_ uint64, k *pack) bool {
		if u.Live, u.Stored = u.Live+k.live, u.Stored+k.size; k.home {
			u.Home += k.size
		}
		return false
	})
	return u
}
