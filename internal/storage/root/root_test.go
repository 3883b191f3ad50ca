package root

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/rules/causal"
	"lockbox/internal/storage/store"
	"lockbox/test/sim/simdisk"
)

var (
	tenure = [8]byte{1}
	dir    = store.IndexDir(tenure)
)

// chains returns a dot on each of n chains.
func chains(n int) (dots causal.Set) {
	for i := range n {
		dots.Add(causal.Dot{Chain: causal.ChainID{1, byte(i >> 8), byte(i)}, Seq: 1})
	}
	return dots
}

func newDisk(seed uint64) *simdisk.Disk {
	d := simdisk.New(rand.New(rand.NewPCG(seed, 0)))
	must.Get(0, store.Prepare(d.Mount(), tenure))
	return d
}

func open(home disk.FS) (*File, Found) {
	f, found, err := Open(home, tenure, must.Get(store.OpenReserve(home)), true)
	return must.Get(f, err), found
}

// crashAt runs work, and ends it at its nth change to the disk. It reports whether it got that far.
func crashAt(d *simdisk.Disk, n int, power bool, work func()) (crashed bool) {
	d.Before = func(simdisk.Op, string) error {
		if n--; n == 0 && power {
			d.CutPower()
		} else if n == 0 {
			d.Kill()
		}
		return nil
	}
	work()
	d.Before = nil
	return n <= 0
}

func TestPowerCutLeavesTheOldRecordOrTheNew(t *testing.T) {
	for seed := range uint64(200) {
		d := newDisk(seed)
		f, _ := open(d.Mount())
		durable, sizes := 0, []int{1, 900, 2, 400}
		crashAt(d, 1+int(seed%20), true, func() {
			for _, n := range sizes {
				if f.Write(f.Encode(Record{Notes: Notes{Skipped: chains(n)}})) != nil {
					return
				}
				durable++
			}
		})
		_, found := open(d.Mount())
		if at := 1 + slices.Index(sizes, len(found.Skipped)); at != durable && at != durable+1 {
			t.Fatalf("seed %d: %d writes returned, and it finds number %d", seed, durable, at)
		}
	}
}

func TestTailCountsUntilALaterRunHasWritten(t *testing.T) {
	home := newDisk(1).Mount()
	must.Get(0, Create(home, tenure, true))
	f, _ := open(home)
	f.Note(nil, chains(900), 1)
	f.Note(chains(1), nil, 7)
	f, found := open(home)
	if !slices.Equal(found.Saved, chains(1)) || found.Newest != 7 {
		t.Fatalf("it finds %v in segment %d", found.Saved, found.Newest)
	}
	found.Saved = nil
	must.Get(0, f.Write(f.Encode(found.Record)))
	if _, found = open(home); len(found.Saved) > 0 {
		t.Error("what has been forgotten is back")
	}
}

func TestCopyOutsideShowsAnOldOrMissingStore(t *testing.T) {
	home := newDisk(1).Mount()
	must.Get(0, Create(home, tenure, true))
	f, found := open(home)
	old := must.Get(disk.ReadFile(home, f.name()))
	found.Shared = chains(2)
	must.Get(0, f.Write(f.Encode(found.Record)))
	must.Get(0, f.WriteOutside(true))
	for _, data := range [][]byte{old, nil} {
		must.Get(0, disk.WriteFile(home, f.name(), data))
		if _, found = open(home); len(found.Shared) != 2 || found.Filled != (data != nil) {
			t.Errorf("with %d bytes it finds %+v", len(data), found)
		}
	}
}

func TestAlarmOutlastsADiskThatTakesNoWrite(t *testing.T) {
	d := newDisk(1)
	must.Get(0, Create(d.Mount(), tenure, true))
	f, found := open(d.Mount())
	d.Before = func(op simdisk.Op, _ string) error {
		if op == simdisk.Write {
			return syscall.ENOSPC
		}
		return nil
	}
	calm := found.Record
	found.Filled, found.Overcount = false, true
	if err := f.Write(f.Encode(found.Record)); !store.IsFull(err) {
		t.Fatal(err)
	}
	d.Before = nil
	if f, found = open(d.Mount()); found.Filled || !found.Overcount || found.Freeing {
		t.Fatalf("it finds %+v", found)
	}
	must.Get(0, f.Write(f.Encode(calm)))
	if _, found = open(d.Mount()); !found.Filled || found.Overcount {
		t.Errorf("after a write it finds %+v", found)
	}
}

func writeSideFiles(home disk.FS) {
	for _, name := range []string{"filled", "overcount", "freeing"} {
		must.Get(0, store.Touch(home, path.Join(dir, name)))
	}
	for i, name := range []string{"before", "skipped", "inherited"} {
		fill := func(b []byte) []byte { return causal.AppendSet(b, chains(1+i)) }
		must.Get(0, disk.WriteFile(home, path.Join(dir, name), store.AppendRecord(nil, store.KindMark, fill)))
	}
	must.Get(0, disk.WriteFile(home, path.Join(dir, "forfeits"), []byte("damaged")))
	must.Get(0, disk.WriteFile(home, syncedName, store.AppendRecord(nil, store.KindMark, func(b []byte) []byte {
		return causal.AppendSet(causal.AppendSet(binary.AppendVarint(append(b, tenure[:]...), 0), chains(5)), chains(4))
	})))
}

func TestSideFilesAreCarriedOverWhereverTheUpgradeIsCutShort(t *testing.T) {
	want := slot{Record: Record{Notes: Notes{Freeing: true, Skipped: chains(2), Inherited: chains(3), Sorted: true}}}
	want.Filled, want.Overcount, want.Forfeits = true, true, causal.SetOf(Unknown)
	want.Before, want.Shared, want.Firm = chains(1), chains(5), chains(4)
	for seed := range uint64(10) {
		for step, crashed := 1, true; crashed; step++ {
			d := newDisk(seed)
			writeSideFiles(d.Mount())
			upgrade := func(f *File, found Found) {
				if got := (slot{Record: found.Record}); !bytes.Equal(got.append(nil), want.append(nil)) {
					t.Fatalf("seed %d, step %d: it finds %+v", seed, step, found)
				} else if f.Write(f.Encode(found.Record)) == nil {
					_ = f.WriteOutside(true) // It may be cut short.
				}
			}
			f, found := open(d.Mount())
			crashed = crashAt(d, step, seed > 0, func() { upgrade(f, found) })
			upgrade(open(d.Mount()))
			if left := must.Get(d.Mount().List(dir)); len(left) != 1 || slices.Contains(must.Get(d.Mount().List(".")), syncedName) {
				t.Fatalf("seed %d, step %d: it leaves %v", seed, step, left)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add((&slot{serial: 1, Record: Record{Notes: Notes{Skipped: chains(2)}}}).append(nil))
	f.Add((&tail{saved: chains(1)}).append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		parse(data)
		parseTail(data)
		if s, ok := parseSlot(data); ok {
			if again, ok := parseSlot(s.append(nil)); !ok || !bytes.Equal(again.append(nil), s.append(nil)) {
				t.Error("a record does not survive being written again")
			}
		}
	})
}
