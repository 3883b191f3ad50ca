package replica

import (
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/replica/protocol"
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
	header := a.parcels(protocol.Notes{Pushed: true}, forgery{Meta: v.Meta})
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
