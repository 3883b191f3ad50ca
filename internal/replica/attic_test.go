package replica

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/store"
	"lockbox/test/scan"
)

// evictAndRejoin leaves the device unconnected.
func (n *node) evictAndRejoin(sponsor *node) {
	sponsor.evict(n)
	n.joinAgain(sponsor)
}

// wrapsForOthers counts the stored envelopes that are wrapped for any other key.
func (n *node) wrapsForOthers() (count int) {
	must.Get(0, scan.Home(n.cfg.Disk, func(e scan.Envelope) {
		if !slices.Equal(e.Table.Recipients, []circle.DeviceID{n.self}) {
			count++
		}
	}))
	return count
}

func TestReturningDeviceRewrapsBeforeItHasCaughtUp(t *testing.T) {
	w, n := newWorld(t, "b", "a")
	b, a := n[0], n[1]
	a.write("f0")
	w.run(time.Second)
	w.isolate(a)
	a.restart(func() {})
	a.write("f1")
	a.write("g0")
	w.run(time.Second)
	temp := a.home + "/" + store.SuccessorName(store.IndexDir(a.cfg.Tenure))
	must.Get(0, os.WriteFile(temp, must.Get(os.ReadFile(a.storeFiles("index-*/*.seg")[0])), 0o600))
	a.evictAndRejoin(b)

	// The disk fills after one segment.
	creations, full := 0, true
	a.hook(func(call, name string) error {
		if call == "create" && strings.HasSuffix(temp, name) {
			if creations++; creations > 100 {
				full = false
				t.Error("the device tries again without a pause")
			} else if creations > 1 && full {
				return syscall.ENOSPC
			}
		}
		return nil
	})
	w.run(2 * retryTime)
	if a.wrapsForOthers() == 0 {
		t.Fatal("the full disk stopped nothing")
	}
	full = false
	w.run(2 * retryTime)
	if _, err := os.Stat(temp); err == nil || a.wrapsForOthers() > 0 || !a.Status().Returning {
		t.Fatalf("%d old wraps are left; the half-written segment gives %v", a.wrapsForOthers(), err)
	}
	a.restart(func() { a.cfg.KEM = a.cfg.KEM[:1] })
	w.wantEverywhere(n, "f0", "f1", "g0") // What comes back replaces nothing.
	if damaged := a.Status().Damaged; damaged > 0 {
		t.Errorf("%d are called damaged", damaged)
	}
}

func TestAtticIsNotRewrappedWithoutItsKeys(t *testing.T) {
	w, n := newWorld(t, "b", "a")
	b, a := n[0], n[1]
	w.isolate(a)
	a.write("f0")
	w.run(time.Second)
	a.evictAndRejoin(b)
	keys := a.cfg.KEM
	a.restart(func() { a.cfg.KEM = keys[:1] })
	w.run(time.Second)
	a.restart(func() { a.cfg.KEM = keys })
	w.wantEverywhere(n, "f0")
}

func TestReturningDeviceSaysThatItHasLostAHeader(t *testing.T) {
	for _, name := range []string{"plain", "synced", "rewrapped", "rewritten", "twice"} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "b", "a")
			b, a := n[0], n[1]
			text, want := "f1", 0
			if name != "synced" {
				text, want = "f0", 1
				w.isolate(a)
			}
			a.write("f0")
			newest := a.write("f1")
			w.run(time.Second)
			w.isolate(a)
			header := a.stored(newest).Envelope.Header
			a.restart(func() { a.flip("index-*/*.seg", header) })
			if name == "rewritten" {
				a.restart(a.dropIndex)
				a.rewriteFirst()
			}
			if a.evictAndRejoin(b); name == "rewrapped" {
				w.run(time.Second)
			}
			if w.wantEverywhere(n, text); name == "twice" {
				w.isolate(a)
				a.evictAndRejoin(b)
			}
			a.restart(func() {})
			w.wantEverywhere(n, text)
			for range 2 {
				status, report := a.Status(), must.Get(a.Verify(t.Context()))
				if status.Damaged != want || report.Damaged-report.Repaired != want || len(report.Lost) != want {
					t.Fatalf("the status counts %d as damaged, and verify says %+v; want %d", status.Damaged, report, want)
				}
				want = 0 // It has been told.
				a.restart(func() {})
			}
		})
	}
}

func TestLinkThatOnlyAnEvictedDeviceHadComesBack(t *testing.T) {
	for _, edited := range []bool{false, true} {
		w, n := newWorld(t, "b", "a")
		b, a := n[0], n[1]
		a.write("f0")
		w.run(time.Second)
		w.isolate(a)
		a.plan(func(p *folder.Plan) error { return p.Link("f", "g", nil) })
		want := []string{"f0", "f1"}
		if edited {
			a.write("f2")
			want = append(want, "f2")
		}
		b.write("f1")
		a.evictAndRejoin(b)
		w.wantEverywhere(n, want...)
		b.wantFile("g", []byte("f0"))
	}
}

func TestEvictedCacheKeepsItsRenameOfAnAbsentFile(t *testing.T) {
	w, n := newWorld(t, "a", "b", "cache")
	cache, data := n[2], random(3<<20)
	cache.restart(func() { cache.cfg.CacheSize = 1 })
	w.connectAll()
	v := n[0].put("f", data).Versions[0]
	w.run(5 * time.Second)
	cache.collector.Demand()
	if w.run(5 * time.Second); cache.stock.Walker(nil).Whole(v.Content) {
		t.Fatal("the cache has the file")
	}
	w.isolate(cache)
	cache.move("f", "g")
	cache.evictAndRejoin(n[0])
	w.connectAll()
	w.run(10 * lossDelay)
	n[1].wantFile("f", data)
	n[1].wantFile("g", data)
}

func TestSecondDeviceToReturnGivesNoLinkedFileItsOldNamesAgain(t *testing.T) {
	w, n := newWorld(t, "stays", "first", "second")
	stays, first, second := n[0], n[1], n[2]
	w.isolate(stays)
	first.write("f0")
	first.plan(func(p *folder.Plan) error { return p.Link("f", "g", nil) })
	w.run(time.Second)
	w.isolate(first)
	stays.evict(second)
	first.evictAndRejoin(stays)
	w.connect(first, stays)
	w.run(10 * time.Second)
	first.remove("g")
	first.move("f", "h")
	w.run(time.Second)
	second.joinAgain(stays)
	w.wantEverywhere(n, "f0")
	second.wantFile("h", []byte("f0"))
}
