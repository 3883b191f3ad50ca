package replica

import (
	"testing"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/folder"
)

func TestHistoryOutlivesAFastClock(t *testing.T) {
	w, n := newWorld(t, "a")
	a := n[0]
	old := a.put("f", random(1000)).Versions[0].Dot
	a.put("f", random(1000))
	w.run(time.Second)
	const year = 365 * 24 * time.Hour
	for _, leap := range []time.Duration{year, time.Hour, -year} {
		a.restart(func() { w.now = w.now.Add(leap) })
		if w.run(5 * time.Second); !a.archive.tree.Past.Has(old) {
			t.Fatalf("a leap of %v has emptied history", leap)
		}
	}
	a.restart(func() { w.now = w.now.Add(folder.DefaultAge) })
	if w.ageHistory(); a.archive.tree.Past.Has(old) {
		t.Error("history is kept for good")
	}
}

func TestAFastClockThinsNoRecentSaves(t *testing.T) {
	w, n := newWorld(t, "a")
	a := n[0]
	for range 30 {
		a.put("f", random(100))
		w.run(time.Minute)
	}
	a.restart(func() {})
	w.run(5 * time.Second)
	recent := a.archive.tree.Past.Len()
	a.restart(func() { w.now = w.now.Add(365 * 24 * time.Hour) })
	if w.run(5 * time.Second); a.archive.tree.Past.Len() != recent || recent < 29 {
		t.Fatalf("the leap has left %d of %d versions", a.archive.tree.Past.Len(), recent)
	}
	w.now = w.now.Add(25 * time.Hour)
	if w.run(5 * time.Second); a.archive.tree.Past.Len() > 12 {
		t.Errorf("a day later there are still %d", a.archive.tree.Past.Len())
	}
}

func TestDeletionOnAFullDiskTakesTheEarlierVersionsAlong(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, free := n[0], int64(1<<40)
	a.restart(func() { a.cfg.Disk = tightDisk{a.cfg.Disk, &free} })
	w.connectAll()
	data := random(2 << 20)
	a.put("f", data)
	other := a.put("other", random(1000)).Versions[0].Dot
	w.run(time.Second)
	a.put("f", append(data, "one more line"...))
	a.put("other", random(1000))
	w.run(time.Second)
	free = 1 << 20
	w.run(2 * time.Second)
	a.remove("f")
	if w.run(10 * time.Second); a.Status().Stored > 1<<20 || !a.archive.tree.Past.Has(other) {
		t.Errorf("it stores %d bytes\n%s", a.Status().Stored, Describe(a.Replica))
	}
}

func TestDeletionOnATightDiskLeavesWhatAThiefReplaced(t *testing.T) {
	w, n := newWorld(t, "a", "thief")
	a, thief, free := n[0], n[1], int64(1<<40)
	a.restart(func() { a.cfg.Disk = tightDisk{a.cfg.Disk, &free} })
	w.connectAll()
	var good causal.Set
	for _, author := range n {
		good.Add(author.put("f", random(1000)).Versions[0].Dot)
		w.run(time.Second)
	}
	thief.put("f", random(2<<20))
	w.run(5 * time.Second)
	a.evict(thief)
	free = 1 << 20
	w.run(2 * time.Second)
	a.remove("f")
	if w.run(10 * time.Second); a.Status().Stored > 1<<20 || !a.archive.tree.Past.Includes(good) {
		t.Errorf("it stores %d bytes, and should keep %v\n%s", a.Status().Stored, good, Describe(a.Replica))
	}
}

func TestSaveThatDeletesFirstKeepsEarlierVersionsOnALowDisk(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, free := n[0], int64(4<<20)
	a.restart(func() { a.cfg.Disk = tightDisk{a.cfg.Disk, &free} })
	w.connectAll()
	first := a.put("f", random(1000)).Versions[0].Dot
	w.run(time.Second)
	a.put("f", random(1000))
	w.run(time.Second)
	a.remove("f")
	a.put("f", random(1000))
	if w.run(10 * time.Second); !a.archive.tree.Past.Has(first) {
		t.Errorf("its history is gone\n%s", Describe(a.Replica))
	}
}

func TestAStartExpiresHistoryUnprompted(t *testing.T) {
	w, n := newWorld(t, "a")
	a := n[0]
	old := a.put("f", random(1000)).Versions[0].Dot
	a.put("f", random(1000))
	w.run(time.Second)
	for day := 1; day <= 31; day++ {
		a.restart(func() { w.now = w.now.Add(24*time.Hour - time.Minute) })
		if w.run(5 * time.Second); a.archive.tree.Past.Has(old) != (day <= 30) {
			t.Fatalf("after the start on day %d, history has %v", day, a.archive.tree.Past)
		}
	}
}
