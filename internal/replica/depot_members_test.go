package replica

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/parcel"
)

// lostLaptop has a laptop save twice, a minute apart, and be evicted before anyone has collected.
func lostLaptop(t *testing.T) (w *town, n []*node, early, late []byte, between time.Time) {
	w, n = newTown(t, "laptop", "desktop", "third")
	early, late = random(2<<20), random(100)
	w.visit(n[0], func() { n[0].put("early", early) })
	between = w.now
	w.now = w.now.Add(time.Minute)
	w.visit(n[0], func() { n[0].put("late", late) })
	w.remove(n[1], n[0])
	must.Get(0, n[2].Merge(n[1].Log().Since(nil)))
	for _, other := range n[1:] {
		w.visit(other)
		if s := other.Status(); s.Files != 0 || !slices.Equal(s.Left, []LeftWork{{n[0].self, 2}}) {
			t.Fatalf("%s has %d files, and counts as left %v", other.name, s.Files, s.Left)
		}
	}
	return w, n, early, late, between
}

func TestARemovedDevicesWorkIsTakenOnlyWhenAskedFor(t *testing.T) {
	w, n, early, late, between := lostLaptop(t)
	laptop, desktop := n[0].self, n[1]
	take := func(before time.Time) func() {
		return func() {
			must.Get(0, desktop.during(func(ctx context.Context) error {
				taken, err := desktop.TakeLeft(ctx, laptop, before)
				if taken != 1 {
					t.Errorf("took %d changes", taken)
				}
				return err
			}))
		}
	}
	w.visit(desktop, func() {
		must.Get(0, desktop.during(func(ctx context.Context) error {
			list, err := desktop.LeftBy(ctx, laptop)
			if len(list) != 2 || list[0].Path != "early" || list[0].Size != 2<<20 || list[1].Path != "late" || desktop.Status().Files != 0 {
				t.Errorf("listed %+v", list)
			}
			return err
		}))
	}, take(between))
	desktop.wantFile("early", early)
	if s := desktop.Status(); s.Files != 1 || s.Unsynced != 1 || s.Deposited != 1 || s.Left[0].Changes != 1 {
		t.Fatalf("%+v", s)
	}
	w.visit(desktop, take(time.Time{}))
	w.visit(n[2])
	n[2].wantFile("early", early)
	n[2].wantFile("late", late)
	if w.wantParcels(0); n[2].Status().Left != nil {
		t.Fatal("what has been recovered still counts as left")
	}
}

func TestARemovedDevicesWorkIsDiscardedForAll(t *testing.T) {
	w, n, _, _, _ := lostLaptop(t)
	if _, err := n[1].DiscardLeft(t.Context(), n[2].self); err == nil {
		t.Fatal("a member's parcels were discarded")
	}
	w.visit(n[1], func() {
		must.Get(0, n[1].during(func(ctx context.Context) error { _, err := n[1].DiscardLeft(ctx, n[0].self); return err }))
	})
	w.visit(n[2])
	if w.wantParcels(0); n[2].Status().Left != nil || n[2].Status().Files != 0 {
		t.Fatalf("%+v", n[2].Status())
	}
}

func TestWhatARemovedDeviceDepositedIsDepositedAgain(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "third")
	first, second := random(5000), random(5000)
	w.visit(n[0], func() { n[0].put("first", first); n[0].put("second", random(10)) })
	w.visit(n[1], func() { n[1].put("second", second) })
	w.remove(n[1], n[0])
	must.Get(0, n[2].Merge(n[1].Log().Since(nil)))
	if s := n[1].Status(); s.Deposited != 0 {
		t.Fatalf("%d files count as deposited, though they follow a removed device's parcel", s.Deposited)
	}
	w.visit(n[2]) // The desktop's parcel has to wait.
	w.visit(n[1])
	w.visit(n[2])
	n[2].wantFile("first", first)
	n[2].wantFile("second", second)
	w.wantParcels(0)
}

func TestAnEvictionOrASleepEndsTheSession(t *testing.T) {
	w, n := newTown(t, "a", "b", "c")
	a := n[0]
	for _, end := range []func(){func() { a.evict(n[2]) }, func() { a.TalkFor(time.Second); w.now = w.now.Add(time.Hour) }} {
		l := w.dial(a)
		w.run(time.Second)
		a.put("f", random(300<<10))
		l.send(lane.Urgent)
		if end(); l.send(lane.Urgent) || !l.reset.Load() {
			t.Fatal("the session goes on")
		}
		w.depot.SetLog(a.Log())
	}
	if l := w.dial(a); l.send(lane.Urgent) {
		t.Fatal("a device with no leave to talk has greeted a depot")
	}
}

