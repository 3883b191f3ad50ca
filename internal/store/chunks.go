package store

import (
	"errors"
	"sync"
	"sync/atomic"

	"lockbox/internal/content"
	"lockbox/internal/lane"
)

const (
	chunkDir   = root + "/chunks"
	packSuffix = ".pack"
	packSize   = 64 << 20
	// Bulk data is sent on to the disk in steps of this size, one at a time for
	// each pack. An urgent commit waits behind them, so they are small.
	writeBackStep = 256 << 10
	// The kernel lets one thread at a time extend a file, so busy writers are
	// spread over this many.
	bulkTails = 4
)

// ErrAbsent reports a chunk that the store does not have.
var ErrAbsent = errors.New("the chunk is not on this disk")

// Chunks holds sealed chunks by their hash, in packs.
type Chunks struct {
	store    *Store
	finished func()
	series   series
	// The first tail takes the urgent lane, and the rest share the bulk one.
	tails [1 + bulkTails]tail
	turn  atomic.Uint32

	mu    sync.Mutex
	slots map[chunkKey]slot
	holds map[*Hold]struct{}
	// listed has the packs whose listing is on disk.
	listed map[uint32]bool
	cycle  uint8 // counts collections
}

// chunkKey is the start of a chunk's id, which is all that memory keeps. Reads
// go by it too, so that whatever Has vouches for can be passed on.
type chunkKey [16]byte

func keyOf(id content.ChunkID) chunkKey { return chunkKey(id[:]) }

type slot struct {
	Loc
	touched uint8 // the last cycle in which the chunk was asked about
	bulk    bool
}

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
	if t.active == nil || t.active.size >= packSize {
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
		t.active.handle.WriteBack(from*writeBackStep, (to-from)*writeBackStep)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range members {
		// If two writers raced, the first copy stands: a commit may rely on it.
		s, ok := c.slots[m.key]
		if !ok || hold == moving {
			s = slot{Loc: Loc{t.active.num, off + m.Off, m.Len}, bulk: l == lane.Bulk}
		}
		c.keep(m.key, s, hold)
	}
	return nil
}

// keep records a chunk as being in use. The caller holds c.mu.
func (c *Chunks) keep(key chunkKey, s slot, hold *Hold) {
	s.touched = c.cycle
	c.slots[key] = s
	if hold == nil || hold == moving {
		return
	}
	if n := len(hold.packs); n == 0 || hold.packs[n-1] != s.File {
		hold.packs = append(hold.packs, s.File)
		c.holds[hold] = struct{}{}
	}
}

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
	s, ok := c.slots[keyOf(id)]
	if ok && s.touched != c.cycle {
		c.keep(keyOf(id), s, nil)
	}
	c.mu.Unlock()
	if !ok || !s.bulk {
		return lane.Urgent, ok
	}
	c.series.mu.Lock()
	defer c.series.mu.Unlock()
	if f := c.series.files[s.File]; f != nil && f.synced >= int64(s.Off+s.Len) {
		return lane.Urgent, true
	}
	return lane.Bulk, true
}

// Append appends a chunk to buf. A chunk that fails its check is dropped from
// the store, and the error is ErrDamaged.
func (c *Chunks) Append(buf []byte, id content.ChunkID) ([]byte, error) {
	for {
		c.mu.Lock()
		s, ok := c.slots[keyOf(id)]
		c.mu.Unlock()
		if !ok {
			return buf, ErrAbsent
		}
		grown, r, err := c.series.read(s.Loc, buf)
		if got, sealed, ok := splitChunk(r); ok && keyOf(got) == keyOf(id) {
			return append(grown[:len(buf)], sealed...), nil
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return buf, err
		}
		if c.drop(keyOf(id), s.Loc) {
			return buf, ErrDamaged
		}
		// A collection moved it meanwhile.
	}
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
	s, ok := c.slots[key]
	if ok = ok && s.Loc == loc; ok {
		delete(c.slots, key)
	}
	c.mu.Unlock()
	if ok {
		// The next run must not trust the listing, and must find the repair
		// in a later pack than the damage.
		c.unlist(loc.File)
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
