package table

// cacheBlocks is the size of each of the cache's two generations.
const cacheBlocks = 384

type blockID struct {
	run   *run
	index int
}

// cache keeps the blocks that were used since it last filled, and the time before.
type cache struct{ young, old map[blockID]block }

func (c *cache) get(at blockID) (block, bool) {
	b, ok := c.young[at]
	if !ok {
		if b, ok = c.old[at]; ok {
			c.put(at, b)
		}
	}
	return b, ok
}

func (c *cache) put(at blockID, b block) {
	if c.young == nil || len(c.young) == cacheBlocks {
		c.young, c.old = map[blockID]block{}, c.young
	}
	c.young[at] = b
}
