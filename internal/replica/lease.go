package replica

import (
	"cmp"
	"sync"
	"sync/atomic"

	"lockbox/internal/content"
	"lockbox/internal/lane"
	"lockbox/internal/store"
)

// Lease is a content.Store whose chunks are safe from collection until
// Release. It is safe for concurrent use.
type Lease struct {
	r    *Replica
	lane lane.Lane
	hold store.Hold
	put  atomic.Int64
}

// leases holds what readers and editors have pinned.
type leases struct {
	mu   sync.Mutex
	pins map[*Lease][]content.Ref
}

// Lease returns a lease that writes on lane l, until it has written more than
// a small file holds.
func (r *Replica) Lease(l lane.Lane) *Lease { return &Lease{r: r, lane: l} }

// Put implements content.Store.
func (l *Lease) Put(id content.ChunkID, sealed []byte) error {
	on := l.lane
	if l.put.Add(int64(len(sealed))) > smallFile+smallFile/16 {
		on = lane.Bulk
	}
	b := l.r.store.Chunks.Batch(on, &l.hold)
	return l.r.finishBatch(b, b.Add(id, sealed), len(sealed))
}

// finishBatch ends a batch of size bytes, whose last Add returned err. It is
// called without the lock.
func (r *Replica) finishBatch(b *store.Batch, err error, size int) error {
	if err = cmp.Or(err, b.Finish()); err != nil {
		r.locked(func() { r.diskError(err) })
	}
	r.upkeep.written.Add(int64(size))
	r.moved.Add(1)
	return err
}

// Batch gives fill a store that gathers chunks into few writes. They can be
// read once Batch has returned nil.
func (l *Lease) Batch(fill func(content.Store) error) error {
	b := &batch{Lease: l, chunks: l.r.store.Chunks.Batch(l.lane, &l.hold)}
	err := fill(b)
	l.put.Add(int64(b.size))
	return cmp.Or(l.r.finishBatch(b.chunks, b.err, b.size), err)
}

type batch struct {
	*Lease
	mu     sync.Mutex
	chunks *store.Batch
	size   int
	err    error
}

func (b *batch) Put(id content.ChunkID, sealed []byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.size += len(sealed); b.err == nil {
		b.err = b.chunks.Add(id, sealed)
	}
	return b.err
}

// Get implements content.Store. A damaged chunk gives ErrDamaged, and starts a
// repair.
func (l *Lease) Get(id content.ChunkID, buf []byte) ([]byte, error) {
	return l.r.appendChunk(buf[:0], id)
}

// Pin keeps the content under ref. Call it inside the View or Change that found
// ref, or while something else keeps it.
func (l *Lease) Pin(ref content.Ref) {
	if !ref.Stored() {
		return
	}
	all := &l.r.leases
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.pins == nil {
		all.pins = map[*Lease][]content.Ref{}
	}
	all.pins[l] = append(all.pins[l], ref)
}

// Release lets go of all that the lease put or pinned.
func (l *Lease) Release() {
	l.r.store.Chunks.Release(&l.hold)
	if l.put.Load() > 0 && l.r.store.Reserve.Check() != nil {
		// This may be the very write that filled the disk.
		l.r.upkeep.written.Add(l.put.Load())
		l.r.cfg.Wake(Upkeep)
	}
	l.r.leases.mu.Lock()
	defer l.r.leases.mu.Unlock()
	delete(l.r.leases.pins, l)
}

func (all *leases) pinned() (refs []content.Ref) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, pins := range all.pins {
		refs = append(refs, pins...)
	}
	return refs
}
