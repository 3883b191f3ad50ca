package replica

import (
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
	return l.r.putChunk(on, id, sealed, &l.hold)
}

// putChunk is called without the lock.
func (r *Replica) putChunk(l lane.Lane, id content.ChunkID, sealed []byte, hold *store.Hold) error {
	err := r.store.Chunks.Put(l, id, sealed, hold)
	if err != nil {
		r.locked(func() { r.diskError(err) })
		return err
	}
	r.upkeep.written.Add(int64(len(sealed)))
	r.moved.Add(1)
	return nil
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
