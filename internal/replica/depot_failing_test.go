package replica

import (
	"testing"
	"time"

	"lockbox/internal/rules/parcel"
)

func TestWhatAKeeperHasMendedIsCollectedInTheSameSession(t *testing.T) {
	for lost, isParcel := range map[string]bool{"parcel": true, "chunk": false} {
		t.Run(lost, func(t *testing.T) {
			w, n := newTown(t, "a", "b")
			b, data := n[1], random(20<<10)
			w.visit(n[0], func() { n[0].put("f", data) })
			other := w.depot.Copy(2)
			w.depot.Lose(func(data []byte) bool { _, err := parcel.Parse(data); return (err == nil) == isParcel })
			w.dial(b)
			if w.run(time.Second); !b.Depot().Partial {
				t.Error("the depot passes for whole")
			}
			w.depot.CollectFrom(other, true)
			if w.run(3 * retryTime); b.Depot().Partial {
				t.Error("the mended depot does not")
			}
			b.wantFile("f", data)
		})
	}
}

func TestADeviceDepositsWhereItCannotCollect(t *testing.T) {
	w, n := newTown(t, "a", "b")
	a, b, theirs, ours := n[0], n[1], random(5000), random(5000)
	w.visit(a, func() { a.put("theirs", theirs) })
	l := w.dial(b)
	b.DepotUnreachable()
	l.session = b.ConnectToDeposit("hub", l)
	l.reset.Store(false)
	save := b.put("ours", ours)
	w.run(time.Second)
	b.wantLevel(save, Deposited, true)
	if asked, err := b.Collect(t.Context()); asked != nil || err != nil || !b.Depot().Partial || l.down > len(theirs) {
		t.Errorf("it has asked %v (%v), and has been sent %d bytes: %+v", asked, err, l.down, b.Depot())
	}
	l.hangUp()
	w.visit(b)
	b.wantFile("theirs", theirs)
	w.visit(a)
	a.wantFile("ours", ours)
}

// noRules is the Minder of a folder that has no ignore rules.
type noRules struct{ Minder }

func (noRules) Wake() {}

func TestNewFilesDoNotWaitForADepotThatCannotReadItsStore(t *testing.T) {
	w, n := newTown(t, "a", "b")
	b := n[1]
	w.visit(n[0], func() { n[0].put("theirs", random(5000)) })
	b.SetMinder(noRules{})
	l := w.dial(b)
	b.DepotUnreachable()
	l.session = b.ConnectToDeposit("hub", l)
	l.reset.Store(false)
	if w.run(time.Second); !b.knowsRules() {
		t.Error("new files wait for rules that cannot be read")
	}
}
