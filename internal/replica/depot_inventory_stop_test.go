package replica

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestADeviceThatStopsWaitsForAKeeperThatCanTakeItsInventory(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	laptop := n[0]
	laptop.ExpectDepot(true)
	l := w.dial(laptop)
	w.run(time.Minute)
	laptop.depot.listing.Partial = true // The keeper is copying the circle from the others.
	laptop.put("note", []byte("the only copy"))
	w.run(time.Second)
	if l.session.atRest() {
		t.Error("it would stop, with the note in no inventory")
	}
	l.hangUp()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if err := laptop.DepositAll(ended); !errors.Is(err, context.Canceled) {
		t.Errorf("between two keepers it does not wait, and gives %v", err)
	}
}
