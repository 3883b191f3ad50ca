package replica

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"lockbox/internal/causal"
	"lockbox/internal/content"
	"lockbox/internal/fetch"
	"lockbox/internal/folder"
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
	of   atomic.Pointer[causal.Dot]
}

// leases holds what readers and editors have pinned.
type leases struct {
	mu   sync.Mutex
	pins map[*Lease][]content.Ref
	// noticed is the last step of the store's growth that space has been told of.
	noticed atomic.Int64
	// abandoned is set when a writer has let go of its chunks on a full disk.
	abandoned atomic.Bool
}

// Lease returns a lease that writes on lane l, until it has written more than
// a small file holds.
func (r *Replica) Lease(l lane.Lane) *Lease { return &Lease{r: r, lane: l} }

// Put implements content.Store.
func (l *Lease) Put(id content.ChunkID, sealed []byte) error {
	on := l.lane
	if l.put.Add(int64(len(sealed))) > fetch.Small+fetch.Small/16 {
		on = lane.Bulk
	}
	b := l.r.store.Chunks.Batch(on, &l.hold)
	return l.r.space.finishBatch(b, b.Add(id, sealed))
}

// Batch gives fill a store that gathers chunks into few writes, and reads only
// what is on this disk. They can be read once Batch has returned nil.
func (l *Lease) Batch(fill func(content.Store) error) error {
	b := &batch{local: local{l}, chunks: l.r.store.Chunks.Batch(l.lane, &l.hold)}
	err := fill(b)
	l.put.Add(int64(b.size))
	return cmp.Or(l.r.space.finishBatch(b.chunks, b.err), err)
}

type batch struct {
	local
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

// Local returns the lease as a store that never waits for a peer.
func (l *Lease) Local() content.Store { return local{l} }

type local struct{ *Lease }

func (l local) Get(id content.ChunkID, buf []byte) ([]byte, error) {
	buf, err := l.r.stock.Append(buf[:0], id)
	if errors.Is(err, store.ErrDamaged) {
		return buf, ErrDamaged
	} else if errors.Is(err, store.ErrAbsent) {
		return buf, ErrNotHere
	}
	return buf, err
}

// Get implements content.Store. A chunk that is absent or damaged is fetched at
// once, ahead of all other work. The error is ErrNotHere or ErrDamaged if no peer
// in reach supplies it. It is called without the replica's lock.
func (l *Lease) Get(id content.ChunkID, buf []byte) ([]byte, error) {
	buf, first := local{l}.Get(id, buf)
	if !errors.Is(first, ErrNotHere) && !errors.Is(first, ErrDamaged) {
		return buf, first
	}
	<-l.Demand(id)
	buf, err := local{l}.Get(id, buf)
	if errors.Is(err, ErrNotHere) {
		err = l.explain(first)
	}
	return buf, err
}

func (l *Lease) dot() causal.Dot {
	if d := l.of.Load(); d != nil {
		return *d
	}
	return causal.Dot{}
}

// Demand asks the peers for a chunk. The channel is closed once it is here, or none
// has supplied it.
func (l *Lease) Demand(id content.ChunkID) <-chan struct{} {
	l.r.mu.Lock()
	defer l.r.mu.Unlock()
	return l.r.wants.fetcher.Demand(id, l.dot()).Done
}

// explain says why some content is not here, and who has it.
func (l *Lease) explain(err error) error {
	r, d := l.r, l.dot()
	r.mu.Lock()
	defer r.mu.Unlock()
	if stopped := r.health.check(); stopped != nil {
		return stopped
	} else if r.committer.has(d) {
		r.wants.noteDamage()
		return ErrDamaged
	} else if r.wants.damaged.Has(d) || errors.Is(err, ErrDamaged) {
		return ErrDamaged
	} else if full := r.store.Reserve.Check(); full != nil && r.peers.anyFlow() {
		return full
	}
	var names []string
	for _, id := range r.book.Holders(d) {
		device, _ := r.log.Device(id)
		names = append(names, fmt.Sprintf("%q", device.Name))
	}
	if names == nil {
		return err
	}
	return fmt.Errorf("%w: bring %s online", err, strings.Join(names, " or "))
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

// PinEntry is Pin for a file that will be read. It tells the lease whom to ask for
// what is not here.
func (l *Lease) PinEntry(e *folder.Entry) {
	l.Pin(e.Content)
	l.of.Store(new(e.Dot))
}

// Release lets go of all that the lease put or pinned.
func (l *Lease) Release() {
	l.r.store.Chunks.Release(&l.hold)
	if l.put.Load() > 0 && l.r.store.Reserve.Check() != nil {
		l.r.leases.abandoned.Store(true) // This may be the very write that filled the disk.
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
