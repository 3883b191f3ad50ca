package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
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

// readyBehindACache returns a laptop that the holders of its file have answered by way of a cache.
func readyBehindACache(t *testing.T) (*world, *node) {
	w, cache, laptop, _ := behindACache(t)
	w.connect(cache, laptop)
	w.run(40 * time.Second)
	v := laptop.put("own", random(2<<20)).Versions[0]
	w.run(20 * time.Second)
	defer laptop.AskToTakeOver()()
	w.run(time.Second)
	if count, _ := laptop.Unpassed(); count > 0 || cache.Has(v) {
		t.Fatalf("%d versions are not passed on; the cache has the file: %v", count, cache.Has(v))
	}
	return w, laptop
}

func TestLeaveBehindACacheNeedsAFreshStatement(t *testing.T) {
	t.Parallel()
	for _, holders := range []string{"stay", "leave too", "have gone off"} {
		t.Run("the holders "+holders, func(t *testing.T) {
			w, laptop := readyBehindACache(t)
			for _, holder := range w.nodes[:2] {
				switch holders {
				case "leave too":
					if holder.Depart() == nil {
						t.Fatal("a holder cannot begin to leave")
					}
				case "have gone off":
					w.isolate(holder)
				}
			}
			departure := laptop.Depart()
			if departure == nil || must.Get(departure.Leave(laptop.leaveRecord())) {
				t.Fatal("it must begin to leave, and wait for an answer")
			}
			w.settle()
			left := must.Get(departure.Leave(laptop.leaveRecord()))
			if departure.End(); left != (holders == "stay") {
				t.Errorf("it has left: %v", left)
			}
		})
	}
}
