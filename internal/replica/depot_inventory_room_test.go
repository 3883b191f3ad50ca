package replica

import (
	"context"
	"fmt"
	"io/fs"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/must"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/inventory"
)

// cramped returns an only device whose inventories have about so much room in all.
func cramped(t *testing.T, quota int64) (*guarded, *node) {
	w, n := newGuarded(t, "laptop")
	w.depot.SetInventories(quota / 2)
	w.depot.SetQuota(quota / 2)
	return w, n[0]
}

func TestReplacedVersionsGiveWayToCurrentOnes(t *testing.T) {
	for name, size := range map[string]int{"large": 200_000, "small": 25_000} {
		t.Run(name, func(t *testing.T) {
			w, laptop := cramped(t, 2_000_000)
			files := map[string][]byte{}
			w.work(laptop, func() { laptop.put("deck", []byte("first")) })
			early := w.now
			for i := range 3_000_000 / size {
				files["deck"] = random(size)
				w.visit(laptop, func() { laptop.put("deck", files["deck"]) })
				if i%13 == 12 {
					laptop.reboot(laptop.dropIndex)
					laptop.ExpectDepot(true)
				}
			}
			files["contract"] = random(150_000)
			w.work(laptop, func() { laptop.put("contract", files["contract"]) })
			if in := laptop.Status().Inventory; in.Kept != 2 || in.Short.Count > 0 {
				t.Errorf("its status is %+v", in)
			}
			w.lose(laptop)
			m, _ := w.rescue()
			w.work(m)
			m.wantFiles(files)

			w.lost[laptop.self], w.lost[m.self] = early, early
			m, _ = w.rescue()
			w.work(m)
			m.wantFile("deck", []byte("first"))
		})
	}
}

func TestStatusNamesWhatAnInventoryHasNoRoomFor(t *testing.T) {
	w, laptop := cramped(t, 2_000_000)
	w.work(laptop, func() { laptop.put("film", random(1_500_000)) })
	for i := range 3 {
		w.work(laptop, func() { laptop.put(fmt.Sprint("clip", i), random(700_000)) })
	}
	for range 2 {
		if short := laptop.Status().Inventory.Short; !slices.Equal(short.Paths, []string{"clip2", "film"}) {
			t.Errorf("it names %v", short)
		}
		laptop.reboot()
	}
	laptop.ExpectDepot(true)
	w.work(laptop, func() { laptop.remove("film"); laptop.remove("clip1") })
	w.work(laptop)
	if in := laptop.Status().Inventory; in.Short.Count > 0 || in.Kept != 2 {
		t.Errorf("with room again its status is %+v", in)
	}
}

func TestAMeteredOnlyDeviceKeepsItsSaves(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	laptop, deck := n[0], random(2<<20)
	laptop.put("earlier", random(100))
	laptop.SetMetered(true)
	w.run(time.Second)
	w.work(laptop)
	w.work(laptop, func() { laptop.put("deck", deck) }, func() {
		w.run(time.Minute)
		if in := laptop.Status().Inventory; in.Metered != 1 {
			t.Errorf("its status is %+v", in)
		}
	})
	w.lose(laptop)
	m, _ := w.rescue()
	w.work(m)
	m.wantFile("deck", deck)
}

func TestARescuedMachineKeepsAnInventoryBehindManyThinnedSaves(t *testing.T) {
	w, n := newGuarded(t, "laptop", "desktop")
	laptop := n[0]
	w.depot.SetInventories(4 << 20)
	w.depot.SetQuota(1 << 20)
	for range folder.StepRows + 10 {
		laptop.put("mail", random(10))
	}
	laptop.put("mail", random(3<<20))
	w.run(time.Second)
	laptop.expireAll()
	w.work(laptop)
	w.lose(laptop)
	m, _ := w.rescue()
	w.work(m, func() { m.put("notes", []byte("from the hotel")) })
	if stubs := m.archive.firm.Stubs().Len(); stubs <= folder.StepRows {
		t.Fatalf("only %d stubs wait", stubs)
	}
	w.lose(m)
	second, _ := w.rescue()
	w.work(second)
	second.wantFile("notes", []byte("from the hotel"))
}

