//go:build linux || darwin

package fusefs

import (
	"sync"
	"time"
)

// cacheTime is how long the kernel may trust a name or attributes. Changes are pushed to it, but not those that a
// sleeping device has yet to hear of. So it is shorter than any sleep, and than logind's warning of one. Missing names are never cached.
const cacheTime = 3 * time.Second

// A kernelCache follows for how long the kernel may answer by itself.
type kernelCache struct {
	mu     sync.Mutex
	until  time.Time
	closed bool
}

// grant returns the time for which it may keep an answer.
func (c *kernelCache) grant() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return 0
	}
	c.until = time.Now().Add(cacheTime)
	return cacheTime
}
