package replica

import (
	"fmt"
	"testing"
	"time"

	"lockbox/internal/base/must"
)

func TestARefillTakesHalfTheQuotaAndGoesOnPastADrawer(t *testing.T) {
	w, n := newTown(t, "emptied", "b", "drawer")
	a, b, files := n[0], n[1], map[string][]byte{}
	w.depot.SetQuota(1 << 20)
	w.connectAll()
	for i := range 20 {
		name := fmt.Sprint("old", i)
		files[name] = random(70_000)
		b.put(name, files[name])
	}
	w.run(5 * time.Second)
	w.isolate(a)
	w.isolate(b)
	a.erase("store")
	a.ExpectDepot(true)
	w.shift(a, b)

	files["new"] = random(300_000)
	w.visit(b, func() { b.put("new", files["new"]) })
	if s := b.Status(); s.Deposited != 1 {
		t.Errorf("the refill has kept a new save out: %+v", s.Depot)
	}
	w.shift(a, b, a, b, a, b, a)
	a.wantCurrent()
	for name, data := range files {
		a.wantFile(name, data)
	}
}

// The parcels stay for the drawer, so each start reads their labels again, and those have spent nonces.
func TestSavesAreSyncedByNoteThoughOldParcelsStay(t *testing.T) {
	w, n := newTown(t, "a", "b", "drawer")
	a, b := n[0], n[1]
	for i := range 4 {
		w.visit(a, func() { a.put(fmt.Sprint(i), random(5000)) })
		for _, n := range []*node{b, b, a} {
			n.reboot()
			w.shift(n)
		}
		a.wantUnsynced(0)
	}
}

func TestAFillIsCutShortBesideAMemberThatLacksTheFilesToo(t *testing.T) {
	w, n := newTown(t, "laptop", "office")
	laptop, data := n[0], random(3<<20)
	w.together(laptop, n[1], func() { laptop.put("paper", data) })
	desk, server := w.newcomer(laptop, 0), w.newcomer(laptop, 0)
	must.Get(0, desk.Merge(laptop.Log().Since(nil)))
	for range 3 {
		w.connect(desk, server)
		w.run(depotDialTime)
		l := w.dial(server)
		w.shift(desk)
		l.hangUp()
		w.isolate(desk)
		w.shift(laptop)
	}
	desk.wantFile("paper", data)
}
