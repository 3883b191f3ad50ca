package chunks

import (
	"cmp"
	"sync"
	"sync/atomic"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/uplink"
	"lockbox/internal/storage/store"
)

// A Writer stores chunks, and keeps them from collection until Release. It is safe for concurrent use.
type Writer struct {
	Stock *Stock
	// Lane is the one that it writes on, until it has written more than a small file holds.
	Lane lane.Lane

	hold store.Hold
	put  atomic.Int64
}

// Put stores one chunk, which can be read at once.
func (w *Writer) Put(id content.ChunkID, sealed []byte) error {
	on := w.Lane
	if w.put.Add(int64(len(sealed))) > uplink.Small {
		on = lane.Bulk
	}
	b := w.Stock.Chunks.Batch(on, &w.hold)
	return w.Stock.finish(b, b.Add(id, sealed))
}

// Release lets go of all that the writer has put, and reports whether there was any.
func (w *Writer) Release() (wrote bool) {
	w.Stock.Chunks.Release(&w.hold)
	return w.put.Load() > 0
}

// A Batch gathers a Writer's chunks into few writes. They can be read once Finish has returned nil.
// It is safe for concurrent use.
type Batch struct {
	w      *Writer
	mu     sync.Mutex
	chunks *store.Batch
	err    error
}

// Batch starts a batch, which the caller ends with Finish.
func (w *Writer) Batch() *Batch { return &Batch{w: w, chunks: w.Stock.Chunks.Batch(w.Lane, &w.hold)} }

// Put adds a chunk. After an error it adds no more.
func (b *Batch) Put(id content.ChunkID, sealed []byte) error {
	b.w.put.Add(int64(len(sealed)))
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.err == nil {
		b.err = b.chunks.Add(id, sealed)
	}
	return b.err
}

// Finish writes what is left.
func (b *Batch) Finish() error { return b.w.Stock.finish(b.chunks, b.err) }

// Take stores chunks that have come from elsewhere, each under its hash. Nothing holds them.
func (s *Stock) Take(l lane.Lane, sealed [][]byte) (stored []uplink.Chunk, err error) {
	b := s.Chunks.Batch(l, nil)
	stored = make([]uplink.Chunk, len(sealed))
	for i := 0; i < len(sealed) && err == nil; i++ {
		stored[i] = uplink.Chunk{ID: content.HashChunk(sealed[i]), Size: int32(len(sealed[i]))}
		err = b.Add(stored[i].ID, sealed[i])
	}
	return stored, s.finish(b, err)
}

// finish ends a batch whose last Add returned err.
func (s *Stock) finish(b *store.Batch, err error) error {
	err = cmp.Or(err, b.Finish())
	s.Wrote(err)
	return err
}
