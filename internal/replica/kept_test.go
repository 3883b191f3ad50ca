package replica

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/must"
)

// pinPath has the device keep what is at a path.
func (n *node) pinPath(path string) {
	e := must.Get(n.archive.tree.Lookup(path))
	must.Get(0, n.pins.Add(path, e.Object()))
}

func TestSyncWaitsForWhatACacheHasComeToNeed(t *testing.T) {
	for name, change := range map[string]func(n []*node){
		"it is moved into a pin": func(n []*node) { n[0].move("talk", "trip/talk") },
		"a holder is evicted":    func(n []*node) { n[2].evict(n[1]) },
	} {
		w, n := newWorld(t, "a", "b", "cache")
		a, cache := n[0], n[2]
		cache.restart(func() { cache.cfg.CacheSize = 1 })
		a.mkdir("trip")
		a.mkdir("talk")
		v := a.put("talk/slides", random(2<<20)).Versions[0]
		w.run(time.Second)
		w.connectAll()
		cache.pinPath("trip")
		if w.run(5 * time.Second); !cache.cache.parked.Has(v.Dot) {
			t.Fatal("the cache has not left the file to the others")
		}
		change(n)
		w.settle()
		barrier := cache.Barrier(Synced)
		w.stepUntil(func() bool { _, ok := cache.Reached(barrier, Synced); return ok })
		if !cache.book.Content.Has(v.Dot) {
			t.Errorf("%s, and sync ends without the file", name)
		}
	}
}

func TestFilesThatDoNotFitAreNamedAndLeaveTheMargin(t *testing.T) {
	for _, size := range []int{2 << 20, 10_000} {
		w, n := newWorld(t, "a", "b", "tight")
		tight, free := n[2], int64(4<<20)
		tight.restart(func() { tight.cfg.Disk = tightDisk{tight.cfg.Disk, &free} })
		w.connectAll()
		must.Get(0, tight.Unfitting())
		n[0].put("film", random(size))
		w.run(5 * time.Second)
		if err := tight.Unfitting(); !errors.Is(err, syscall.ENOSPC) || !strings.Contains(fmt.Sprint(err), "film") || tight.Status().Stored > 0 {
			t.Errorf("%d bytes: %v, with %d stored", size, err, tight.Status().Stored)
		}
	}
}
