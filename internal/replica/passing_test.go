package replica

import (
	"fmt"
	"testing"
	"time"
)

// behindACache returns a laptop that is off, while a cache has the headers of some files that two others hold.
func behindACache(t *testing.T) (w *world, cache, laptop *node, files map[string][]byte) {
	w, n := newWorld(t, "a", "b", "cache", "laptop")
	cache, laptop, files = n[2], n[3], map[string][]byte{}
	cache.restart(func() { cache.cfg.CacheSize = 1 << 20 })
	w.connectAll()
	w.isolate(laptop)
	w.isolate(cache)
	for i, size := range []int{3 << 20, 900_000, 2 << 20, 100_000, 900_000, 900_000} {
		name := fmt.Sprint(i)
		files[name] = random(size)
		n[0].put(name, files[name])
	}
	w.run(time.Second)
	w.connect(cache, n[0])
	w.connect(cache, n[1])
	w.run(10 * time.Second)
	if len(cache.cache.parked) == 0 {
		t.Fatal("the cache has every file")
	}
	return w, cache, laptop, files
}

func TestACachePassesOnWhatItDoesNotKeep(t *testing.T) {
	w, cache, laptop, files := behindACache(t)
	w.connect(cache, laptop)
	for range 40 {
		if w.run(time.Second); cache.peers.passing().Len() > 2 {
			t.Fatalf("the cache holds %v at once", cache.peers.passing())
		}
	}
	for name, data := range files {
		laptop.wantFile(name, data)
	}
	if held := cache.book.Content.Intersect(cache.archive.tree.Files).Len(); held > 2 {
		t.Errorf("the cache has kept %d files", held)
	}
}

func TestACacheFetchesNothingForAMemberThatReachesAHolder(t *testing.T) {
	w, cache, laptop, _ := behindACache(t)
	w.connect(cache, laptop)
	w.run(time.Second)
	w.connect(w.nodes[0], laptop).urgentOnly = true
	for range 10 {
		if w.run(time.Second); len(cache.peers.passing()) > 0 {
			t.Fatalf("the cache fetches %v", cache.peers.passing())
		}
	}
}
