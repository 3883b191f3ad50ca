package replica

import (
	"strconv"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/deposit"
)

// shift is a visit that lasts long enough to give up a save.
func (w *town) shift(nodes ...*node) {
	for _, n := range nodes {
		w.visit(n, func() { w.run(2 * lossDelay) })
	}
}

func (n *node) wantUnsynced(want int) {
	n.w.t.Helper()
	if s := n.Status(); s.UnsyncedChanges != want {
		n.w.t.Fatalf("%s has %d unsynced changes, want %d", n.name, s.UnsyncedChanges, want)
	}
}

func TestATornFirstSaveIsGivenUpOnceEachMemberHasAnsweredByNote(t *testing.T) {
	w, n := newTown(t, "torn", "b", "c")
	a := n[0]
	w.shift(n[1], n[2]) // These notes are older than the question.
	save := a.put("f", random(5000))
	a.killAndErase()
	a.ExpectDepot(true)
	w.shift(a, n[1], a)
	if a.wantNoDenial("f"); a.archive.firm.Waived().Has(save.last) {
		t.Fatal("the save is given up before every member has answered")
	}
	a.reboot()
	w.shift(n[2], a, n[1], n[2], a)
	for _, n := range n {
		n.wantUnsynced(0)
		n.wantNames(0)
	}
}

func TestANoteFromBeforeAnErasureIsNoAnswer(t *testing.T) {
	w, n := newTown(t, "erased", "holder")
	a, holder, data := n[0], n[1], random(5000)
	w.shift(a, holder)
	w.connect(a, holder)
	save := a.put("f", data)
	w.stepUntil(func() bool { return holder.book.Content.Has(save.last) })
	w.isolate(holder)
	a.killAndErase()
	a.ExpectDepot(true)
	if w.shift(a); a.Status().State != CatchingUp {
		t.Fatal("the doubt has ended without the holder's answer")
	}
	w.shift(holder, a, holder, a)
	a.wantFile("f", data)
}

func TestAnAnswerByNoteWaitsForItsDepositorsHeaders(t *testing.T) {
	w, n := newTown(t, "torn", "b")
	a, b := n[0], n[1]
	a.put("f", random(5000))
	a.killAndErase()
	a.ExpectDepot(true)
	w.shift(a)
	var other *Receipt
	for i := range 70 { // So many are a backlog, which goes on the bulk lane.
		other = b.put(strconv.Itoa(i), nil)
	}
	l := w.dial(b)
	l.frozen[lane.Bulk] = true
	w.run(5 * time.Second)
	l.hangUp()
	if w.shift(a); a.book.Frontier.Has(other.last) || !a.catchUp.Doubting() || len(a.depot.carrying) == 0 {
		t.Fatalf("has the header: %t, doubts: %t, notes waiting: %d", a.book.Frontier.Has(other.last), a.catchUp.Doubting(), len(a.depot.carrying))
	}
	if w.shift(b, a); a.catchUp.Doubting() {
		t.Fatal("the answer is never taken")
	}
}

func TestContentAskedForWholeIsDepositedOnceThoughAGuessSaysItIsThere(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, b, data := n[0], n[1], random(2<<20)
	w.visit(a, func() { a.put("f", data) })
	w.visit(b)
	w.dial(a)
	w.run(time.Second)
	dots, m := causal.SetOf(a.put("f", append(data, 1)).last), a.member(b.self)
	m.Stored(a.book.Peer(b.self), &deposit.Label{Dots: dots, Whole: dots})
	m.Content = dots
	for w.step() && w.parcels() < 5 {
	}
	w.wantParcels(2) // its header, and its content
}

func TestAnEmptiedStoreIsRefilledByOneMemberThatItNeverMeets(t *testing.T) {
	w, n := newTown(t, "emptied", "b", "drawer")
	a, b, first, second := n[0], n[1], random(5000), random(5000)
	w.connectAll()
	a.put("first", first)
	w.run(5 * time.Second)
	w.isolate(a)
	w.isolate(b)
	w.shift(b) // This note is older than the loss, and than the next save.
	b.put("second", second)
	a.erase("store")
	a.ExpectDepot(true)
	w.shift(a, a)
	a.wantDoubt("second")
	w.shift(b)
	a.reboot()
	w.shift(a)
	a.wantCurrent()
	a.wantFile("first", first)
	a.wantFile("second", second)
}

func TestTheNoteOfAnotherEmptiedStoreEndsNoRefill(t *testing.T) {
	w, n := newTown(t, "emptied", "emptied too", "holder")
	n[2].put("f", random(5000))
	for _, n := range n[:2] {
		n.put(n.name, nil)
		n.erase("store")
		n.erase("root-record")
		n.ExpectDepot(true)
	}
	w.shift(n[0], n[1], n[0], n[1], n[0])
	n[0].wantDoubt("f")
	w.shift(n[2], n[0])
	n[0].wantCurrent()
	n[0].wantNames(1)
}
