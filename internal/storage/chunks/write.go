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
	b := Batch{w: w}
	_ = b.Put(id, sealed) // Finish returns it.
	_, err := b.Finish()
	return err
}

// Release lets go of all that the writer has put, and reports whether there was any.
func (w *Writer) Release() (wrote bool) {
	w.Stock.Chunks.Release(&w.hold)
	return w.put.Load() > 0
}

// A Batch gathers a Writer's chunks into few writes. They can be read once Finish has returned nil.
// It is safe for concurrent use.
type Batch struct {
	w *Writer

	mu     sync.Mutex
	lane   lane.Lane
	open   *store.Batch // nil until the first chunk
	chunks []uplink.Chunk
	err    error
}

// Batch starts a batch, which the caller ends with Finish.
func (w *Writer) Batch() *Batch { return &Batch{w: w} }

// Put adds a chunk. After an error it adds no more.
func (b *Batch) Put(id content.ChunkID, sealed []byte) error {
	on := b.w.Lane
	if b.w.put.Add(int64(len(sealed))) > uplink.Small {
		on = lane.Bulk
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if on != b.lane {
		b.close()
	}
	if b.err != nil {
		return b.err
	} else if b.open == nil {
		b.lane, b.open = on, b.w.Stock.Chunks.Batch(on, &b.w.hold)
	}
	b.chunks, b.err = append(b.chunks, uplink.Chunk{ID: id, Size: int32(len(sealed))}), b.open.Add(id, sealed)
	return b.err
}

// Flush writes what has been put so far.
func (b *Batch) Flush() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.close()
	return b.err
}

// Finish writes what is left, and returns the chunks that were put.
func (b *Batch) Finish() ([]uplink.Chunk, error) {
	b.close()
	return b.chunks, b.err
}

func (b *Batch) close() {
	if b.open != nil {
		b.open, b.err = nil, b.w.Stock.finish(b.open, b.err)
	}
}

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
