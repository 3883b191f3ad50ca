package replica

import (
	"context"
	"fmt"
	"testing"
	"time"
)

// saveWhileBusy makes saves a quarter of a second apart, while the depot answers none.
func saveWhileBusy(t *testing.T, saves int) (w *town, n []*node, l *line, receipts []*Receipt) {
	w, n = newTown(t, "a", "b")
	l = w.dial(n[0])
	w.run(10 * time.Second)
	l.busy = true
	for i := range saves {
		receipts = append(receipts, n[0].put(fmt.Sprint(i), random(100)))
		w.run(250 * time.Millisecond)
	}
	return w, n, l, receipts
}

func TestSavesShareAParcelWhileTheDepotIsSlowToAnswer(t *testing.T) {
	w, n, l, receipts := saveWhileBusy(t, 10)
	w.wantParcels(1)
	l.busy = false
	w.settle()
	for _, receipt := range receipts {
		n[0].wantLevel(receipt, Deposited, true)
	}
	w.wantParcels(2)
}

func TestADeviceThatIsAboutToSleepHoldsNothingBackFromASlowDepot(t *testing.T) {
	w, n, l, _ := saveWhileBusy(t, 3)
	ctx, cancel := context.WithCancel(t.Context())
	flushed := make(chan error)
	go func() { flushed <- n[0].DepositAll(ctx) }()
	for hurrying := 0; hurrying == 0; {
		n[0].mu.Do(func() { hurrying = n[0].depot.hurrying })
	}
	w.settle()
	l.hangUp()
	cancel()
	if err := <-flushed; err == nil {
		t.Error("all is called deposited, though the depot has not answered")
	}
	w.visit(n[1])
	if s := n[1].Status(); s.Files != 3 || s.Absent != 0 {
		t.Fatalf("the next device has %+v", s)
	}
}
