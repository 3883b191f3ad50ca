package store

import "lockbox/internal/rules/content"

// A read can fail while the disk is sound, as with a loose cable. So a pack that has lost a chunk
// is doubted, and not written off: no collection takes it, and Check and the next run look in it
// again. That lasts until nothing is missed.

// doubt is called with the chunks' lock.
func (c *Chunks) doubt(pack uint32) {
	if c.doubted == nil {
		c.doubted = map[uint32]uint64{}
	}
	c.doubted[pack] = c.drops
}

func (c *Chunks) isDoubted(pack uint32) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, doubted := c.doubted[pack]
	return doubted
}

// Doubted returns those packs, oldest first.
func (c *Chunks) Doubted() (packs []uint32) {
	for _, pack := range c.Packs() {
		if c.isDoubted(pack) {
			packs = append(packs, pack)
		}
	}
	return packs
}

// Drops counts the chunks that this run has dropped as damaged.
func (c *Chunks) Drops() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.drops
}

// WriteOff says that nothing is missed of what was gone when Drops returned a count.
func (c *Chunks) WriteOff(drops uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for pack, at := range c.doubted {
		if at <= drops {
			delete(c.doubted, pack)
			c.generation.Add(1) // The table is to be saved.
		}
	}
}

// restore lists the sound chunks of a doubted pack that are listed nowhere.
func (c *Chunks) restore(pack uint32, data []byte) {
	for r := range Records(data) {
		id, sealed, ok := splitChunk(r)
		if !ok || content.HashChunk(sealed) != id {
			continue
		}
		c.mu.Lock()
		if _, _, listed := c.find(keyOf(id)); !listed {
			c.list(keyOf(id), Loc{pack, r.Off, r.Len})
			c.keep(keyOf(id), Loc{}, nil)
			c.restored.Store(true)
		}
		c.mu.Unlock()
	}
}

// TakeRestored reports whether Check has found dropped chunks again since the last call.
func (c *Chunks) TakeRestored() bool { return c.restored.Swap(false) }
