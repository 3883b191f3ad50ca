package replica

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	hub "lockbox/internal/rules/depot"
)

func TestASaveReachesADeviceThatIsNeverMet(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop := n[0], n[1]
	for day := range 3 {
		small, large := random(3000), random(3<<20)
		var saves []*Receipt
		w.visit(laptop, func() { saves = []*Receipt{laptop.put("small", small), laptop.put("large", large)} })
		for _, save := range saves {
			laptop.wantLevel(save, Deposited, true)
			laptop.wantLevel(save, Synced, false)
		}
		if s := laptop.Status(); s.Unsynced != 2 || s.Deposited != 2 || s.DepositedChanges != s.UnsyncedChanges || s.Depot.Undeposited != 0 {
			t.Fatalf("day %d: %+v", day, s)
		}
		laptop.reboot()
		desktop.reboot()
		w.visit(desktop)
		desktop.wantFile("small", small)
		desktop.wantFile("large", large)
		w.wantParcels(0)
		if l := w.visit(laptop); l.up > 8<<10 {
			t.Fatalf("day %d: the laptop sent %d bytes to learn that its saves are synced", day, l.up)
		}
		for _, n := range n {
			if s := n.Status(); s.UnsyncedChanges != 0 || len(n.archive.firm.Pending()) > 0 {
				t.Fatalf("day %d: %s has %d unsynced changes, and %v pending", day, n.name, s.UnsyncedChanges, n.archive.firm.Pending())
			}
		}
		laptop, desktop = desktop, laptop
	}
}

func TestIdleDevicesLeaveTheDepotAlone(t *testing.T) {
	w, n := newTown(t, "a", "b", "drawer")
	a, b := w.dial(n[0]), w.dial(n[1])
	save := n[0].put("f", random(100))
	w.run(2 * noteDelay)
	n[0].wantLevel(save, Synced, true)
	before := a.up + b.up
	if w.run(3 * noteDelay); a.up+b.up != before || len(w.depot.Parcels()) != 3 {
		t.Fatalf("idle devices sent %d bytes, and the depot has %d parcels and notes", a.up+b.up-before, len(w.depot.Parcels()))
	}
}

func TestNothingIsDepositedUntilTheDepotSaysSo(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, l := n[0], w.dial(n[0])
	w.run(time.Second)
	l.frozen[lane.Bulk], a.inOrder = true, true
	large, after := a.put("large", random(3<<20)), a.put("after", random(100))
	a.inOrder = false
	w.run(time.Second)
	a.wantLevel(large, Deposited, false)
	a.wantLevel(after, Deposited, false) // It would not show without what it follows.
	l.frozen[lane.Bulk] = false
	w.run(time.Second)
	a.wantLevel(large, Deposited, true)
	a.wantLevel(after, Deposited, true)
}

func TestASmallSavePassesALargeOneThatResumes(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, data, sent := n[0], random(8<<20), 0
	large := a.put("large", data)
	for waking := range 5 {
		l := w.dial(a)
		w.stepUntil(func() bool { return l.up > 1<<20 })
		small := a.put(fmt.Sprint(waking), random(100))
		w.stepUntil(func() bool { _, ok := a.Reached(small, Deposited); return ok })
		a.wantLevel(large, Deposited, false)
		l.hangUp()
		sent += l.up
		a.reboot()
	}
	if sent += w.visit(a).up; sent > len(data)*11/10 {
		t.Fatalf("%d bytes were sent for %d", sent, len(data))
	}
	w.visit(n[1])
	n[1].wantFile("large", data)
}

func TestNamesComeFirstAndAReadFetchesAtOnce(t *testing.T) {
	w, n := newTown(t, "a", "b")
	data := random(400 << 10) // too much to come unasked
	w.visit(n[0], func() { n[0].put("f", data) })
	n[1].reboot()
	n[1].HubAnswered(true)
	n[1].HubLists(nil)
	w.dial(n[1]).frozen[lane.Bulk] = true
	w.run(200 * time.Millisecond)
	if s := n[1].Status(); s.State == CatchingUp || s.Absent != 1 || s.Unheld != 0 || n[1].catchUp.starting() {
		t.Fatalf("%+v", s)
	}
	n[1].wantFile("f", data)
}

