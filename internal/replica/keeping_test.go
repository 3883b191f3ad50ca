package replica

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/replica/protocol"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

func TestHistoryKeepsTheNewestWholeVersionOfADamagedFile(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a := n[0]
	oldest, old := a.put("f", random(4<<10)).Versions[0].Dot, a.put("f", random(4<<10)).Versions[0].Dot
	current := a.put("f", random(4<<10))
	w.run(time.Second)
	w.isolate(a)
	a.damage(current)
	a.scrub()
	w.ageHistory()
	if past := a.archive.tree.Past; past.Has(oldest) || !past.Has(old) {
		t.Fatalf("history has %v, want only %v", past, old)
	}
	w.connectAll()
	w.ageHistory()
	if past := a.archive.tree.Past; len(past) > 0 {
		t.Errorf("after the repair, history has %v", past)
	}
}

func TestLargeLastWholeVersionOutlivesTheIndex(t *testing.T) {
	t.Parallel()
	w, n := newWorld(t, "a", "b", "c")
	a, c := n[0], n[2]
	old := a.putLong("f").Versions[0]
	w.run(5 * time.Second)
	w.between(a, c).urgentOnly, w.between(n[1], c).urgentOnly = true, true
	next := a.put("f", random(3<<20)).Versions[0]
	a.write("g0") // This brings the header along.
	w.run(time.Second)
	c.restart(func() {
		c.dropIndex()
		c.cfg.Retention = folder.Retention{Age: folder.None, Bytes: folder.None}
	})
	w.run(10 * time.Second)
	e := must.Get(c.archive.tree.Lookup("f"))
	if e.ID != next.ID {
		t.Fatalf("the successor is not shown\n%s", Describe(c.Replica))
	} else if c.Earlier(&e); e.ID != old.ID {
		t.Errorf("the whole version is not served\n%s", Describe(c.Replica))
	}
}

func TestPinHoldsAFileThatTwoDevicesSaveInQuickSuccession(t *testing.T) {
	w, n := newWorld(t, "a", "b", "cache")
	cache := n[2]
	cache.restart(func() { cache.cfg.CacheSize = 1 })
	w.connectAll()
	first := n[0].put("f", random(4<<10)).Versions[0]
	w.run(time.Second)
	must.Get(0, cache.Pins().Add("f", first.Object()))
	for i := range 2 { // The cache looks at them in the order of their chains.
		w.run(time.Second)
		n[i].put("f", random(4<<10))
		w.settle()
		last := n[1-i].put("f", random(4<<10)).Versions[0].Dot
		w.settle()
		w.run(time.Second)
		held := cache.events[ContentHeld]
		if w.run(5 * time.Second); !cache.book.Content.Has(last) || cache.events[ContentHeld] != held {
			t.Fatalf("the cache keeps trying to drop the file\n%s", Describe(cache.Replica))
		}
	}
}

func TestChunksThatComeWithAKnownHeaderAreNoticed(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	w.isolate(a)
	v := a.put("f", random(200)).Versions[0]
	header := a.forged(protocol.Notes{Pushed: true}, forgery{Meta: v.Meta})
	must.Get(0, a.say(b, header))
	w.run(time.Second)
	must.Get(0, a.say(b, func(frame []byte) []byte {
		return header(must.Get(protocol.AppendChunk(frame, func(b []byte) ([]byte, error) { return a.stock.Append(b, v.Content.ID) })))
	}))
	w.run(time.Second)
	if e := must.Get(b.archive.tree.Lookup("f")); !b.Has(e.Version) {
		t.Errorf("the file is whole on the disk, and still wanted\n%s", Describe(b.Replica))
	}
}

func TestContentThatComesWithAnotherVersionIsNoticed(t *testing.T) {
	w, n := newWorld(t, "a", "gone")
	a, gone := n[0], n[1]
	w.isolate(gone)
	chunk := random(200)
	ref := content.Ref{ID: content.HashChunk(chunk), Size: 100}
	gone.plant(a, nil, forged(1, "unheld", ref))
	w.run(time.Minute)
	gone.plant(a, [][]byte{chunk}, forged(2, "same", ref))
	w.run(10 * time.Second)
	if !a.book.Content.Has(must.Get(a.archive.tree.Lookup("unheld")).Dot) {
		t.Errorf("the file is whole on the disk, and still wanted\n%s", Describe(a.Replica))
	}
}

// verify runs the world while the device verifies.
func (n *node) verify() (report Report) {
	n.w.t.Helper()
	must.Get(0, n.during(func(ctx context.Context) (err error) {
		report, err = n.Verify(ctx)
		return err
	}))
	return report
}

func TestEarlierVersionCanBeRestoredAfterBothHoldersOfItsSuccessorAreLost(t *testing.T) {
	for _, cacheSize := range []int64{0, 64 << 10} {
		w, n := newWorld(t, "a", "b", "survivor")
		a, b, survivor := n[0], n[1], n[2]
		survivor.restart(func() { survivor.cfg.CacheSize = cacheSize })
		w.connectAll()
		old := random(20 << 10)
		a.put("f", old)
		w.run(5 * time.Second)
		w.between(a, survivor).urgentOnly, w.between(b, survivor).urgentOnly = true, true
		a.put("f", random(3<<20))
		a.write("g0") // This brings the header along.
		w.run(time.Second)
		for _, lost := range []*node{a, b} {
			lost.cfg.Retention = folder.Retention{Age: folder.None, Bytes: folder.None}
			lost.erase("store")
		}
		w.connectAll()
		w.run(time.Minute)
		for _, path := range []string{"h", "i", "j", "k"} { // They crowd a cache.
			survivor.put(path, random(20<<10))
		}
		w.ageHistory()
		if _, err := survivor.read("f"); err == nil {
			t.Fatal("an earlier version passes for the synced one")
		}
		survivor.plan(func(p *folder.Plan) error { return p.Restore("f", "") })
		w.run(5 * time.Second)
		a.wantFile("f", old)
	}
}

