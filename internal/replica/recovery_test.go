package replica

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/must"
)

func TestKilledCacheKeepsACopyThatItHasVouchedFor(t *testing.T) {
	w, n := newWorld(t, "a", "b", "cache")
	a, cache, data := n[0], n[2], random(2<<20)
	cache.restart(func() { cache.cfg.CacheSize = 2400 << 10 })
	a.put("other", random(1300<<10)) // With a cache under half full, a start parks nothing.
	w.connectAll()
	w.run(5 * time.Second)
	w.isolate(cache)
	v := a.put("f", data).Versions[0]
	w.run(time.Second)
	w.connectAll()
	if w.run(2 * snapshotDelay); !cache.cache.parked.Has(v.Dot) {
		t.Fatal("the cache has not left the file to the others")
	}
	w.isolate(n[1]) // The cache cannot drop.
	cache.wantFile("f", data)
	w.stepUntil(func() bool { return a.book.Peer(cache.self).Content.Has(v.Dot) })
	cache.kill()
	cache.open()
	cache.mu.Do(cache.collector.Urge)
	w.run(5 * time.Second)
	cache.wantFile("f", data)
}

func TestDamagedCopyOnATightDiskIsKeptAndMended(t *testing.T) {
	for name, free := range map[string]int64{"room for the repair": 1 << 20, "none": 1} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "a", "b")
			a, b, data := n[0], n[1], random(10<<20)
			room := int64(90 << 20)
			b.restart(func() { b.cfg.Disk = tightDisk{b.cfg.Disk, &room} }) // Its packs are small.
			w.connectAll()
			receipt := a.put("f", data)
			w.run(time.Second)
			room = free
			w.run(2 * time.Second)
			b.damage(receipt)
			b.scrub()
			w.run(2 * time.Second)
			b.mu.Do(b.collector.Urge)
			w.run(2 * time.Second)
			if s := b.Status(); s.Stored < 10<<20 || (s.Damaged == 0) != (free > 1) {
				t.Errorf("%d bytes are left, and %d files are damaged", s.Stored, s.Damaged)
			}
		})
	}
}

func TestFolderIsPassedOnAfterTheCheckpointsAreLost(t *testing.T) {
	for _, running := range []bool{false, true} {
		w, n := newWorld(t, "a", "b", "new")
		a := n[0]
		w.isolate(n[2])
		a.write("f0")
		a.write("f1", "g0", "h0")
		a.remove("h")
		w.run(time.Second)
		a.mu.Do(func() {
			a.historian.purged.AddAll(a.archive.tree.Past)
			a.collector.Demand()
		})
		w.checkpoint(a)
		w.run(5 * time.Second)
		lose := func() { must.Get(0, os.Remove(a.storeFiles("index-*/checkpoints")[0])) }
		if w.isolate(n[1]); running {
			lose()
			a.verify()
			if len(a.storeFiles("index-*/checkpoints")) == 0 {
				t.Error("verify has passed without the file")
			}
			lose = func() {}
		}
		must.Get(0, a.Close())
		w.step()
		if lose(); !running {
			if _, err := Open(a.cfg); !errors.Is(err, ErrRebuild) {
				t.Fatalf("the start has not noticed: %v", err)
			}
		}
		a.open()
		a.evict(n[1])
		w.connect(a, n[2])
		w.run(20 * time.Second)
		w.isolate(a)
		n[2].wantFile("f", []byte("f1"))
		n[2].wantFile("g", []byte("g0"))
	}
}

func TestStoreThatHasLostItsHeadersDeniesNothing(t *testing.T) {
	for name, patterns := range map[string][]string{
		"segments and index": {"index-*/*.seg", "index-*/table*"},
		"packs too":          {"index-*/*.seg", "index-*/table*", "chunks/*"},
		"of an old release":  {"index-*/*.seg", "index-*/table*", "index-*/root", "../root-record"},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "a", "b")
			a := n[0]
			a.write("f0")
			w.run(time.Second)
			a.restart(func() {
				must.Get(0, os.WriteFile(a.storeFiles("index-*")[0]+"/filled", nil, 0o600)) // It counts if there is no record.
				for _, pattern := range patterns {
					for _, file := range a.storeFiles(pattern) {
						must.Get(0, os.Remove(file))
					}
				}
			})
			w.run(5 * time.Second)
			a.wantDoubt("f")
			w.connectAll()
			w.run(3 * time.Second)
			a.wantFile("f", []byte("f0"))
		})
	}
}

func TestStaleMemberDoesNotEndARefill(t *testing.T) {
	w, n := newWorld(t, "a", "b", "stale")
	a := n[0]
	a.write("f0")
	w.run(time.Second)
	w.isolate(n[2])
	a.write("f1")
	w.run(2 * recordDelay)
	a.kill()
	must.Get(0, os.RemoveAll(a.storeFiles("")[0]))
	a.open()
	w.connect(a, n[2])
	w.run(5 * time.Second)
	a.wantDoubt("f")
	w.connectAll()
	a.wantFile("f", []byte("f1"))
}

func TestUnsyncedSaveDoesNotHoldUpARefill(t *testing.T) {
	w, n := newWorld(t, "a", "b", "in a drawer")
	a := n[0]
	a.write("f0")
	w.run(time.Second)
	w.isolate(a)
	a.write("f1")
	w.run(2 * recordDelay)
	a.erase("store")
	w.connect(a, n[1])
	w.run(5 * time.Second)
	a.wantFile("f", []byte("f0"))
}

func TestPinnedFileKeepsItsEarlierVersionOverAKill(t *testing.T) {
	for _, rebuilt := range []bool{false, true} {
		w, n := newWorld(t, "a", "b", "cache")
		a, cache := n[0], n[2]
		cache.restart(func() { cache.cfg.CacheSize = 1 })
		old := a.put("f", random(2<<20)).Versions[0]
		w.connectAll()
		cache.pinPath("f")
		w.run(2 * snapshotDelay)
		w.between(a, cache).urgentOnly, w.between(n[1], cache).urgentOnly = true, true
		a.put("f", random(2<<20))
		a.write("g0") // This brings the header along.
		if w.run(2 * time.Second); !cache.earlier.Dots().Has(old.Dot) {
			t.Fatal("the earlier version is not kept")
		}
		if cache.kill(); rebuilt {
			cache.dropIndex()
		}
		if cache.open(); !cache.earlier.Dots().Has(old.Dot) {
			t.Errorf("rebuilt %t: it is plain history", rebuilt)
		}
	}
}

func TestPurgeOnAFullDiskThatIsKilledHalfWayLeavesNoDamage(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, full := n[0], false
	a.put("f", random(1<<20))
	a.put("f", random(1<<10))
	w.run(time.Second)
	a.hook(func(call, name string) error {
		if full && call == "create" && strings.Contains(name, "index-") && strings.Contains(name, "table") {
			return syscall.ENOSPC
		}
		return nil
	})
	w.run(5 * time.Second)
	full = true
	a.mu.Do(func() {
		a.historian.purged.AddAll(a.archive.tree.Past)
		a.collector.Demand()
	})
	if a.Do(Upkeep); a.Status().Stored > 1<<19 {
		t.Fatal("nothing was freed")
	}
	a.kill()
	full = false
	a.open()
	if past, damaged := a.archive.tree.Past.Len(), a.wants.damaged.Len(); past+damaged > 0 {
		t.Errorf("%d past versions are back, and %d count as damaged", past, damaged)
	}
}
