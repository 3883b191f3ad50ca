package replica

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/lease"
	"lockbox/internal/rules/tempo"
	"lockbox/internal/rules/uplink"
	"lockbox/internal/storage/chunks"
	"lockbox/internal/storage/store"
)

// Lease is a content.Store whose chunks are safe from collection until
// Release. It is safe for concurrent use.
type Lease struct {
	// unserved is set from opening a file that is not all here until some of it has been read.
	unserved atomic.Bool

	r      *Replica
	lane   lane.Lane
	writer chunks.Writer
	holder lease.Holder
	// streams has the jobs that Stream has begun. The replica's lock guards it.
	streams  []*uplink.Job
	streamed atomic.Bool
	ahead    atomic.Pointer[ahead]

	ctx     context.Context
	cancel  context.CancelFunc
	horizon atomic.Int64
	begun   atomic.Bool // set once Get has returned a chunk
}

// Lease returns a lease that writes on lane l, until it has written more than
// a small file holds.
func (r *Replica) Lease(l lane.Lane) *Lease {
	return &Lease{r: r, lane: l, writer: chunks.Writer{Stock: &r.stock, Lane: l}, ctx: context.Background(), cancel: func() {}}
}

// Replica returns the replica whose chunks the lease keeps.
func (l *Lease) Replica() *Replica { return l.r }

// Put implements content.Store.
func (l *Lease) Put(id content.ChunkID, sealed []byte) error {
	l.awaitRoomToWrite()
	return l.writer.Put(id, sealed)
}

// Batch gives fill a store that gathers chunks into few writes, and reads only
// what is on this disk. They can be read once Batch has returned nil.
func (l *Lease) Batch(fill func(content.Store) error) error {
	written, err := l.batch(fill)
	if err == nil {
		l.ahead.Load().add(written)
	}
	return err
}

func (l *Lease) batch(fill func(content.Store) error) ([]uplink.Chunk, error) {
	b := l.writer.Batch()
	err := fill(batch{local{l}, b})
	written, failure := b.Finish()
	return written, cmp.Or(failure, err)
}

type batch struct {
	local
	chunks *chunks.Batch
}

func (b batch) Put(id content.ChunkID, sealed []byte) error {
	b.awaitRoomToWrite()
	if err := b.chunks.Put(id, sealed); err != nil || !b.r.cache.on() {
		return err
	}
	return b.chunks.Flush() // The wait for room counts only what has been written.
}

func (b batch) Batch(fill func(content.Store) error) error { return fill(b) }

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
func (l *Lease) Pin(ref content.Ref) { l.r.leases.Add(&l.holder, ref, causal.Dot{}) }

// PinEntry is Pin for a file that will be read. It tells the lease whom to ask for
// what is not here. Call it inside View.
func (l *Lease) PinEntry(e *folder.Entry) {
	l.r.leases.Add(&l.holder, e.Content, e.Dot)
	l.r.cache.opened(e.Version)
	l.r.askForCurrent(e)
	l.unserved.Store(!l.r.committer.has(e.Dot))
}

// Release lets go of all that the lease put or pinned.
func (l *Lease) Release() {
	r := l.r
	l.cancel()
	l.endStreams()
	wrote := l.writer.Release()
	if wrote && r.store.Reserve.Check() != nil {
		r.upkeeper.abandon(1) // This may be the very write that filled the disk.
	}
	read, spared := r.leases.Remove(&l.holder)
	if r.upkeeper.abandon(spared); read {
		r.cfg.Wake(Timers)
	}
}

// Stride returns how many files an import should save in its next Change.
func (l *Lease) Stride() int { return l.r.stride.Versions(l.r.cfg.Now(), 2*tempo.ShortStep) }

// Sync returns once the chunks that the lease has put are on the disk, though no version has them.
func (l *Lease) Sync() error { return l.r.store.Commit(lane.Bulk) }

// Holds reports whether all the content under ref is on this disk.
func (l *Lease) Holds(ref content.Ref) bool {
	impatient := l.r.Lease(l.lane).Until(l.ctx)
	defer impatient.Release()
	impatient.Interrupt()
	lacking, _, err := l.r.stock.Absent(ref, impatient)
	return err == nil && len(lacking) == 0
}
