package replica

import (
	"testing"
	"time"

	"lockbox/internal/rules/folder"
)

// leanest has the retentions that keep least.
var leanest = map[string]folder.Retention{"no time": {Age: folder.None}, "no room": {Bytes: folder.None}, "defaults": {}}

func TestNoSettingRemovesWhatAnAbsentMemberHasRenamed(t *testing.T) {
	ends := map[string]func(a *node){
		"deleted":  func(a *node) { a.remove("f") },
		"absorbed": func(a *node) { a.move("f", "o"); a.write("over") },
	}
	for setting, keep := range leanest {
		for ending, end := range ends {
			t.Run(setting+", "+ending, func(t *testing.T) {
				w, n := newWorld(t, "a", "b", "cache")
				a, cache, data := n[0], n[2], random(3<<20)
				for _, d := range n {
					d.restart(func() { d.cfg.Retention = keep })
				}
				w.connectAll()
				a.write("other")
				v := a.put("f", data).Versions[0]
				w.run(5 * time.Second)
				w.isolate(cache)
				cache.erase("store/chunks") // Its last report says that it has the file.
				cache.move("f", "g")
				end(a)
				w.run(time.Second)
				a.restart(func() {})
				w.connect(a, n[1])
				w.ageHistory()
				a.collector.Demand()
				if w.run(5 * time.Second); !a.stock.Walker(nil).Whole(v.Content) {
					t.Fatal("the bytes have gone")
				}
				w.connectAll()
				w.run(10 * lossDelay)
				cache.wantFile("g", data)
			})
		}
	}
}

func TestAnAbsentMemberPinsOneCopyUntilItReturnsOrIsEvicted(t *testing.T) {
	const size = 2 << 20
	for _, ending := range []string{"returns", "is evicted"} {
		t.Run(ending, func(t *testing.T) {
			w, n := newWorld(t, "a", "b", "away")
			a, away := n[0], n[2]
			listed := a.put("f", random(size)).Versions[0]
			w.run(time.Second)
			w.isolate(away)
			for range 5 {
				a.put("f", random(size))
				w.run(time.Second)
			}
			age := func() {
				w.ageHistory()
				a.collector.Demand()
				w.run(5 * time.Second)
			}
			if age(); a.archive.tree.Past.Len() != 1 || !a.archive.tree.Past.Has(listed.Dot) {
				t.Fatalf("history has %v, and the member lists %v", a.archive.tree.Past, listed.Dot)
			}
			a.wantPacksUnder(size * 5 / 2)
			if ending == "returns" {
				w.connectAll()
			} else {
				a.evict(away)
			}
			if age(); len(a.archive.tree.Past) > 0 {
				t.Errorf("history still has %v", a.archive.tree.Past)
			}
			a.wantPacksUnder(size * 3 / 2)
		})
	}
}

func TestAMemberWhoseReportIsLostPinsWhatWasThereUntilItReports(t *testing.T) {
	losses := map[string]func(a *node){
		"index": func(a *node) { a.restart(a.dropIndex) },
		"store": func(a *node) { a.erase("store") },
	}
	for lost, lose := range losses {
		t.Run(lost, func(t *testing.T) {
			w, n := newWorld(t, "a", "b", "cache")
			a, b, cache, data := n[0], n[1], n[2], random(1<<20)
			listed := a.put("f", data).Versions[0]
			w.run(5 * time.Second)
			w.isolate(cache)
			cache.erase("store/chunks")
			cache.move("f", "g")
			lose(a)
			w.connect(a, b)
			w.run(time.Minute)
			a.restart(func() {})
			w.connect(a, b)
			a.remove("f")
			for range 3 {
				a.put("later", random(1<<20))
				w.run(time.Second)
			}
			w.ageHistory()
			a.collector.Demand()
			if w.run(5 * time.Second); a.archive.tree.Past.Len() != 1 || !a.stock.Walker(nil).Whole(listed.Content) {
				t.Fatalf("history has %v, and the member lists %v", a.archive.tree.Past, listed.Dot)
			}
			w.isolate(b)
			w.connect(a, cache)
			w.run(10 * lossDelay)
			cache.wantFile("g", data)
			a.remove("g")
			w.connectAll()
			if w.ageHistory(); len(a.archive.tree.Past) > 0 {
				t.Errorf("history still has %v", a.archive.tree.Past)
			}
		})
	}
}
