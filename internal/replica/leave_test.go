package replica

import (
	"errors"
	"testing"
	"time"

	"lockbox/internal/base/must"
)

func (n *node) leaveRecord() []byte {
	draft := must.Get(n.Log().Leave(n.self))
	must.Get(0, draft.Sign(n.cfg.Sign))
	return draft.Marshal()
}

func TestTheLastTwoHoldersCannotBothLeave(t *testing.T) {
	w, n := newWorld(t, "a", "b", "off")
	a, b := n[0], n[1]
	w.isolate(n[2])
	a.put("f", random(1000))
	w.run(time.Second)
	first, second := a.Depart(), b.Depart()
	for range 2 { // Before they have heard of each other, and after.
		if must.Get(first.Leave(a.leaveRecord())) || must.Get(second.Leave(b.leaveRecord())) {
			t.Fatal("one has left on the word of the other, which is leaving")
		}
		w.settle()
	}
	second.End()
	if w.settle(); !must.Get(first.Leave(a.leaveRecord())) {
		t.Fatal("it cannot leave, though the other stays")
	}
	first.End()
	if w.settle(); b.Depart() != nil {
		t.Error("the last holder may leave")
	}
}

func TestLeaveWaitsForNobodyThatItDoesNotCountOn(t *testing.T) {
	w, n := newWorld(t, "a", "b", "paused")
	a := n[0]
	a.put("f", random(1000))
	w.run(time.Second)
	w.between(a, n[2]).frozen = true
	departure := a.Depart()
	defer departure.End()
	if w.settle(); !must.Get(departure.Leave(a.leaveRecord())) {
		t.Error("it has not left")
	}
}

func TestHoldersThatAreApartLeaveOnlyOnceAMemberInReachHasTheFile(t *testing.T) {
	w, n := newWorld(t, "a", "b", "cache")
	a, b, cache := n[0], n[1], n[2]
	cache.restart(func() { cache.cfg.CacheSize = 1 })
	w.connectAll()
	data := random(3 << 20)
	a.put("f", data)
	w.run(5 * time.Second)
	cache.collector.Demand()
	w.run(5 * time.Second)
	w.isolate(b)
	w.run(2 * reconnectTime)
	if count, _ := a.Unpassed(); count != 1 || a.Depart() != nil || b.Depart() != nil {
		t.Fatal("one may leave on the word of the other, which is out of reach")
	}
	end := a.AskToTakeOver()
	w.run(5 * time.Second)
	end()
	w.run(time.Second)
	departure := a.Depart()
	if w.settle(); departure == nil || !must.Get(departure.Leave(a.leaveRecord())) {
		t.Fatal("it cannot leave")
	}
	departure.End()
	w.isolate(cache)
	w.run(time.Minute)
	cache.wantFile("f", data)
}

func TestLeaveNeedsNobodyInReachIfEveryMemberHasTheFiles(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c")
	a := n[0]
	a.put("f", random(1000))
	w.run(time.Second)
	w.isolate(a)
	w.run(2 * reconnectTime)
	if departure := a.Depart(); departure == nil || !must.Get(departure.Leave(a.leaveRecord())) {
		t.Error("it has not left")
	}
}

func TestCacheTakesOverWhatTwoOfflineMembersHold(t *testing.T) {
	w, n := newWorld(t, "a", "b", "c", "cache")
	a, cache := n[0], n[3]
	cache.restart(func() { cache.cfg.CacheSize = 1 })
	w.connectAll()
	v := a.put("f", random(3<<20)).Versions[0]
	w.run(10 * time.Second)
	w.isolate(n[1])
	w.isolate(n[2])
	if w.run(2 * reconnectTime); cache.Has(v) {
		t.Fatal("the cache has the file")
	}
	defer a.AskToTakeOver()()
	w.run(5 * time.Second)
	if count, _ := a.Unpassed(); count > 0 || !cache.Has(v) {
		t.Errorf("the cache has not taken it\n%s", Describe(cache.Replica))
	}
}

func TestNobodyLeavesOnAReportFromBeforeAPause(t *testing.T) {
	for paused := range 2 {
		w, n := newWorld(t, "a", "b")
		n[0].put("f", random(1000))
		w.run(time.Second)
		n[1].erase("store")
		n[paused].SetPaused(true)
		if w.connectAll(); n[0].Depart() != nil {
			t.Errorf("with %s paused, the only holder may leave", n[paused].name)
		}
	}
}

func TestLeaveFirstCollectsWhatNoOtherCan(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop, data := n[0], n[1], random(3<<20)
	desktop.SetMetered(true)
	w.visit(laptop, func() { laptop.put("thesis", data) })
	replacement := w.newcomer(desktop, 0)
	w.connect(desktop, replacement)
	w.visit(desktop, func() {
		if desktop.Depart() != nil {
			t.Fatal("it may leave, and the depot would drop the thesis")
		}
		must.Get(0, desktop.during(desktop.CollectEntrusted))
	})
	w.run(2 * time.Second)
	if replacement.wantFile("thesis", data); desktop.Depart() == nil {
		t.Fatal("it may not leave")
	}
}

func TestLeaveDropsNoDepositThatCannotBeAdmittedYet(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	restore := desktop.backUp()
	w.isolate(desktop)
	w.together(laptop, desktop, func() { laptop.put("f", random(100)) })
	w.visit(laptop, func() { laptop.put("f", random(100)) })
	restore()
	w.visit(desktop, func() {
		if err := desktop.during(desktop.CollectEntrusted); !errors.Is(err, errEntrusted) || desktop.Depart() != nil {
			t.Fatalf("it may leave: %v", err)
		}
	})
}
