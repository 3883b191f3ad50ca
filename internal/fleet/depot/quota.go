package depot

// A short disk is a smaller quota, so that devices hear of it before they send.

import (
	"math/bits"
	"sync"
	"time"
)

// measureEvery is how long the disk's answer stands.
const measureEvery = time.Second

// A gauge knows how much the books of all circles could use. That changes little as they fill and empty.
type gauge struct {
	mu                 sync.Mutex
	measured           time.Time
	capacity, headroom int64
}

func (d *Depot) capacity(now time.Time) (capacity, headroom int64) {
	g := &d.gauge
	g.mu.Lock()
	defer g.mu.Unlock()
	if now.Sub(g.measured) >= measureEvery {
		g.capacity, g.headroom = d.packs.Capacity(d.owed.Load() + d.books.Unfiled())
		g.measured = now
	}
	return g.capacity, g.headroom
}

// follow tells the book its log, the time, and what it may hold now. The caller holds the lock.
func (a *account) follow() {
	d, b, now := a.depot, a.book, time.Now()
	a.tally(b.Used(), b.Owed())
	log := d.hub.Log(a.id)
	allowed := d.hub.Quota(log)
	a.noteQuota(allowed)
	quota := allowed
	b.Headroom, b.Elsewhere = 0, 0
	b.Inventories, b.Closed = d.hub.Inventories(log)
	if !d.packs.Drains() {
		capacity, beyond := d.capacity(now)
		room := capacity - (d.used.Load() - a.used)
		b.Inventories = min(b.Inventories, max(rounded(room/4), 1))
		room -= b.InventoryBytes() + b.StrandedBytes()
		quota = min(allowed, max(rounded(room), 1)) // Zero would say that it is off.
		b.Headroom = max(0, min(allowed, rounded(room+beyond))-quota)
	}
	if quota < allowed {
		if others, _ := d.hub.Keepers(a.id); len(others) > 0 {
			b.Elsewhere = allowed
		}
	}
	a.pinched.Store(quota < allowed)
	a.cramped.Store(quota < allowed && a.used > quota/16*13)
	b.Follow(log, quota, now)
}

// rounded gives up under 2% of a size, so that members are not sent a listing for each write to the disk.
func rounded(size int64) int64 {
	if size <= 0 {
		return 0
	}
	noise := max(0, bits.Len64(uint64(size))-7)
	return size >> noise << noise
}

// retell has members hear of any change to a quota that the disk sets.
func (d *Depot) retell() {
	for _, a := range d.accounts() {
		if a.pinched.Load() {
			a.eachTalk((*talk).wake)
		}
	}
}
