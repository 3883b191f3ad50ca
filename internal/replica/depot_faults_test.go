package replica

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/deposit"
	"lockbox/internal/rules/parcel"
)

func TestALargeSavePassesAHugeOne(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a := n[0]
	huge := a.put("huge", random(12<<20))
	l := w.dial(a)
	w.stepUntil(func() bool { return l.up > 1<<20 })
	large := a.put("large", random(2<<20))
	w.stepUntil(func() bool { _, ok := a.Reached(large, Deposited); return ok })
	a.wantLevel(huge, Deposited, false)
	w.run(time.Second)
	a.wantLevel(huge, Deposited, true)
}

func TestAParcelAheadOfItsCommitIsNoCopy(t *testing.T) {
	w, n := newTown(t, "a", "b", "drawer")
	a, b, data := n[0], n[1], random(400<<10) // too much to come unasked
	w.dial(a)
	w.run(time.Second)
	a.stalled = true
	save := a.put("f", data)
	w.settle()
	w.wantParcels(1)
	a.wantLevel(save, Deposited, false)
	w.dial(b).frozen[lane.Bulk] = true
	w.settle()
	if holders := b.book.Holders(save.last); len(holders) > 0 {
		t.Fatal("the author counts as a copy before its commit")
	}
	a.stalled = false
	w.run(time.Second)
	if holders := b.book.Holders(save.last); len(holders) != 1 {
		t.Fatal("the author does not count as a copy after its commit")
	}
}

func TestARestoredAuthorCollectsItsOwnWork(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, data := n[0], random(5000)
	restore := a.backUp()
	w.isolate(a)
	w.visit(a, func() { a.put("f", data) })
	restore()
	w.visit(a)
	a.wantFile("f", data)
}

func TestAFullDiskReleasesNothing(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, b, data := n[0], n[1], random(300<<10)
	full := b.fillable()
	var save *Receipt
	w.visit(a, func() { save = a.put("f", data) })
	*full = true
	w.dial(b)
	w.run(2 * time.Second)
	if l := w.visit(a); l.up > 20<<10 {
		t.Fatalf("%d bytes were deposited again", l.up)
	}
	a.wantLevel(save, Synced, false)
	w.wantParcels(1)
	*full = false
	w.run(3 * retryTime)
	b.wantFile("f", data)
	w.wantParcels(0)
}

func TestAnEditWhoseBaseHasBeenFreedIsDepositedWhole(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, b, data := n[0], n[1], random(2<<20)
	w.visit(a, func() { a.put("f", data) })
	w.visit(b)
	data = slices.Concat(data[:1<<20], random(100), data[1<<20:])
	w.visit(a, func() { a.put("f", data) })
	b.remove("f")
	w.run(depotDialTime)
	b.expireAll()
	b.mu.Do(func() { b.collector.Demand() })
	w.run(5 * time.Second)
	b.wantPacksUnder(1 << 20)
	for _, n := range []*node{b, a, b} {
		w.visit(n)
	}
	b.wantFile("f", data)
	w.wantParcels(0)
}

func TestGarbageIsRefusedOnceAndHidesNothing(t *testing.T) {
	w, n := newTown(t, "a", "b", "thief")
	a, b, thief, data := n[0], n[1], n[2], random(5000)
	dots := causal.SetOf(a.put("f", data).last)
	claim := (&deposit.Label{Stamp: deposit.Stamp{Run: 1}, Dots: dots, Whole: dots}).Append(nil)
	var codec parcel.Codec
	conn, sealer := w.depot.Connect(thief.self), must.Get(parcel.NewSealer(thief.Log(), thief.cfg.Sign))
	conn.Push(codec.Append(nil, &parcel.Hello{Epoch: sealer.Epoch()}))
	for _, label := range [][]byte{[]byte("no label"), claim} {
		sealed := must.Get(sealer.Seal(parcel.Contents{For: []circle.DeviceID{a.self, b.self}, Label: label, Body: []byte("no body")}, rand.Reader))
		conn.Push(codec.Append(nil, sealed.Frames()[0]))
	}
	w.wantParcels(2)
	for _, n := range []*node{a, b, a, b} {
		w.visit(n)
	}
	b.wantFile("f", data)
	w.wantParcels(1) // The thief has yet to collect the real one.
}

func TestAPeerThatFallsAsleepUnnoticedIsDepositedFor(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, b := n[0], n[1]
	w.dial(a)
	asleep, p := w.dial(b), w.connect(a, b)
	a.put("first", random(100))
	w.run(3 * time.Second)
	w.wantParcels(0)
	p.frozen, asleep.frozen = true, [lane.Count]bool{true, true}
	save := a.put("second", random(100))
	w.run(2 * time.Second)
	a.wantLevel(save, Deposited, true)
}

func TestASaveIsDepositedAgainIfItsReportDoesNotCount(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a := n[0]
	var save *Receipt
	w.visit(a, func() { save = a.put("f", random(5000)) })
	w.visit(n[1])
	w.wantParcels(0)
	a.member(n[1].self).Meet(a.nonce()) // as if a kill had taken the nonce that b quotes
	w.visit(a)
	a.wantLevel(save, Synced, false)
	a.wantLevel(save, Deposited, true)
	w.visit(n[1])
	w.visit(a)
	a.wantLevel(save, Synced, true)
	w.wantParcels(0)
}

func TestAKeeperThatDoesNotSupplyAParcelIsPassedOver(t *testing.T) {
	w, n := newTown(t, "a", "b")
	w.visit(n[0], func() { n[0].put("f", random(100)) })
	for try, passedOver := range []bool{true, true, false} {
		s, conn := n[1].ConnectDepot("hub", new(line)), w.depot.Connect(n[1].self)
		var in, out parcel.Codec
		var err error
		for frame := s.Next(lane.Urgent, nil); frame != nil && err == nil; frame = s.Next(lane.Urgent, nil) {
			conn.Push(frame)
			for answer := conn.Pull(); answer != nil && err == nil; answer = conn.Pull() {
				f := must.Get(in.Parse(answer))
				if d, ok := f.(*parcel.Delivery); ok {
					d.Data = nil
				}
				err = s.Receive(lane.Urgent, out.Append(nil, f))
			}
		}
		if s.Close(); (err != nil) != passedOver {
			t.Fatalf("try %d: %v", try, err)
		}
	}
	if w.visit(n[1]); n[1].Status().Files != 1 {
		t.Fatal("the parcel is not collected from a keeper that has it")
	}
}
