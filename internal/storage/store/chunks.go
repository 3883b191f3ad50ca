package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
	"lockbox/internal/base/table"
	"lockbox/internal/rules/content"
)

const (
	chunkDir   = root + "/chunks"
	packSuffix = ".pack"
	// A pack is finished at a thirty-second of the disk, within these bounds: freeing
	// part of one means copying the rest.
	minPack, maxPack = 1 << 20, 64 << 20
	// Bulk data is sent on to the disk in steps of this size, one at a time for
	// each pack. An urgent commit waits behind them, so they are small.
	writeBackStep = 256 << 10
	// The kernel lets one thread at a time extend a file, so busy writers are
	// spread over this many.
	bulkTails = 4
)

func packSize(fsys disk.FS) int64 {
	if _, total, err := fsys.Space(); err == nil && total > 0 {
		return min(max(total/32, minPack), maxPack)
	}
	return maxPack
}

// ErrAbsent reports a chunk that the store does not have.
var ErrAbsent = errors.New("the chunk is not on this disk")

// Chunks holds sealed chunks by their hash, in packs.
type Chunks struct {
	store    *Store
	finished func()
	due      func()
	series   series
	packSize int64
	// mixed is set if Open has found other packs than the table was made for.
	mixed bool
	// The first tail takes the urgent lane, and the rest share the bulk one.
	tails [1 + bulkTails]tail
	turn  atomic.Uint32

	// generation moves whenever chunks that were here may be gone.
	generation atomic.Uint64
	written    atomic.Int64

	// unlisted, with written, counts the bytes that the next run would have to read.
	// It and savedGeneration belong to Save.
	unlisted        int64
	savedGeneration uint64

	// mu keeps the table in step with what the packs have listed, and guards the rest.
	mu    sync.Mutex
	table *table.Table
	holds map[*Hold]struct{}
	// marks has the chunks that have been asked about during a collection.
	marks map[uint64]struct{}
	// doubted has the packs of doubt.go, each with the count of drops after its last.
	doubted  map[uint32]uint64
	drops    uint64
	restored atomic.Bool
}

// chunkKey is the start of a chunk's id, which is all that the table keeps. Reads
// go by it too, so that whatever Has vouches for can be passed on.
type chunkKey [16]byte

func keyOf(id content.ChunkID) chunkKey { return chunkKey(id[:]) }

func (k chunkKey) mark() uint64 { return binary.BigEndian.Uint64(k[:]) }

// Hold keeps the chunks put through it from being collected, until Release.
// The zero Hold is ready to use.
type Hold struct{ packs []uint32 }

// lockTail picks the first tail of a lane that is free, so a lone writer keeps
// to one pack.
func (c *Chunks) lockTail(l lane.Lane) *tail {
	t := &c.tails[0]
	if l == lane.Bulk {
		for i := range bulkTails {
			if t = &c.tails[1+i]; t.mu.TryLock() {
				return t
			}
		}
		t = &c.tails[1+c.turn.Add(1)%bulkTails]
	}
	t.mu.Lock()
	return t
}

// append writes records, and notes where their members now lie.
func (c *Chunks) append(l lane.Lane, records []byte, members []placed, hold *Hold) error {
	t := c.lockTail(l)
	defer t.mu.Unlock()
	if t.active == nil || t.active.size >= c.packSize {
		full := t.active != nil
		if err := t.start(); err != nil {
			return err
		}
		if full {
			c.finished()
		}
	}
	off, err := c.series.append(t.active, records)
	if err != nil {
		return err
	}
	if from, to := int64(off)/writeBackStep, t.active.size/writeBackStep; l == lane.Bulk && to > from {
		c.store.giveWay()
		t.active.handle.WriteBack(from*writeBackStep, (to-from)*writeBackStep)
	}
	c.written.Add(int64(len(records)))
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range members {
		// If two writers raced, the first copy stands: a commit may rely on it.
		loc, _, ok := c.find(m.key)
		if !ok || hold == moving {
			loc = Loc{t.active.num, off + m.Off, m.Len}
			c.list(m.key, loc)
		}
		c.keep(m.key, loc, hold)
	}
	t.active.listed = int64(off) + int64(len(records))
	if c.table.Unsaved() > maxUnsaved {
		c.due()
	}
	return nil
}