func TestANewcomerIsDepositedForButNotFilled(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, b := n[0], n[1]
	w.connect(a, b)
	a.put("old", random(2<<20))
	w.run(time.Second)
	w.isolate(a)
	data := random(5000)
	w.visit(a, func() { a.put("new", data) })

	c := w.newcomer(b, 1<<20)
	w.connect(b, c)
	w.run(depotDialTime + time.Second)
	w.isolate(c)

	if l := w.visit(b); l.up > 100<<10 {
		t.Fatalf("b deposited %d bytes", l.up)
	}
	if l := w.visit(c); l.up > 100<<10 {
		t.Fatalf("c deposited %d bytes", l.up)
	}
	c.wantFile("new", data)
}

func TestARestoredMemberIsDepositedForAgain(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, b, data := n[0], n[1], random(5000)
	restore := b.backUp()
	w.isolate(b)
	var save *Receipt
	w.visit(a, func() { save = a.put("f", data) })
	w.visit(b)
	replay := w.depot.Copy(2)
	w.visit(a)
	a.wantLevel(save, Synced, true)

	restore()
	w.visit(b)
	w.visit(a)
	honest := w.depot
	w.depot = replay
	if w.visit(a); a.Status().Unsynced != 1 {
		t.Fatal("a report from before the restore counts again")
	}
	w.depot = honest
	w.visit(b)
	b.wantFile("f", data)
	if w.visit(a); a.Status().Unsynced != 0 {
		t.Fatal("the save is not synced again")
	}
}

func TestARebuiltIndexDepositsNothingAgain(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a := n[0]
	w.connect(a, n[1])
	a.put("old", random(2<<20))
	w.run(time.Second)
	a.reboot(a.dropIndex)
	var save *Receipt
	if l := w.visit(a, func() { save = a.put("old", random(100)) }); l.up > 100<<10 {
		t.Fatalf("deposited %d bytes", l.up)
	}
	a.wantLevel(save, Deposited, true)
}

func TestNobodyLeavesOnAReportFromTheDepot(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a := n[0]
	w.visit(a, func() { a.put("f", random(5000)) })
	w.visit(n[1])
	w.visit(a)
	if a.reboot(); a.Status().Unsynced != 0 || a.Depart() != nil {
		t.Fatalf("%d files are unsynced, or the device may leave", a.Status().Unsynced)
	}
	if w.connectAll(); a.Depart() == nil {
		t.Fatal("the device may not leave, though the two have met")
	}
}

func TestACacheReadsFromTheDepotAndIsNoCopy(t *testing.T) {
	w, n := newTown(t, "a", "b", "cache")
	cache, data := n[2], random(3<<20)
	cache.cfg.CacheSize = 1 << 20
	cache.reboot()
	w.visit(n[0], func() { n[0].put("f", data) })
	w.visit(n[1])
	w.connect(cache, n[0]).urgentOnly = true
	w.connect(cache, n[1]).urgentOnly = true
	w.run(5 * time.Second)
	w.isolate(cache)
	if l := w.visit(cache); l.down > 100<<10 {
		t.Fatalf("the cache fetched %d bytes", l.down)
	}
	if l := w.visit(n[0]); l.up > 100<<10 || w.parcels() == 0 {
		t.Fatalf("%d bytes were deposited again, and %d parcels are left", l.up, w.parcels())
	}
	w.visit(cache, func() { cache.wantFile("f", data) })
}

func TestACircleOfOneDepositsNothing(t *testing.T) {
	w, n := newTown(t, "alone")
	var save *Receipt
	w.visit(n[0], func() { save = n[0].put("f", random(5000)) })
	if n[0].wantLevel(save, Deposited, false); len(w.depot.Parcels()) > 0 {
		t.Fatal("something was deposited")
	}
}