func TestARescuedMachineLeavesTheDepotToItsOwnSaves(t *testing.T) {
	w, n := newGuarded(t, "laptop", "desktop")
	laptop, desktop, work := n[0], n[1], random(300_000)
	w.depot.SetInventories(4 << 20)
	w.depot.SetQuota(1 << 20)
	w.together(laptop, desktop, func() {
		for i := range 20 {
			laptop.put(fmt.Sprint("old", i), random(70_000))
		}
		laptop.put(".git/HEAD", random(10))
		laptop.put(".git/pack", random(3<<20))
		w.run(10 * time.Second)
	})
	w.work(laptop)
	w.lose(laptop)
	m, _ := w.rescue()
	w.work(m)
	w.work(m, func() {
		save, move := m.put("work", work), m.move("old0", "renamed")
		w.run(10 * time.Second)
		m.wantLevel(save, Deposited, true)
		m.wantLevel(move, Deposited, true)
		defer m.PollKeepers()()
		barrier := m.Barrier(Deposited)
		for range 100 {
			m.Reached(barrier, Deposited)
			w.run(100 * time.Millisecond)
		}
		m.wantLevel(barrier, Deposited, true)
	})
	if status := m.Status(); status.Inventory.Unconfirmed != 20 || status.UnsyncedChanges != status.DepositedChanges {
		t.Errorf("its status is %+v", status)
	}
	w.work(desktop)
	desktop.wantFile("work", work)
}

func TestHubsWithNoDepotHaveNoInventory(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	w.lose(n[0])
	m := w.admit()
	m.NoteNoDepots(true)
	if err := m.during(func(ctx context.Context) error {
		_, err := m.TakeInventories(ctx, []StandbyKey{{circle.IDOf(w.sign), w.kem}}, inventory.Cut{}, nil)
		return err
	}); err != nil {
		t.Error(err)
	}
}

func TestAPurgeLeavesTheHubsAfterAWeek(t *testing.T) {
	w, n := newGuarded(t, "laptop")
	laptop := n[0]
	w.work(laptop, func() { laptop.put("secret", random(300_000)); laptop.put("note", random(10)) })
	w.work(laptop, func() { laptop.remove("secret") }, func() {
		must.Get(0, laptop.during(func(ctx context.Context) error {
			_, err := laptop.Purge(ctx, slices.Clone(laptop.archive.tree.Past))
			return err
		}))
	})
	w.pass(8)
	w.depot.Lose(func(data []byte) bool {
		if len(data) > 20_000 {
			t.Fatal("the depot still has some of the purged file")
		}
		return false
	})
	w.lose(laptop)
	if _, taken := w.rescue(); taken.Files != 1 || taken.Kept != 1 {
		t.Errorf("it has taken %+v", taken)
	}
}

func TestARescuedMachineWaitsAWeekForWhatAStoreLacks(t *testing.T) {
	for _, returns := range []bool{true, false} {
		t.Run(fmt.Sprint(returns), func(t *testing.T) {
			w, n := newGuarded(t, "laptop")
			laptop, film := n[0], random(5<<20)
			w.work(laptop, func() { laptop.put("film", film) })
			w.lose(laptop)
			m, _ := w.rescue()
			l := w.dial(m)
			l.bare = true
			w.run(time.Minute)
			m.wantAbsent("film", ErrNotHere)
			if status := m.Status(); status.Lost > 0 || status.Inventory.AwaitedUntil.IsZero() {
				t.Errorf("its status is %+v", status)
			}
			if returns {
				l.bare = false
				w.run(time.Minute)
				m.wantFile("film", film)
				return
			}
			l.hangUp()
			m.reboot()
			w.pass(8)
			w.dial(m).bare = true
			w.run(time.Minute)
			m.wantAbsent("film", fs.ErrNotExist)
		})
	}
}
