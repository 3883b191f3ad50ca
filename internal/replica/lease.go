package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/tempo"
	"lockbox/internal/rules/uplink"
	"lockbox/internal/storage/fetch"
	"lockbox/internal/storage/store"
)

// Lease is a content.Store whose chunks are safe from collection until
// Release. It is safe for concurrent use.
type Lease struct {
	r    *Replica
	lane lane.Lane
	hold store.Hold
	put  atomic.Int64
	// streams has the jobs that Stream has begun. The replica's lock guards it.
	streams  []*uplink.Job
	streamed atomic.Bool

	ctx     context.Context
	cancel  context.CancelFunc
	horizon atomic.Int64
}

// leases holds what readers and editors have pinned.
type leases struct {
	mu   sync.Mutex
	pins map[*Lease][]leased
	// demanded has the chunks that each has asked peers for, and has yet to read.
	demanded map[*Lease][]content.ChunkID
	read     causal.Set
	// noticed is the last step of the store's growth that space has been told of.
	noticed atomic.Int64
	// abandoned is set when a writer has let go of its chunks on a full disk.
	abandoned atomic.Bool
}

// Lease returns a lease that writes on lane l, until it has written more than
// a small file holds.
func (r *Replica) Lease(l lane.Lane) *Lease {
	return &Lease{r: r, lane: l, ctx: context.Background(), cancel: func() {}}
}

// Replica returns the replica whose chunks the lease keeps.
func (l *Lease) Replica() *Replica { return l.r }

// Put implements content.Store.
func (l *Lease) Put(id content.ChunkID, sealed []byte) error {
	l.awaitRoomToWrite()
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
	b.awaitRoomToWrite()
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

// Pin keeps the content under ref. Call it inside the View or Change that found
// ref, or while something else keeps it.
func (l *Lease) Pin(ref content.Ref) { l.r.leases.add(l, leased{ref: ref}) }

// PinEntry is Pin for a file that will be read. It tells the lease whom to ask for
// what is not here. Call it inside View.
func (l *Lease) PinEntry(e *folder.Entry) {
	l.r.leases.add(l, leased{e.Content, e.Dot})
	l.r.cache.opened(e.Version)
}

// Release lets go of all that the lease put or pinned.
func (l *Lease) Release() {
	r := l.r
	l.cancel()
	l.endStreams()
	r.store.Chunks.Release(&l.hold)
	if l.put.Load() > 0 && r.store.Reserve.Check() != nil {
		r.leases.abandoned.Store(true) // This may be the very write that filled the disk.
		r.cfg.Wake(Upkeep)
	}
	r.leases.remove(l)
}

// leased is some content, and a version that has it, if one is known.
type leased struct {
	ref content.Ref
	dot causal.Dot
}

func (all *leases) add(l *Lease, pin leased) {
	if !pin.ref.Stored() {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.pins == nil {
		all.pins = map[*Lease][]leased{}
	}
	all.pins[l] = append(all.pins[l], pin)
}

func (all *leases) remove(l *Lease) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if pins := all.pins[l]; all.demanded[l] != nil && pins[len(pins)-1].dot != (causal.Dot{}) {
		all.read.Add(pins[len(pins)-1].dot)
		l.r.cfg.Wake(Timers)
	}
	delete(all.pins, l)
	delete(all.demanded, l)
}

// file returns what a lease has last pinned.
func (all *leases) file(l *Lease) (last leased) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if pins := all.pins[l]; len(pins) > 0 {
		last = pins[len(pins)-1]
	}
	return last
}

// noteDemand keeps a chunk for a while, and returns the file that it is of.
func (all *leases) noteDemand(l *Lease, id content.ChunkID) leased {
	file := all.file(l)
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.demanded == nil {
		all.demanded = map[*Lease][]content.ChunkID{}
	}
	if ids := all.demanded[l]; len(all.pins[l]) > 0 && !slices.Contains(ids, id) {
		all.demanded[l] = append(ids[max(0, len(ids)+1-keptDemands):], id)
	}
	return file
}

func (all *leases) noteRead(l *Lease, id content.ChunkID) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if i := slices.Index(all.demanded[l], id); i >= 0 {
		all.demanded[l] = slices.Delete(all.demanded[l], i, i+1)
	}
}

// takeRead returns the versions of which readers have fetched some and then let go.
func (all *leases) takeRead() (dots causal.Set) {
	all.mu.Lock()
	defer all.mu.Unlock()
	dots, all.read = all.read, nil
	return dots
}

// open returns the versions that are being read or edited.
func (all *leases) open() (dots causal.Set) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, pins := range all.pins {
		for _, pin := range pins {
			if pin.dot != (causal.Dot{}) {
				dots.Add(pin.dot)
			}
		}
	}
	return dots
}

// pinned returns what a collection must keep. Of the passing versions, which can be
// fetched again, that is only the chunks that are about to be read.
func (all *leases) pinned(passing causal.Set) (refs []content.Ref) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for l, pins := range all.pins {
		for _, pin := range pins {
			if !passing.Has(pin.dot) {
				refs = append(refs, pin.ref)
			}
		}
		for _, id := range all.demanded[l] {
			refs = append(refs, content.Ref{ID: id})
		}
	}
	return refs
}

// Stride returns how many files an import should save in its next Change.
func (l *Lease) Stride() int { return l.r.stride.Versions(l.r.cfg.Now(), 2*tempo.ShortStep) }