func TestDevicesThatNeverMeetForgetOldHeaders(t *testing.T) {
	w, n := newTown(t, "a", "b", "drawer")
	for _, n := range n {
		n.cfg.CheckpointAfter, n.cfg.Retention.Age = 8, folder.None
		n.reboot()
	}
	w.visit(n[0], func() { n[0].put("f", random(100)) })
	w.visit(n[2])
	var data []byte
	for day := range 12 {
		w.visit(n[day%2], func() {
			for range 6 {
				data = random(5000)
				n[day%2].put("f", data)
				w.run(500 * time.Millisecond)
			}
		})
	}
	for _, n := range n[:2] {
		if kept := n.archive.kept().Len(); kept > 30 || len(n.archive.log.Checkpoints()[0].Signers) != 2 {
			t.Fatalf("%s keeps %d of 73 headers", n.name, kept)
		}
	}
	w.now = w.now.Add(40 * 24 * time.Hour)
	w.depot.Tend() // What the third has missed is now under a checkpoint, and nowhere else.
	w.visit(n[0])
	w.visit(n[2], func() {})
	if n[2].wantFile("f", data); n[2].catchUp.Partial || n[2].Status().Conflicts != 0 || n[2].DoubtHistory() != nil {
		t.Fatalf("%+v, %v", n[2].Status(), n[2].DoubtHistory())
	}
}

func TestAFirstFillThatIsCutShortIsFinishedByWayOfTheDepot(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, data := n[0], random(2<<20)
	w.connect(a, n[1])
	a.put("old", data)
	w.run(time.Second)
	w.isolate(a)
	c := w.newcomer(a, 0)
	w.connect(a, c)
	w.stepUntil(func() bool { return len(c.book.Frontier) > 0 })
	w.isolate(c)
	if w.shift(c); len(c.wants.lacking()) == 0 {
		t.Fatal("the fill was not cut short")
	}
	w.shift(a, c, a)
	c.wantFile("old", data)
	if l := w.visit(a); l.up > 100<<10 {
		t.Fatalf("%d bytes were deposited again", l.up)
	}
}

func TestALostParcelKeepsNoOtherFromBeingRecovered(t *testing.T) {
	w, n, early, _, _ := lostLaptop(t)
	laptop, desktop := n[0].self, n[1]
	items, _ := desktop.leftBy(laptop)
	for _, sealed := range w.depot.Parcels() {
		if sealed.ID == items[len(items)-1].ID {
			w.depot.Lose(func(data []byte) bool { return slices.Equal(data, sealed.Data) })
		}
	}
	list := func(ctx context.Context) error { _, err := desktop.LeftBy(ctx, laptop); return err }
	l := w.dial(desktop)
	w.run(time.Second)
	_ = desktop.during(list) // The depot finds the damage.
	l.hangUp()
	w.visit(desktop, func() {
		must.Get(0, desktop.during(list))
		err := desktop.during(func(ctx context.Context) error { _, err := desktop.TakeLeft(ctx, laptop, time.Time{}); return err })
		if !errors.Is(err, ErrLeftIncomplete) {
			t.Fatal(err)
		}
		must.Get(0, desktop.during(func(ctx context.Context) error { _, err := desktop.DiscardLeft(ctx, laptop); return err }))
	})
	if desktop.wantFile("early", early); desktop.Status().Left != nil {
		t.Fatal("the lost parcel still counts as left")
	}
}

func TestRecoveryFailsIfTheLastParcelWasLostUnread(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop, early := n[0], n[1], random(100)
	w.visit(laptop, func() { laptop.put("early", early) })
	sound := w.depot.Parcels()
	w.visit(laptop, func() { laptop.put("late", random(100)) })
	w.depot.Lose(func(data []byte) bool {
		p, err := parcel.Parse(data)
		return err == nil && !p.IsNote() && !slices.ContainsFunc(sound, func(s *parcel.Sealed) bool { return s.ID == p.ID })
	})
	w.remove(desktop, laptop)
	listed := func() (list []LeftChange) {
		must.Get(0, desktop.during(func(ctx context.Context) (err error) { list, err = desktop.LeftBy(ctx, laptop.self); return err }))
		return list
	}
	take := func(ctx context.Context) error { _, err := desktop.TakeLeft(ctx, laptop.self, time.Time{}); return err }
	w.visit(desktop, func() {
		for range 2 {
			if err := desktop.during(take); !errors.Is(err, ErrLeftIncomplete) || len(listed()) == 0 {
				t.Fatalf("recovery says %v, and then lists %v", err, listed())
			}
		}
		must.Get(0, desktop.during(func(ctx context.Context) error { _, err := desktop.DiscardLeft(ctx, laptop.self); return err }))
		if list := listed(); len(list) > 0 {
			t.Fatalf("%v is listed after it was discarded", list)
		}
	})
	desktop.wantFile("early", early)
}