func TestAMemberInReachDepositsForTheOneAsleep(t *testing.T) {
	w, n := newTown(t, "a", "b", "c", "asleep")
	var lines []*line
	var pipes []*pipe
	for i, awake := range n[:3] {
		lines, pipes = append(lines, w.dial(awake)), append(pipes, w.connect(awake, n[(i+1)%3]))
	}
	w.run(time.Second)
	data, before := random(4<<20), n[0].Status().BytesSent
	n[0].put("f", data)
	w.run(2 * time.Second)
	sent, deposited := n[0].Status().BytesSent-before, lines[0].up+lines[1].up+lines[2].up
	if most := len(data) * 11 / 10; sent > int64(most) || deposited > most {
		t.Fatalf("for %d bytes the author sent %d, and %d went to the depot", len(data), sent, deposited)
	}
	for i, l := range lines {
		l.hangUp()
		pipes[i].reset = true
	}
	w.visit(n[3])
	n[3].wantFile("f", data)
	w.wantParcels(0)
}

func TestAnEditCostsWhatItChanged(t *testing.T) {
	w, n := newTown(t, "a", "b", "c")
	a, data := n[0], random(6<<20)
	w.visit(a, func() { a.put("f", data) })
	edit := func() {
		data = slices.Clone(data)
		copy(data[3<<20:], random(100))
		a.put("f", data)
	}
	for _, other := range n { // The base is in a parcel, then also with one member, and then with both.
		w.visit(other)
		edit() // This one is replaced before it leaves.
		edit()
		if l := w.visit(a); l.up > 400<<10 {
			t.Fatalf("after %s woke, an edit cost %d bytes", other.name, l.up)
		}
	}
	for _, other := range n[1:] {
		w.visit(other)
		other.wantFile("f", data)
	}
	w.wantParcels(0)
}

func TestWhatADepotHasLostIsDepositedAgain(t *testing.T) {
	for name, lose := range map[string]func(*town){
		"emptied": func(w *town) { w.depot = hub.NewMemory(2, w.nodes[0].Log(), func() time.Time { return w.now }) },
		"chunks":  func(w *town) { w.depot.Lose(func(data []byte) bool { return len(data) > 10<<10 }) },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newTown(t, "a", "b")
			data := random(2 << 20)
			w.visit(n[0], func() { n[0].put("f", data) })
			lose(w)
			l := w.dial(n[0])
			l.frozen[lane.Bulk] = true
			if w.run(time.Second); n[0].Status().Deposited != 0 {
				t.Fatal("a save counts as deposited, though the depot has lost it")
			}
			w.visit(n[0])
			w.visit(n[1])
			n[1].wantFile("f", data)
		})
	}
}

func TestAFullDepotRefusesAndSmallSavesGoOn(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a := n[0]
	w.depot.SetQuota(2 << 20)
	l := w.dial(a)
	large := a.put("large", random(4<<20))
	w.run(time.Second)
	small := a.put("small", random(100))
	w.run(time.Second)
	a.wantLevel(large, Deposited, false)
	a.wantLevel(small, Deposited, true)
	if s := a.Status().Depot; !errors.Is(s.Refusal, ErrDepotFull) || s.Undeposited != 1 || int64(l.up) > a.depot.listing.Used+100<<10 {
		t.Fatalf("%+v, after %d bytes", s, l.up)
	}
	w.depot.SetQuota(0)
	if w.run(time.Second); !errors.Is(a.Status().Depot.Refusal, ErrDepotOff) {
		t.Fatalf("%+v", a.Status().Depot)
	}
	w.depot.SetQuota(20 << 20)
	w.run(time.Second)
	if a.wantLevel(large, Deposited, true); a.Status().Depot.Refusal != nil {
		t.Fatalf("%+v", a.Status().Depot)
	}
}

func TestABacklogIsDepositedInFewParcels(t *testing.T) {
	w, n := newTown(t, "a", "b")
	const files = MaxHoldRows / 4
	visit := func(d *node) { // without the checks that read everything
		d.Replica.cfg.Tap = func(e Event) {
			if e.Rows > MaxHoldRows {
				t.Errorf("%s held the lock for %d rows:\n%s", d.name, e.Rows, debug.Stack())
			}
		}
		defer w.dial(d).hangUp()
		for range 20 {
			w.now = w.now.Add(200 * time.Millisecond)
			w.settle()
		}
	}
	n[0].importTiny(files, "text")
	visit(n[0])
	if s := n[0].Status(); s.Deposited != files || w.parcels() > files/100 {
		t.Fatalf("%d files are deposited, in %d parcels", s.Deposited, w.parcels())
	}
	visit(n[1])
	if s := n[1].Status(); s.Files != files || s.Absent+s.Unsynced != 0 {
		t.Fatalf("%+v", s)
	}
	w.wantParcels(0)
}
