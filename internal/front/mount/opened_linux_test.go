package mount

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lockbox/internal/rules/causal"
	"lockbox/internal/shell/drafts"
)

const testNow = int64(20_000 * 24 * time.Hour)

func loadOpened(t testing.TB, home string, key byte, now int64) *opened {
	o := &opened{last: map[nameHash][]sighting{}, log: slog.New(slog.DiscardHandler)}
	if err := o.load(home, drafts.NewSealer(bytes.Repeat([]byte{key}, 32)), now); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(o.close)
	return o
}

func numbered(n int) version {
	return version{causal.Dot{Chain: causal.ChainID{1}, Seq: uint32(n)}, [16]byte{2}, 3}
}

func (o *opened) note(at slot, v version, now int64) {
	o.set(sighting{version: v, day: dayOf(now)}, at)
}

func (o *opened) get(at slot) (version, bool) {
	if all := o.all(at); len(all) > 0 {
		return all[len(all)-1].version, true
	}
	return version{}, false
}

func TestOpenedTakesUpTheFirstFormat(t *testing.T) {
	home, at := t.TempDir(), slot{name: "f"}
	name, v := at.hash(), numbered(7)
	plain := slices.Concat(name[:], v.place.Chain[:], []byte{0, 0, 0, 0, 0, 0, 0, 7}, v.sum[:], []byte{0, 0, 0, 0, 0, 0, 0, 3}, binary.BigEndian.AppendUint32(nil, dayOf(testNow)))
	if err := os.WriteFile(filepath.Join(home, "opened-1"), drafts.NewSealer(bytes.Repeat([]byte{1}, 32)).Seal(nil, nil, plain, nil), 0o600); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if got, _ := loadOpened(t, home, 1, testNow).get(at); got != v {
			t.Fatalf("it has %v", got)
		}
	}
}

func TestOpenedStaysSmallAndSealed(t *testing.T) {
	home, busy, gone := t.TempDir(), slot{name: "a busy file"}, slot{name: "gone"}
	o := loadOpened(t, home, 1, testNow)
	o.note(gone, numbered(1), testNow)
	o.replace(gone, nil)
	const saves = 3 * spareRecords
	for n := range saves {
		o.note(busy, numbered(n+1), testNow)
	}
	data, err := os.ReadFile(filepath.Join(home, openedName))
	if err != nil || len(data) > 2*spareRecords*recordSize || bytes.Contains(data, []byte(busy.name)) {
		t.Fatalf("the file has %d bytes, or the name: %v", len(data), err)
	}
	next := loadOpened(t, home, 1, testNow)
	if v, _ := next.get(busy); v != numbered(saves) || len(next.last) != 1 {
		t.Errorf("the next run has %v, among %d names", v, len(next.last))
	}
	if n := len(loadOpened(t, home, 2, testNow).last); n > 0 {
		t.Errorf("another key read %d names", n)
	}
	if n := len(loadOpened(t, home, 1, testNow+int64((openedDays+1)*24*time.Hour)).last); n > 0 {
		t.Errorf("%d names outlived their time", n)
	}
}

func TestOpenedKeepsWhatARunningProgramSaw(t *testing.T) {
	home, at := t.TempDir(), slot{name: "f"}
	loadOpened(t, home, 1, testNow).set(sighting{version: numbered(1), day: dayOf(testNow), by: life(os.Getpid())}, at)
	if _, ok := loadOpened(t, home, 1, testNow+int64(365*24*time.Hour)).get(at); !ok {
		t.Error("it was forgotten after a year")
	}
}

func TestOpenedCatchesUpAfterAFailedWrite(t *testing.T) {
	home, at := t.TempDir(), slot{name: "f"}
	o := loadOpened(t, home, 1, testNow)
	o.file.Close()
	o.note(at, numbered(1), testNow)
	o.close()
	if v, _ := loadOpened(t, home, 1, testNow).get(at); v != numbered(1) {
		t.Errorf("the next run has %v", v)
	}
}

// FuzzOpened damages the file, which must cost only the records that it touches.
func FuzzOpened(f *testing.F) {
	f.Add(uint8(0), []byte("x"))
	f.Add(uint8(2*recordSize), []byte("a torn record"))
	f.Fuzz(func(t *testing.T, at uint8, damage []byte) {
		home := t.TempDir()
		o := loadOpened(t, home, 1, testNow)
		for n := range 2 {
			o.note(slot{name: fmt.Sprint(n)}, numbered(1), testNow)
		}
		if _, err := o.file.WriteAt(damage, int64(at)); err != nil {
			t.Fatal(err)
		}
		loadOpened(t, home, 1, testNow).note(slot{name: "later"}, numbered(1), testNow)
		next := loadOpened(t, home, 1, testNow)
		for name, spared := range map[string]bool{"0": int(at) >= recordSize, "1": int(at) >= 2*recordSize || int(at)+len(damage) <= recordSize, "later": true} {
			if v, ok := next.get(slot{name: name}); (ok || spared) && v != numbered(1) {
				t.Errorf("%s has %v", name, v)
			}
		}
	})
}

func BenchmarkOpenedRewrite(b *testing.B) {
	o := loadOpened(b, b.TempDir(), 1, testNow)
	for n := range 200_000 {
		o.note(slot{name: fmt.Sprint(n)}, numbered(1), testNow)
	}
	for b.Loop() {
		if err := o.rewrite(); err != nil {
			b.Fatal(err)
		}
	}
}

func TestAProgramInheritsNothingFromOneThatHadItsID(t *testing.T) {
	var ps programs
	self := ps.of(uint32(os.Getpid()))
	if self[0].id() != uint32(os.Getpid()) || self[0]>>idBits == 0 || self != new(programs).of(uint32(os.Getpid())) {
		t.Fatalf("this process is %x", self)
	}
	if read := (sighting{by: lifeOf(100, 1)}); read.isBy(lifeOf(100, 2)) || !read.isBy(lifeOf(100, 1)) {
		t.Error("a sighting must belong to the process that made it, and to no other")
	}
}
