package store

import "lockbox/internal/rules/content"

// Weigh returns the sealed bytes of those of some chunks that are stored.
func (c *Chunks) Weigh(ids []content.ChunkID) (bytes int64) {
	for _, id := range ids {
		c.mu.Lock()
		loc, _, ok := c.find(keyOf(id))
		c.mu.Unlock()
		if ok {
			bytes += int64(loc.Len) - int64(headerSize+len(id))
		}
	}
	return bytes
}
