package replica

import (
	"bytes"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/replica/fence"
)

func TestCacheFreesWhatComesAfterItHasGivenUpAFetch(t *testing.T) {
	w, n := newWorld(t, "a", "b", "cache")
	a, b, cache := n[0], n[1], n[2]
	cache.restart(func() { cache.cfg.CacheSize = 1 })
	w.isolate(b)
	w.connect(a, cache)
	w.run(time.Minute)
	w.between(a, cache).urgentOnly = true
	a.put("f", random(3<<20))
	a.write("g0") // This brings the header along.
	w.run(time.Second)
	w.connect(a, b)
	w.connect(b, cache)
	w.between(b, cache).urgentOnly = true
	w.run(2 * time.Second)
	lease := cache.Lease(lane.Bulk) // These stand for the chunks that were on their way.
	_, _, err := w.codec.Write(lease, bytes.NewReader(random(2<<20)))
	must.Get(0, err)
	lease.Release()
	if w.run(time.Minute); cache.Status().Stored > 1<<20 {
		t.Errorf("it stores %d bytes\n%s", cache.Status().Stored, Describe(cache.Replica))
	}
}

// A read that ends meanwhile has the cache vouch for a leaving file again.
func TestCacheDropsOnAfterAllThatWasLeavingHasStayed(t *testing.T) {
	w, n := newWorld(t, "a", "b", "cache")
	cache := n[2]
	cache.restart(func() { cache.cfg.CacheSize = 1 })
	w.connectAll()
	saved := cache.put("f", random(2<<20)).Versions[0]
	w.stepUntil(func() bool { return len(cache.fence.Leaving()) > 0 })
	cache.mu.Do(func() { cache.wants.consider(saved, nil) })
	if w.run(fence.AnswerTime / 4); cache.Status().Stored > 1<<20 {
		t.Errorf("it stores %d bytes\n%s", cache.Status().Stored, Describe(cache.Replica))
	}
}
