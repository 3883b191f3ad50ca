package store

import (
	"lockbox/internal/base/lane"
	"lockbox/internal/base/pool"
	"lockbox/internal/rules/content"
)

// Batch gathers chunks so that they take one write. It is not safe for
// concurrent use.
type Batch struct {
	chunks *Chunks
	lane   lane.Lane
	hold   *Hold

	records []byte
	members []placed // with offsets into records
}

const (
	// maxBatch is the size at which a batch writes itself out.
	maxBatch = 512 << 10
	// batchSpace is allocated in one step: append would get there in twenty.
	batchSpace = maxBatch + content.MaxChunk + 1<<10
)

var batches pool.Pool[Batch]

// Batch starts a batch, which the caller ends with Finish. hold may be nil.
func (c *Chunks) Batch(l lane.Lane, hold *Hold) *Batch {
	b := batches.Get()
	b.chunks, b.lane, b.hold = c, l, hold
	return b
}

// Add adds a chunk whose id the caller has computed. It is in the store only
// once Finish has succeeded.
func (b *Batch) Add(id content.ChunkID, sealed []byte) error {
	c := b.chunks
	c.mu.Lock()
	loc, _, stored := c.find(keyOf(id))
	if stored {
		c.keep(keyOf(id), loc, b.hold)
	}
	c.mu.Unlock()
	if stored {
		return nil
	}
	if err := c.store.Reserve.Check(); err != nil {
		return err
	}
	start := len(b.records)
	if b.lane == lane.Bulk && cap(b.records) < batchSpace {
		b.records = append(make([]byte, 0, batchSpace), b.records...)
	}
	b.records = AppendRecord(b.records, kindChunk, func(b []byte) []byte { return append(append(b, id[:]...), sealed...) })
	b.members = append(b.members, placed{keyOf(id), Loc{Off: uint32(start), Len: uint32(len(b.records) - start)}})
	if len(b.records) >= maxBatch {
		return b.write()
	}
	return nil
}

func (b *Batch) write() (err error) {
	if len(b.members) > 0 {
		err = b.chunks.append(b.lane, b.records, b.members, b.hold)
	}
	b.records, b.members = b.records[:0], b.members[:0]
	return err
}

// Finish writes what is left. The batch must not be used again.
func (b *Batch) Finish() error {
	err := b.write()
	b.chunks, b.hold = nil, nil
	batches.Put(b)
	return err
}
