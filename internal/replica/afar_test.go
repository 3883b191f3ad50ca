package replica

import (
	"testing"
	"time"
)

func TestCopiesBehindACacheEndASyncAndAllowNoLeave(t *testing.T) {
	w, cache, laptop, _ := behindACache(t)
	link := w.connect(cache, laptop)
	w.run(40 * time.Second)
	laptop.put("own", random(2<<20))
	w.run(20 * time.Second)
	if len(laptop.book.Thin(laptop.archive.owed())) == 0 {
		t.Fatal("the cache has dropped nothing")
	}
	barrier := laptop.Barrier(Synced)
	w.run(time.Second)
	laptop.wantLevel(barrier, Synced, true)
	if s := laptop.Status(); s.Unsynced+s.UnsyncedChanges > 0 {
		t.Errorf("%d files count as only on the laptop", s.Unsynced)
	}
	if unpassed, _ := laptop.Unpassed(); unpassed == 0 || laptop.Depart() != nil {
		t.Error("the laptop may leave on the word of members that it has not met")
	}

	link.urgentOnly = true // The cache would fetch a second copy.
	for _, holder := range w.nodes[:2] {
		w.isolate(holder)
		holder.erase("store/chunks")
	}
	for _, holder := range w.nodes[:2] {
		w.connect(cache, holder).urgentOnly = true
	}
	w.run(time.Second)
	if laptop.Status().Unsynced == 0 {
		t.Error("copies that are lost still count")
	}
	if w.run(2 * maxQueryGap); laptop.Status().Unsynced == 0 {
		t.Error("copies that are lost count again")
	}
}
