package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
)

func TestWhatADeviceBringsBackGoesWhenTheOriginalComes(t *testing.T) {
	for since, want := range map[string][]string{"kept": {"f1", "f1"}, "edited": {"f1", "f2"}, "edited long ago": {"f1", "f2"}, "deleted": nil} {
		t.Run(since, func(t *testing.T) {
			t.Parallel()
			w, n := newWorld(t, "sponsor", "returning", "away")
			sponsor, returning, away := n[0], n[1], n[2]
			sponsor.write("f0")
			w.run(time.Second)
			w.isolate(sponsor)
			away.write("f1")
			away.plan(func(p *folder.Plan) error { return p.Link("f", "g", nil) })
			w.run(time.Second)
			w.isolate(away)
			if since == "deleted" {
				away.remove("f")
				away.remove("g")
			} else if since != "kept" {
				away.write("f2")
			}
			if since == "edited long ago" {
				w.ageHistory()
			}
			returning.evictAndRejoin(sponsor)
			w.connect(returning, sponsor)
			if w.run(10 * lossDelay); len(sponsor.texts()) != 3 {
				t.Fatalf("without the original, the folder has %q", sponsor.texts())
			}
			returning.restart(func() {})
			if w.wantEverywhere(n, want...); want != nil {
				sponsor.write("f3")
				w.wantEverywhere(n, "f1", "f3")
			}
		})
	}
}

func TestWhatADeviceBringsBackStaysOnceItHasBeenRenamed(t *testing.T) {
	w, n := newWorld(t, "sponsor", "returning", "away")
	sponsor, returning, away := n[0], n[1], n[2]
	w.isolate(sponsor)
	away.write("f1")
	w.run(time.Second)
	w.isolate(away)
	away.write("f2")
	returning.evictAndRejoin(sponsor)
	w.connect(returning, sponsor)
	w.run(10 * lossDelay)
	sponsor.move("f", "g")
	w.wantEverywhere(n, "f1", "f2")
}

// renamedAsDeleted has a cache rename f, which it lacks, to g while the two holders delete it.
func renamedAsDeleted(t *testing.T) (w *world, n []*node, data []byte) {
	w, n = newWorld(t, "a", "b", "cache")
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
	n[0].remove("f")
	w.run(time.Second)
	return w, n, data
}

func TestRenameThatHasComeTooLateForTheContentIsToldOf(t *testing.T) {
	w, n, _ := renamedAsDeleted(t)
	w.loseHistory(n[:2]...)
	w.isolate(n[1])
	w.connect(n[0], n[2])
	w.run(10 * lossDelay)
	for _, d := range []*node{n[0], n[2]} {
		d.wantNames(1) // The member that is away may have it.
		d.restart(func() {})
	}
	w.connectAll()
	w.run(10 * lossDelay)
	for _, d := range n {
		d.wantNames(1)
		if s := d.Status(); s.Unsynced+s.UnsyncedChanges > 0 || s.Unheld != 1 || s.AbsentThin != 1 {
			t.Errorf("status is %+v", s)
		}
	}
	n[2].wantSync(ErrUnheld)
	n[2].remove("g")
	w.run(10 * lossDelay)
	w.wantEverywhere(n)
	n[2].wantSync(nil)
}

func TestRenameRescuesAFileThatOneMemberStillHas(t *testing.T) {
	w, n, data := renamedAsDeleted(t)
	n[0].expireAll()
	if w.run(5 * time.Second); len(n[0].archive.tree.Past) > 0 {
		t.Fatal("the history is still there")
	}
	w.connect(n[0], n[2])
	w.run(10 * lossDelay)
	w.connectAll()
	w.run(10 * lossDelay)
	n[0].wantFile("g", data)
	if absent := n[2].Status().Absent; absent != 1 {
		t.Errorf("the cache says that it lacks %d files", absent)
	}

	// From now on it is a file like any other, whose loss must not pass in silence.
	n[0].erase("store/chunks")
	n[1].erase("store/chunks")
	w.connectAll()
	w.run(10 * lossDelay)
	for _, d := range n {
		d.wantNames(1)
	}
}

func TestCacheKnowsWhoHoldsACopyThatItHasSetApart(t *testing.T) {
	w, n := newWorld(t, "a", "b", "cache")
	cache := n[2]
	cache.restart(func() { cache.cfg.CacheSize = 1 })
	w.isolate(n[0])
	n[0].put("f", random(1))
	w.connectAll()
	w.isolate(n[0])
	w.isolate(cache)
	n[0].put("f", random(3<<20))
	n[1].put("f", random(3<<20))
	w.connect(n[0], n[1])
	w.run(5 * time.Second)
	w.connectAll()
	w.run(5 * time.Second)
	w.isolate(cache)
	cache.move("f", "g")
	w.run(time.Second)
	if s := cache.Status(); s.Absent != 2 || s.Unheld+s.Unsynced > 0 || s.UnsyncedChanges == 0 {
		t.Errorf("the status is %+v", s)
	}
	for _, e := range must.Get(cache.archive.tree.List("")) {
		if holders := cache.Holders(e.Version); len(holders) != 2 {
			t.Errorf("%s has %d copies", e.Path, len(holders))
		}
	}
}
