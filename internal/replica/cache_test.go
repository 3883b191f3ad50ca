package replica

import (
	"bytes"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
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
