package replica

import (
	"context"
	"fmt"
	"io/fs"
	"slices"
	"testing"
	"time"

	"lockbox/internal/base/lane"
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

func TestReplacedVersionsGiveWayInACircleOfSeveral(t *testing.T) {
	for name, save := range map[string]func(w *guarded, laptop, desktop *node, put func()){
		"both on": func(w *guarded, laptop, desktop *node, put func()) {
			w.together(laptop, desktop, put)
			w.work(laptop)
			w.work(desktop)
		},
		"deposited first": func(w *guarded, laptop, _ *node, put func()) { w.work(laptop, put) },
		"by turns": func(w *guarded, laptop, desktop *node, put func()) {
			w.work(laptop, put)
			w.work(desktop)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newGuarded(t, "laptop", "desktop")
			laptop, desktop, report := n[0], n[1], random(400_000)
			w.depot.SetInventories(2_000_000)
			w.work(laptop)
			w.work(desktop)
			for range 12 {
				save(w, laptop, desktop, func() { laptop.put("deck", random(180_000)) })
			}
			w.work(laptop, func() { laptop.remove("deck"); laptop.put("report", report) }) // The desktop is off.
			if in := laptop.Status().Inventory; in.Kept != 1 || in.Short.Count > 0 {
				t.Errorf("its status is %+v", in)
			}
			w.lose(laptop, desktop)
			m, _ := w.rescue()
			w.work(m)
			m.wantFile("report", report)
		})
	}
}

func TestSmallEditsOfALargeFileGiveWay(t *testing.T) {
	w, laptop := cramped(t, 8<<20)
	mail := random(3 << 20)
	w.work(laptop, func() { laptop.put("ballast", random(2<<20)) })
	for i := range 40 {
		copy(mail[i*70_000:], random(60_000))
		w.visit(laptop, func() { laptop.put("mail", mail) })
	}
	contract := random(3 << 20)
	w.work(laptop, func() { laptop.remove("mail"); laptop.put("contract", contract) })
	w.lose(laptop)
	m, _ := w.rescue()
	w.work(m)
	m.wantFile("contract", contract)
}

func TestWhatWasPassedOverIsKeptOnceItFits(t *testing.T) {
	bundle := func(n *node) {
		n.put("talk/.lockboxunit", []byte("\n"))
		n.put("talk/clips/video", random(1_500_000))
	}
	for name, c := range map[string]struct{ crowd, change func(*node) }{
		"a file is deleted":        {bundle, func(n *node) { n.remove("talk/clips/video") }},
		"a file is moved out":      {bundle, func(n *node) { n.move("talk/clips/video", "video") }},
		"a directory is moved out": {bundle, func(n *node) { n.move("talk/clips", "clips") }},
		"a lot is deleted":         {func(n *node) { n.put("lot", random(980_000)) }, func(n *node) { n.remove("lot") }},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/", restarts), func(t *testing.T) {
				w, n := newGuarded(t, "laptop", "desktop")
				laptop, text := n[0], random(50_000)
				w.depot.SetInventories(2_000_000)
				w.work(laptop)
				w.together(laptop, n[1], func() { laptop.put("talk/text", text); w.run(time.Second); c.crowd(laptop) })
				l := w.dial(laptop)
				w.run(inventory.Delay)
				if laptop.inventories.own.Kept().Len() > 1 {
					t.Fatal("nothing has been passed over")
				} else if restarts {
					l.hangUp()
					laptop.reboot()
					l = w.dial(laptop)
				}
				c.change(laptop)
				w.run(inventory.Delay)
				l.hangUp()
				w.lose(laptop, n[1])
				m, _ := w.rescue()
				w.work(m)
				m.wantFile("talk/text", text)
			})
		}
	}
}

func TestWhatWasCrowdedOutDoesNotCreepIn(t *testing.T) {
	w, n := newGuarded(t, "laptop", "desktop")
	laptop := n[0]
	w.depot.SetInventories(2_000_000)
	w.work(laptop)
	w.together(laptop, n[1], func() {
		for i := range 20 {
			laptop.put(fmt.Sprint("photo", i), random(95_000))
		}
	})
	for range 4 {
		w.work(laptop, func() { laptop.put("deck", random(40_000)) })
	}
	if in := laptop.Status().Inventory; in.Kept != 11 {
		t.Errorf("its status is %+v", in)
	}
}

func TestSavesAreKeptDuringALongUpload(t *testing.T) {
	for name, upload := range map[string]func(*node){
		"a film": func(n *node) { n.put("film", random(24<<20)) },
		"an import": func(n *node) {
			for i := range 100 {
				n.put(fmt.Sprint("photo", i), random(240_000))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newGuarded(t, "laptop", "desktop")
			laptop, files := n[0], map[string][]byte{"thesis": []byte("final version"), "notes": random(3000)}
			w.together(laptop, n[1], func() { laptop.put("thesis", []byte("first draft")) })
			w.work(laptop)
			l := w.dial(laptop)
			w.run(time.Minute)
			l.upTo = l.up + 1<<20
			upload(laptop)
			w.run(time.Second)
			for name, data := range files {
				laptop.put(name, data)
			}
			for range inventory.Delay / (10 * time.Second) {
				l.upTo += 400_000
				l.Wake(lane.Bulk)
				w.run(10 * time.Second)
			}
			if laptop.Status().Depot.Undeposited == 0 {
				t.Fatal("the upload has ended")
			}
			l.hangUp()
			w.lose(laptop, n[1])
			m, _ := w.rescue()
			w.work(m)
			for name, data := range files {
				m.wantFile(name, data)
			}
		})
	}
}
