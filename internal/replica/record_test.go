package replica

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/must"
	"lockbox/internal/storage/root"
	"lockbox/internal/storage/store"
)

// recorded returns the root record as the disk has it.
func (n *node) recorded() root.Record {
	return must.Get(root.Read(n.cfg.Disk, store.IndexDir(n.cfg.Tenure)))
}

// editRecord changes the record on the disk.
func (n *node) editRecord(edit func(*root.Record)) {
	file, found, err := root.Open(n.cfg.Disk, n.cfg.Tenure, must.Get(store.OpenReserve(n.cfg.Disk)), false)
	edit(&found.Record)
	must.Get(0, must.Get(file, err).Write(file.Encode(found.Record)))
}

func TestMemberThatHasOnlyTheHeaderOfASyncedSaveDoesNotEndTheDoubt(t *testing.T) {
	w, n := newWorld(t, "a", "b", "stale")
	a, b, stale := n[0], n[1], n[2]
	b.put("f", random(1000))
	w.run(time.Second)
	w.isolate(a)
	w.between(b, stale).urgentOnly = true
	data := random(3 << 20)
	save := b.put("f", data).Versions[0]
	b.write("g0") // This brings the header along.
	if w.run(time.Second); !stale.archive.tree.Waiting.Has(save.Dot) {
		t.Fatal("the header has not come")
	}
	w.isolate(stale)
	w.connect(a, b)
	w.run(5 * time.Second)
	a.wantFile("f", data)
	a.erase("store")
	for range 2 {
		w.connect(a, stale)
		w.run(10 * time.Second)
		a.wantDoubt("f")
		a.restart(func() {})
	}
	w.connectAll()
	w.run(5 * time.Second)
	a.wantFile("f", data)
}

func TestRecordIsKeptOnAFullDisk(t *testing.T) {
	w, n := newWorld(t, "a", "b", "stale")
	a, reserved := n[0], int64(0)
	reserve := func() int64 { return must.Get(os.Stat(filepath.Join(a.home, "store/reserve"))).Size() }
	a.hook(func(call, name string) error {
		if call == "create" && strings.HasPrefix(name, "root-record") && reserved > 0 && reserve() >= reserved {
			return syscall.ENOSPC
		}
		return nil
	})
	w.connectAll()
	a.write("f0")
	w.run(5 * time.Second)
	w.isolate(n[2])
	reserved = reserve()
	a.remove("f")
	w.run(2 * recordDelay)
	a.kill()
	reserved = 0
	must.Get(0, os.RemoveAll(a.storeFiles("")[0]))
	a.open()
	w.connect(a, n[2])
	w.run(5 * time.Second)
	a.wantDoubt("f")
}

func TestRefillUsesNoNumberOfALostPack(t *testing.T) {
	for _, part := range []string{"store", "store/chunks"} {
		t.Run(part, func(t *testing.T) {
			w, n := newWorld(t, "a", "b")
			a, data := n[0], random(300<<10)
			a.put("f", data)
			w.run(5 * time.Second)
			lost := a.storeFiles("chunks/*.pack")
			a.erase(part)
			a.restart(func() {})
			w.connectAll()
			w.run(5 * time.Second)
			a.wantFile("f", data)
			for _, name := range lost {
				if _, err := os.Stat(name); err == nil {
					t.Errorf("a backup that is copied over the home would replace %s", name)
				}
			}
		})
	}
}

func TestKillAndDamageDoNotTakeBackASyncedSave(t *testing.T) {
	for writer, name := range []string{"its own", "another's"} {
		t.Run(name, func(t *testing.T) {
			w, n := newWorld(t, "a", "b")
			a, data := n[0], random(300<<10)
			a.put("f", random(300<<10))
			w.run(time.Minute)
			save := n[writer].put("f", data)
			w.run(3 * time.Second)
			a.damage(save)
			a.kill()
			a.open()
			w.run(time.Minute)
			if got, err := a.read("f"); err == nil {
				t.Fatalf("it reads %d bytes\n%s", len(got), Describe(a.Replica))
			}
			a.wantNoStandIn("f")
			w.connectAll()
			w.run(time.Minute)
			a.wantFile("f", data)
		})
	}
}

