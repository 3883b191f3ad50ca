package replica

import (
	"errors"
	"testing"
	"time"

	"lockbox/internal/storage/root"
)

func TestAWaitDepositsWhatAMemberIsNoLongerKnownToHave(t *testing.T) {
	for name, forget := range map[string]func(*node){
		"with no index":        (*node).dropIndex,
		"with doubted reports": func(n *node) { n.editRecord(func(r *root.Record) { r.Overcount = true }) },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newTown(t, "laptop", "desktop")
			laptop, desktop, small, large := n[0], n[1], random(10), random(2<<20)
			w.together(laptop, desktop, func() { laptop.put("small", small); laptop.put("large", large) })
			laptop.reboot(func() { forget(laptop) })
			l := w.dial(laptop)
			w.run(time.Minute)
			if l.up > 100<<10 {
				t.Fatalf("deposited %d bytes unasked", l.up)
			}
			if err := laptop.insist(laptop.Barrier(Deposited)); err != nil {
				t.Fatal(err)
			}
			l.hangUp()
			desktop.erase("store/chunks")
			desktop.ExpectDepot(true)
			w.inherit(desktop, laptop)
			desktop.wantFile("small", small)
			desktop.wantFile("large", large)
		})
	}
}

func TestAWaitEndsIfWhatIsForgottenDoesNotFit(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop := n[0]
	w.depot.SetQuota(1 << 20)
	w.together(laptop, n[1], func() { laptop.put("large", random(4<<20)) })
	laptop.reboot(laptop.dropIndex)
	w.dial(laptop)
	w.run(time.Minute)
	if err := laptop.insist(laptop.Barrier(Deposited)); !errors.Is(err, ErrDepotFull) {
		t.Fatalf("the wait gave %v", err)
	}
	save := laptop.put("note", random(5000))
	w.run(time.Second)
	laptop.wantLevel(save, Deposited, true)
}