func TestVerifyDoesNotFailOnErasedHistoryThatIsAboutToBeLetGo(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a := n[0]
	w.isolate(a)
	a.put("f", random(4<<10))
	w.run(time.Second)
	current := random(4 << 10)
	a.put("f", current)
	w.connectAll()
	w.run(5 * time.Second)
	n[1].restart(func() { n[1].cfg.Retention = folder.Retention{Age: folder.None, Bytes: folder.None} })
	w.connectAll()
	w.run(time.Second)
	a.erase("store/chunks")
	if report := a.verify(); len(report.Lost) != 2 {
		t.Fatalf("with a member away, the report is %+v", report)
	}
	w.connect(a, n[1]) // It has yet to report.
	if report := a.verify(); report.Damaged != 1 || report.Repaired != 1 {
		t.Errorf("the report is %+v", report)
	}
	a.wantFile("f", current)
}

func TestPurgeOnAFullDiskOutlivesAKill(t *testing.T) {
	w, n := newWorld(t, "a")
	a, full := n[0], false
	a.put("f", random(1<<20))
	a.put("f", random(1<<10))
	w.run(time.Second)
	a.hook(func(call, name string) error {
		if full = full && (call != "remove" || !strings.HasSuffix(name, ".pack")); full && call == "create" && strings.Contains(name, "index-") {
			return syscall.ENOSPC
		}
		return nil
	})
	w.run(time.Second)
	full = true
	a.mu.Do(func() {
		a.historian.purged.AddAll(a.archive.tree.Past)
		a.collector.Demand()
	})
	if a.Do(Upkeep); full {
		t.Fatal("nothing was freed")
	}
	a.kill()
	a.open()
	if past, damaged := a.archive.tree.Past.Len(), a.wants.damaged.Len(); past+damaged > 0 {
		t.Errorf("%d past versions are back, and %d count as damaged", past, damaged)
	}
}

func TestCheckpointThatComesDuringAnInstallRemovesNothingYet(t *testing.T) {
	w, n := newWorld(t, "a", "b", "away")
	a, away := n[0], n[2]
	replace := func(first, second string) {
		a.write(first)
		a.write(second, "g0")
		a.remove("g")
		w.run(time.Second)
		w.checkpoint(a)
	}
	a.write("f0", "h0")
	w.run(time.Second)
	w.isolate(away)
	replace("f1", "f2")
	w.unreconciled = true
	w.connect(a, away)
	w.run(5 * time.Second)
	w.isolate(away)
	away.stalled, w.unreconciled = true, false
	replace("h1", "h2")
	if !away.archive.staging() {
		t.Fatal("the first checkpoint is not staged")
	}

	next, adopted := a.archive.log.Checkpoints()[0], make(chan struct{})
	extra := 0
	away.mu.Do(func() {
		away.mu.Measure(func() int { return away.archive.rows.Touched() + extra }, folder.StepRows, func(int) {})
	})
	away.Replica.cfg.Tap = func(e Event) {
		if e.Kind != VersionShown {
			return
		}
		away.Replica.cfg.Tap = func(Event) {}
		go away.mu.Do(func() {
			defer close(adopted)
			away.checkpoints.Doomed.AddAll(away.checkpoints.local().Judge(next, nil).Doomed)
			away.checkpoints.adopt(next)
		})
		for !away.mu.Waiting() {
			runtime.Gosched()
		}
		extra += folder.StepRows // The install pauses at its next chance.
	}
	away.mu.Do(away.checkpoints.removeDoomed)
	<-adopted
	away.wantFile("f", []byte("f2"))
	away.wantFile("h", []byte("h0"))
}

func TestLastWholeVersionIsNeverTheOtherSideOfAConflict(t *testing.T) {
	for _, then := range []string{"the copy is deleted", "the copy is saved too", "the copy was deleted first"} {
		w, n := newWorld(t, "a", "b", "c")
		a, b, c := n[0], n[1], n[2]
		a.put("f", random(1000))
		w.run(time.Second)
		w.isolate(b)
		a.put("f", random(1000))
		b.put("f", random(1000))
		w.connectAll()
		w.run(5 * time.Second)
		entries := must.Get(c.archive.tree.List(""))
		own, other := must.Get(c.archive.tree.Lookup("f")), entries[slices.IndexFunc(entries, func(e folder.Entry) bool { return e.ConflictOf != "" })]
		if then == "the copy was deleted first" {
			a.remove(other.Path)
		}
		w.between(a, c).urgentOnly, w.between(b, c).urgentOnly = true, true
		next := a.put("f", random(3<<20)).Versions[0]
		if then == "the copy is saved too" {
			a.put(other.Path, random(3<<20))
		}
		a.write("g0") // This brings the headers along.
		w.run(2 * time.Second)
		w.isolate(c)
		if then == "the copy is deleted" {
			c.remove(other.Path)
		}
		w.ageHistory()
		e := must.Get(c.archive.tree.Lookup("f"))
		if e.ID != next.ID {
			t.Fatalf("%s: the successor is not shown", then)
		} else if c.Earlier(&e); e.ID != own.ID {
			t.Errorf("%s: f does not read as its last whole version; as the copy: %v", then, e.ID == other.ID)
		}
	}
}