func TestLostEndOfTheStoreIsToldUnlessMembersGiveItBack(t *testing.T) {
	cuts := map[string]func(segment string, before int64) error{
		"cut":     os.Truncate,
		"removed": func(segment string, _ int64) error { return os.Remove(segment) },
	}
	for name, cut := range cuts {
		for _, synced := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", synced), func(t *testing.T) {
				w, n := newWorld(t, "a", "b")
				a := n[0]
				a.write("e0")
				w.run(time.Second)
				if a.restart(func() {}); synced {
					w.connectAll()
				}
				a.write("f0")
				w.settle()
				before := must.Get(os.Stat(a.newestSegment())).Size()
				a.write("g0")
				w.settle()
				a.kill()
				must.Get(0, cut(a.newestSegment(), before))
				a.open()
				a.write("later")
				if a.restart(func() {}); !a.Incomplete() {
					t.Error("an export would pass")
				}
				w.meet(a, n[1])
				if a.restart(func() {}); a.Incomplete() == synced || (a.Status().Lost == 0) != synced {
					t.Errorf("once it has caught up, it is incomplete: %t, and has lost %d", a.Incomplete(), a.Status().Lost)
				}
				if w.connectAll(); !synced {
					a.wantVerifyToFail()
				}
				a.restart(func() {})
				w.connectAll()
				a.wantSync(nil)
				a.wantVerifyToPass()
			})
		}
	}
}

func TestSaveThatWentWithAWholeStoreIsToldOnce(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a := n[0]
	w.isolate(a)
	a.write("f0")
	a.erase("store")
	w.meet(a, n[1])
	a.restart(func() {})
	a.wantVerifyToPass()
	if first, second := a.TellNameless(), a.TellNameless(); first != 1 || second != 0 {
		t.Errorf("it tells of %d, and then of %d", first, second)
	}
}

func TestMendedEnvelopeIsNotMissedByARebuild(t *testing.T) {
	w, n := newWorld(t, "a")
	a := n[0]
	a.write("e0")
	body := a.storedBody(a.write("f0"))
	a.write("g0")
	a.restart(func() { a.flip("index-*/*.seg", body) })
	a.wantVerifyToPass()
	w.run(5 * time.Second)
	a.restart(a.dropIndex)
	w.run(5 * time.Second)
	if a.wantVerifyToPass(); a.Incomplete() || fmt.Sprint(a.texts()) != "[e0 f0 g0]" {
		t.Errorf("it has %s, and is incomplete: %t", a.texts(), a.Incomplete())
	}
}

func TestSalvageWithNoIndexLeavesOutASaveThatWasGivenUp(t *testing.T) {
	w, n := newWorld(t, "a", "b")
	a, b := n[0], n[1]
	w.between(a, b).urgentOnly = true
	a.put("film", random(3<<20))
	a.write("note") // This brings the header along.
	w.run(time.Second)
	must.Get(b.archive.tree.Lookup("film"))
	a.erase("store")
	w.meet(a, b)
	b.restart(func() {})
	b.dropIndex()
	b.salvage()
	if _, err := b.archive.tree.Lookup("film"); err == nil || b.Stale("") != nil || b.Incomplete() {
		t.Errorf("a lookup gives %v, and the export %v", err, b.Stale(""))
	}
}

func TestFailedFsyncStopsTheDeviceBeforeAReadMeetsWhatItTookBack(t *testing.T) {
	_, n := newWorld(t, "a")
	a, failing := n[0], false
	a.hook(func(call, _ string) error {
		if failing && call == "sync" {
			return syscall.EIO
		}
		return nil
	})
	a.w.run(time.Second)
	a.put("f", random(90<<10))
	failing = true
	_ = a.store.Commit(lane.Bulk) // Its caller has yet to take the lock.
	if _, err := a.read("f"); !errors.Is(err, syscall.EIO) {
		t.Errorf("a read gives %v", err)
	}
}