// keep records a chunk as being in use. The caller holds c.mu.
func (c *Chunks) keep(key chunkKey, loc Loc, hold *Hold) {
	if c.marks != nil {
		c.marks[key.mark()] = struct{}{}
	}
	if hold == nil || hold == moving {
		return
	}
	if n := len(hold.packs); n == 0 || hold.packs[n-1] != loc.File {
		hold.packs = append(hold.packs, loc.File)
		c.holds[hold] = struct{}{}
	}
}

// Generation returns a number that moves whenever a chunk that Has vouched for
// may be gone, or must be asked about again to be kept.
func (c *Chunks) Generation() uint64 { return c.generation.Load() }

// Written returns the bytes that this run has added to packs.
func (c *Chunks) Written() int64 { return c.written.Load() }

// Release ends a hold.
func (c *Chunks) Release(hold *Hold) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.holds, hold)
	hold.packs = nil
}

// Has reports whether a chunk is stored, and which commit makes it durable.
// Asking keeps the chunk through a collection that is under way.
func (c *Chunks) Has(id content.ChunkID) (commit lane.Lane, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	loc, commit, ok := c.find(keyOf(id))
	if ok {
		c.keep(keyOf(id), loc, nil)
	}
	return commit, ok
}

// FromMedium returns a function that has the next read of a chunk come from the disk, and not from the
// kernel's memory. It does so once for each pack.
func (c *Chunks) FromMedium() func(content.ChunkID) {
	met := map[uint32]bool{}
	return func(id content.ChunkID) {
		c.mu.Lock()
		loc, _, ok := c.find(keyOf(id))
		c.mu.Unlock()
		if ok && !met[loc.File] {
			met[loc.File] = true
			c.series.uncache(loc.File)
		}
	}
}

// Append appends a chunk to buf. A chunk that fails its check is dropped from
// the store, and the error is ErrDamaged. Like Has, it keeps the chunk through a
// collection that is under way: a writer shares what it could read of its base. Nothing else may read buf meanwhile.
func (c *Chunks) Append(buf []byte, id content.ChunkID) ([]byte, error) {
	for {
		c.mu.Lock()
		loc, _, ok := c.find(keyOf(id))
		if ok {
			c.keep(keyOf(id), loc, nil)
		}
		c.mu.Unlock()
		if !ok {
			return buf, ErrAbsent
		}
		grown, err := c.read(buf, keyOf(id), loc)
		if !errors.Is(err, ErrDamaged) {
			return grown, err
		}
		if c.drop(keyOf(id), loc) {
			return buf, ErrDamaged
		}
		// A collection moved it meanwhile.
	}
}

// read appends the chunk at loc to buf. The start of its record is read over buf's end, which is then put
// back, so that the chunk lands in its place and need not be moved.
func (c *Chunks) read(buf []byte, key chunkKey, loc Loc) ([]byte, error) {
	var kept [headerSize + len(content.ChunkID{})]byte
	from := max(0, len(buf)-len(kept))
	end := kept[:copy(kept[:], buf[from:])]
	grown, r, err := c.series.read(loc, buf[:from])
	id, sealed, ok := splitChunk(r)
	copy(buf[from:], end)
	if !ok || keyOf(id) != key {
		return buf, cmp.Or(err, ErrDamaged)
	}
	return append(append(grown[:from], end...), sealed...), nil // Bytes that are in their place are not copied.
}

func splitChunk(r Record) (id content.ChunkID, sealed []byte, ok bool) {
	if r.Kind != kindChunk || len(r.Payload) < len(id) {
		return id, nil, false
	}
	return content.ChunkID(r.Payload), r.Payload[len(id):], true
}

// drop forgets a damaged chunk, unless it no longer lies at loc.
func (c *Chunks) drop(key chunkKey, loc Loc) bool {
	c.mu.Lock()
	now, ok := decodeLoc(c.table.Get(string(key[:])))
	if ok = ok && now == loc; ok {
		c.table.Delete(string(key[:]))
		c.generation.Add(1)
		c.drops++
		c.doubt(loc.File)
	}
	c.mu.Unlock()
	if ok {
		// The next run must find the repair in a later pack than the damage.
		c.FinishPacks()
	}
	return ok
}

// FinishPacks ends the packs being written, so that a collection covers them.
func (c *Chunks) FinishPacks() {
	for l := range c.tails {
		c.tails[l].finish()
	}
}
