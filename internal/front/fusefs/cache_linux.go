package fusefs

import "time"

// The kernel's clock stands still during a sleep, so what it has cached must run out first.

// close ends the grants, and returns when the last of them runs out.
func (c *kernelCache) close() time.Time {
	const kernelTick = 20 * time.Millisecond
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	return c.until.Add(kernelTick)
}

func (c *kernelCache) reopen() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = false
}
