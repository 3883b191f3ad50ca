package replica

import (
	"context"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/parcel"
)

func TestASaveJustAfterTheDialIsDeposited(t *testing.T) {
	w, n := newTown(t, "a", "b")
	w.dial(n[0])
	save := n[0].write("f0")
	w.run(time.Second)
	n[0].wantLevel(save, Deposited, true)
}

func TestAnIdleDepotIsAsked(t *testing.T) {
	w, n := newTown(t, "a", "b")
	w.dial(n[0])
	w.run(2 * noteDelay)
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	if asked, err := n[0].Collect(impatient); err == nil {
		t.Errorf("it has not waited for an answer, and has asked %v", asked)
	}
}

func TestARenameBeforeAJoinIsNotCalledDeposited(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a := n[0]
	a.write("f0")
	w.meet(a, n[1])
	w.isolate(a)
	rename := a.move("f", "g")
	w.run(time.Second)
	w.admit(a, "c")
	a.wantLevel(rename, Deposited, false)
}

func TestAParcelThatFollowsALostOneGoes(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, b := n[0], n[1]
	w.visit(a, func() { a.write("f0") })
	first := w.depot.Parcels()
	w.visit(a, func() { a.write("f1") })
	for _, lost := range first {
		w.depot.Lose(func(data []byte) bool { return string(data) == string(lost.Data) })
	}
	w.visit(b)
	w.wantParcels(2)
	w.now = w.now.Add(orphanTime + time.Hour)
	w.depot.Tend()
	w.visit(b)
	w.wantParcels(0)
	w.visit(a)
	w.visit(b)
	b.wantFile("f", must.Get(a.read("f")))
}

func TestLeftWorkThatACheckpointListsIsNotCalledStored(t *testing.T) {
	w, n := newTown(t, "laptop", "other", "desktop")
	laptop, other, desktop := n[0], n[1], n[2]
	w.visit(laptop, func() { laptop.write("f0") })
	w.meet(laptop, other)
	w.checkpointAll(laptop)
	desktop.checkpoints.keep(laptop.archive.log.Checkpoints()[0], func() bool { return true })
	w.isolate(laptop)
	w.remove(desktop, laptop)
	w.visit(desktop)
	w.visit(desktop, func() {
		must.Get(0, desktop.during(func(ctx context.Context) error { _, err := desktop.TakeLeft(ctx, laptop.self, time.Time{}); return err }))
	})
	w.remove(desktop, other)
	w.visit(desktop)
	w.run(time.Minute)
	desktop.wantFile("f", []byte("f0"))
}

func TestAParcelWhoseContentIsLostGoes(t *testing.T) {
	w, n := newTown(t, "a", "b")
	w.visit(n[0], func() { n[0].put("f", random(20<<10)) })
	w.depot.Lose(func(data []byte) bool { _, err := parcel.Parse(data); return err != nil })
	w.visit(n[1])
	w.wantParcels(1)
	w.now = w.now.Add(orphanTime + time.Hour)
	w.visit(n[1])
	w.wantParcels(0)
}

func TestACheckpointIsNotDepositedForAPeerThatHasIt(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a := n[0]
	w.connect(a, n[1])
	w.checkpointAll(a)
	a.mu.Do(func() {
		a.peers.sessions[0].theirs.Full = true
		if due := a.lackedAway().Checkpoints; len(a.checkpoints.ids) == 0 || len(due) > 0 {
			t.Errorf("%d of %d are due", len(due), len(a.checkpoints.ids))
		}
	})
}

func TestASaveDoesNotRestOnWhatOnlyAnEvictedMemberHad(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a := n[0]
	a.mkdir("dir")
	w.meet(a, n[1])
	w.isolate(a)
	c := w.admit(a, "c")
	w.remove(a, n[1])
	var save *Receipt
	w.visit(a, func() { save = a.put("dir/f", []byte("f0")) })
	a.wantLevel(save, Deposited, true)
	must.Get(0, c.Merge(a.Log().Since(nil)))
	if w.visit(c); !c.book.Content.Has(save.last) {
		t.Error("no member can take the save that was called deposited:", Describe(c.Replica))
	}
}
