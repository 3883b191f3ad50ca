package replica

import (
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/parcel"
)

// b is put back from a backup that lacks a directory, and says so in a note. It then meets a, and stops
// before it has reported.
func TestNoDepositRestsOnWhatAMembersNoteDenies(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, b, data := n[0], n[1], random(100)
	restore := b.backUp()
	b.ExpectDepot(true)
	a.put("dir/old", random(100))
	w.run(3 * time.Second)
	w.isolate(b)
	restore()
	b.ExpectDepot(true)
	w.visit(b)
	p := w.connect(a, b)
	w.stepUntil(a.peers.anyFlow)
	p.frozen = true
	save, l := a.put("dir/new", data), w.dial(a)
	w.run(5 * time.Second)
	if _, ok := a.Reached(save, Deposited); !ok {
		w.isolate(a)
		w.run(5 * time.Second)
	}
	a.wantLevel(save, Deposited, true)
	l.hangUp()
	w.isolate(a)
	w.visit(b)
	if !b.archive.tree.Shown.Has(save.last) {
		t.Fatal("the save does not show without its author")
	}
}

// The depot loses the parcel of a save, whose bytes come with a link to it.
func TestASaveWhoseBytesComeWithAnotherVersionTakesEffect(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, b, data := n[0], n[1], random(5000)
	var save *Receipt
	w.visit(a, func() { save = a.put("f", data) })
	first := w.depot.Parcels()
	l := w.dial(b)
	l.frozen[lane.Bulk] = true
	w.run(time.Second)
	l.hangUp()
	w.visit(a, func() { a.plan(func(p *folder.Plan) error { return p.Link("f", "g", nil) }) })
	w.depot.Lose(func(data []byte) bool {
		return slices.ContainsFunc(first, func(s *parcel.Sealed) bool { return slices.Equal(s.Data, data) })
	})
	b.reboot()
	w.dial(b)
	if w.run(5 * lossDelay); b.archive.firm.Waiting().Has(save.last) {
		t.Error("the save still waits")
	}
	b.wantFile("g", data)
}

func TestWhatACacheHasRecoveredIsNotLeftAgain(t *testing.T) {
	w, n := newTown(t, "laptop", "cache", "drawer")
	laptop, cache := n[0], n[1]
	cache.cfg.CacheSize = 1 << 20
	cache.reboot()
	for range 3 {
		w.visit(laptop, func() { laptop.put("f", random(200<<10)) })
	}
	w.visit(laptop, func() { laptop.put("f", []byte("overwritten")) })
	w.remove(cache, laptop)
	w.dial(cache)
	w.run(time.Second)
	must.Get(0, cache.recover(laptop))
	for range 8 { // These need the room.
		cache.put("own", random(400<<10))
		cache.remove("own")
		w.run(time.Second)
	}
	if left := cache.Status().Left; left != nil {
		t.Errorf("left again: %+v", left)
	}
}

// The parcel of a move has none of the file's bytes, and the member that had those has lost them.
func TestAMoveIsNoBaseForADeposit(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, b, data := n[0], n[1], random(2<<20)
	w.together(a, b, func() { a.put("f", data) })
	w.visit(a, func() { a.move("f", "g") })
	b.erase("store/chunks")
	b.ExpectDepot(true)
	w.visit(b)
	data = slices.Concat(data[:1<<20], random(100), data[1<<20:])
	save := a.put("g", data)
	w.visit(a)
	a.wantLevel(save, Deposited, true)
	w.dial(b)
	w.run(5 * lossDelay)
	b.wantFile("g", data)
}

// The member's next note takes the place of the one that a has read, and is slow to come.
func TestANoteGoesOnDenyingUntilTheNextIsRead(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, b := n[0], n[1]
	restore := b.backUp()
	b.ExpectDepot(true)
	old := a.put("old", random(100))
	w.run(3 * time.Second)
	w.isolate(b)
	restore()
	b.ExpectDepot(true)
	w.visit(b)
	p := w.connect(a, b)
	w.stepUntil(a.peers.anyFlow)
	p.frozen = true
	w.dial(a)
	denied := func() bool { return !a.sureReports()[0].Headers.Has(old.last) }
	w.stepUntil(denied)
	for _, it := range a.depot.unheard {
		it.Gone = true // as the listing says
	}
	a.mu.Do(a.hearLabels)
	if !denied() {
		t.Error("a deposit may rest on the old report again")
	}
}
