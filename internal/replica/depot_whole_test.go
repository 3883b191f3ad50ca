package replica

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
)

// smallDepot holds editApart's file, and is too small to be sent it unasked.
const smallDepot = 16 << 20

// insist waits as a command does that is given `--wait deposited`.
func (n *node) insist(save *Receipt) error {
	defer n.InsistOnDeposits()()
	return n.during(func(ctx context.Context) error {
		_, err := n.Wait(ctx, save, Deposited)
		return err
	})
}

// dropHistory frees it whatever may need it, as a backup that is put back may.
func (n *node) dropHistory() {
	n.w.run(time.Second)
	n.mu.Do(func() {
		for v := range n.archive.tree.Each(slices.Clone(n.archive.tree.Past)) {
			n.historian.expire(v)
		}
	})
	n.wantRoomFreed()
}

// wantEditWithoutItsBase has the desktop let go of the file, and the laptop never come back.
func (w *town) wantEditWithoutItsBase(laptop, desktop *node, edited []byte) {
	w.t.Helper()
	desktop.remove("f")
	desktop.dropHistory()
	w.inherit(desktop, laptop)
	desktop.wantFile("f", edited)
}

func TestADepositedEditNeedsNoMembersCopy(t *testing.T) {
	w, laptop, desktop, edited := editApart(t)
	w.loseOnceDeposited(laptop, w.dial(laptop), laptop.put("f", edited))
	w.wantEditWithoutItsBase(laptop, desktop, edited)
}

func TestADepositedRestoreNeedsNoMembersHistory(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	laptop, desktop, data := n[0], n[1], random(2<<20)
	w.together(laptop, desktop, func() {
		laptop.put("f", data)
		w.run(time.Second)
		laptop.put("f", random(10))
	})
	w.loseOnceDeposited(laptop, w.dial(laptop), laptop.putLike("f", "f", data))
	w.wantEditWithoutItsBase(laptop, desktop, data)
}

func TestAnEditArrivesThoughTheLidClosesBeforeItsRest(t *testing.T) {
	w, laptop, desktop, edited := editApart(t)
	l := w.dial(laptop)
	l.frozen[lane.Bulk] = true
	var last *Receipt
	for range 3 { // None waits for the rest of the one before.
		edited = slices.Concat(edited, random(100))
		last = laptop.put("f", edited)
		w.run(time.Second)
		l.send(lane.Bulk)
	}
	laptop.wantLevel(last, Deposited, false)
	l.hangUp()
	w.visit(desktop)
	desktop.wantFile("f", edited)
}

func TestOnlyTheFirstEditSendsTheWholeFile(t *testing.T) {
	w, laptop, desktop, edited := editApart(t)
	if l := w.visit(laptop, func() { laptop.put("f", edited) }); l.up > len(edited)*5/4 {
		t.Errorf("the first edit cost %d bytes", l.up)
	}
	for range 3 {
		laptop.reboot()
		edited = slices.Concat(edited, random(100))
		var save *Receipt
		if l := w.visit(laptop, func() { save = laptop.put("f", edited) }); l.up > 300<<10 {
			t.Errorf("a later edit cost %d bytes", l.up)
		}
		laptop.wantLevel(save, Deposited, true)
	}
	w.wantEditWithoutItsBase(laptop, desktop, edited)
}

func TestTheRestOfALargeEditWaitsForACommand(t *testing.T) {
	for name, restrain := range map[string]func(*town, *node){
		"above the bound":   func(w *town, _ *node) { w.depot.SetQuota(smallDepot) },
		"on a metered link": func(_ *town, n *node) { n.SetMetered(true) },
	} {
		t.Run(name, func(t *testing.T) {
			w, laptop, desktop, edited := editApart(t)
			restrain(w, laptop)
			laptop.inOrder = true
			laptop.put("f", edited)
			follower := laptop.put("index", random(10))
			if l := w.visit(laptop); l.up > 300<<10 {
				t.Errorf("%d bytes have left unasked", l.up)
			}
			if s := laptop.Status(); s.Deposited != 0 || !slices.Equal(s.Depot.Differences.Paths, []string{"f"}) || s.Depot.Refusal != nil {
				t.Errorf("%d files are called deposited, and the depot is %+v", s.Deposited, s.Depot)
			}
			w.visit(laptop, func() {
				if err := laptop.insist(follower); err != nil {
					t.Fatal(err)
				}
			})
			if s := laptop.Status(); s.Deposited != 2 || s.Depot.Differences.Count != 0 {
				t.Errorf("%d files are called deposited, and the depot is %+v", s.Deposited, s.Depot)
			}
			w.wantEditWithoutItsBase(laptop, desktop, edited)
		})
	}
}

func TestAWaitForARestPassesToTheNextEdit(t *testing.T) {
	w, laptop, _, edited := editApart(t)
	w.depot.SetQuota(smallDepot)
	first := laptop.put("f", edited)
	w.visit(laptop, func() { laptop.put("f", slices.Concat(edited, random(100))) }, func() {
		if err := laptop.insist(first); err != nil {
			t.Fatal(err)
		}
	})
}

func TestAWaitFailsAtOnceIfTheRestDoesNotFit(t *testing.T) {
	w, laptop, desktop, edited := editApart(t)
	w.depot.SetQuota(1 << 20)
	w.run(reconnectTime)
	save := laptop.put("f", edited)
	l := w.visit(laptop, func() {
		if err := laptop.insist(save); !errors.Is(err, ErrRestUnfit) {
			t.Fatal(err)
		} else if err := laptop.insist(laptop.put("note", random(10))); err != nil {
			t.Fatal(err)
		} else if s := laptop.Status().Depot; !s.Differences.Unfit || s.Refusal != nil {
			t.Errorf("the depot is %+v", s)
		}
	})
	if l.up > 300<<10 {
		t.Errorf("%d bytes have left", l.up)
	}
	w.visit(desktop)
	desktop.wantFile("f", edited)
}

func TestAWaitFailsOnceAFileHasFilledTheDepotWithParts(t *testing.T) {
	w, n := newTown(t, "laptop", "desktop")
	w.depot.SetQuota(tight)
	w.run(reconnectTime)
	w.visit(n[0], func() {
		if err, ok := errors.AsType[*TooLarge](n[0].insist(n[0].put("film", random(2*tight)))); !ok || !err.InParts {
			t.Fatal(err)
		}
	})
	if used := w.depot.Summary().Bytes; used < tight/2 {
		t.Errorf("it failed with %d bytes in the depot", used)
	}
}

func TestASaveByRenamingSendsItsRestOnce(t *testing.T) {
	w, laptop, desktop, edited := editApart(t)
	var save *Receipt
	l := w.visit(laptop, func() {
		laptop.putLike("f", "temp", edited)
		save = laptop.move("temp", "f")
	})
	if laptop.wantLevel(save, Deposited, true); l.up > len(edited)*5/4 {
		t.Errorf("it cost %d bytes", l.up)
	}
	w.wantEditWithoutItsBase(laptop, desktop, edited)
}
