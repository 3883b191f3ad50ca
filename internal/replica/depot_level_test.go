package replica

import (
	"context"
	"slices"
	"testing"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/root"
)

// recover takes all that a removed device has left.
func (n *node) recover(lost *node) error {
	return n.during(func(ctx context.Context) error { _, err := n.TakeLeft(ctx, lost.self, time.Time{}); return err })
}

// inherit has a device evict another, and recover its work.
func (w *town) inherit(heir, lost *node) {
	w.t.Helper()
	w.remove(heir, lost)
	w.visit(heir, func() {
		if err := heir.recover(lost); err != nil {
			w.t.Fatal(err)
		}
	})
}

// together has two devices meet while some things are done.
func (w *town) together(a, b *node, do func()) {
	w.connect(a, b)
	do()
	w.run(2 * time.Second)
	w.isolate(a)
}

func TestAMemberThatHasNotReportedCountsForNothing(t *testing.T) {
	w, n := newTown(t, "laptop", "old")
	laptop, earlier, report := n[0], random(5000), random(5000)
	w.together(laptop, n[1], func() { laptop.put("docs/earlier", earlier) })
	w.remove(laptop, n[1])
	replacement := w.newcomer(laptop, 0)
	var save *Receipt
	w.visit(laptop, func() { save = laptop.put("docs/report", report) })
	laptop.wantLevel(save, Deposited, true)
	w.inherit(replacement, laptop)
	replacement.wantFile("docs/report", report)
	replacement.wantFile("docs/earlier", earlier)
}

func TestADifferenceIsDepositedOnlyWithItsRest(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop, data := n[0], n[1], random(3<<20)
	w.depot.SetQuota(1 << 20)
	w.together(laptop, desktop, func() { laptop.put("big", data) })
	data = slices.Concat(data, random(10))
	if w.visit(laptop, func() { laptop.put("big", data) }); laptop.Status().Deposited != 0 {
		t.Fatal("the difference alone counts as deposited")
	}
	desktop.erase("store")
	desktop.ExpectDepot(true)
	w.shift(desktop)
	laptop.reboot()
	if w.shift(laptop); laptop.Status().Deposited != 0 {
		t.Fatal("a difference from bytes that nobody else has counts as deposited")
	}
	w.depot.SetQuota(1 << 30)
	if w.shift(laptop); laptop.Status().Deposited != 1 {
		t.Fatal("the whole file is not deposited")
	}
	w.inherit(desktop, laptop)
	desktop.wantFile("big", data)
}

func TestASaveIsDepositedWithItsSuccessorHoweverFar(t *testing.T) {
	for name, size := range map[string]int{"pending": 100, "dead": 0} {
		t.Run(name, func(t *testing.T) {
			w, n := newTown(t, "a", "b")
			a := n[0]
			first := a.put("f", random(100))
			for range 100 {
				a.put("f", random(100))
				a.put("f", random(size))
			}
			w.run(time.Second)
			w.visit(a)
			for range 10 { // Each look does a step's worth.
				a.Reached(first, Deposited)
			}
			a.wantLevel(first, Deposited, true)
		})
	}
}

func TestWhatAMemberLacksIsDepositedThoughItsCopiesAreForgotten(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop", "sleeper")
	laptop, sleeper, earlier, later := n[0], n[2], random(5000), random(5000)
	w.together(laptop, n[1], func() { laptop.put("docs/earlier", earlier) })
	laptop.reboot(func() { laptop.editRecord(func(r *root.Record) { r.Overcount = true }) })
	w.visit(laptop, func() { laptop.put("docs/later", later) })
	w.inherit(sleeper, laptop)
	sleeper.wantFile("docs/earlier", earlier)
	sleeper.wantFile("docs/later", later)
}

func TestNothingIsDepositedOnTheWordOfAKeeperThatDeniesItsDepot(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop := n[0]
	want := func(deposited int) {
		t.Helper()
		if got := laptop.Status().Deposited; got != deposited {
			t.Fatalf("%d files are deposited, want %d", got, deposited)
		}
	}
	w.visit(laptop, func() { laptop.put("file", random(100)) })
	laptop.DepotUnreachable()
	laptop.DepotDenied("another")
	want(1)
	laptop.DepotDenied("hub")
	want(0)
	w.visit(laptop)
	want(1)
}

func TestACopyThatCannotShowDoesNotSpareAWarning(t *testing.T) {
	w, laptop, desktop := notesBehindAVideo(t)
	w.shift(desktop, laptop)
	for _, n := range []*node{laptop, desktop} {
		if count, paths := n.OnlyOn(laptop.self); count != 2 {
			t.Errorf("%s says that %v would go with the laptop", n.name, paths)
		}
	}
}

// A report comes by groups of chains, and a link can end between two of them.
func TestAPartOfAReportVouchesForNoPast(t *testing.T) {
	_, n := newTown(t, "laptop", "desktop")
	laptop := n[0]
	laptop.inOrder = true
	laptop.put("earlier", random(5000))
	laptop.put("f", random(5000))
	laptop.inOrder = false
	laptop.reboot()
	save := laptop.put("f", random(5000))
	laptop.w.settle()
	laptop.mu.Do(func() {
		p, only := laptop.book.Peer(n[1].self), causal.SetOf(save.last)
		p.Headers, p.Content, p.Blocked = p.Headers.Union(only), p.Content.Union(only), only
	})
	laptop.wantLevel(save, Deposited, false)
}
