package simdisk

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
)

func seeded(seed uint64) *Disk { return New(rand.New(rand.NewPCG(seed, 0))) }

func TestUnsyncedWorkIsLostTornOrKept(t *testing.T) {
	want := bytes.Repeat([]byte{1}, 3*sector)
	seen := map[string]bool{}
	for seed := range uint64(100) {
		d := seeded(seed)
		must.Get(must.Get(d.Mount().Create("f")).WriteAt(want, 0))
		d.CutPower()
		switch got, err := disk.ReadFile(d.Mount(), "f"); {
		case errors.Is(err, fs.ErrNotExist):
			seen["no name"] = true
		case bytes.Equal(got, want):
			seen["whole"] = true
		case bytes.HasPrefix(want, got):
			seen["short"] = true
		default:
			seen["holed"] = true
		}
	}
	if len(seen) != 4 {
		t.Fatalf("outcomes: %v", seen)
	}
}

func TestWriteFileIsAtomicAtEveryStep(t *testing.T) {
	old, next := strings.Repeat("o", 300), strings.Repeat("n", 500)
	for seed := range uint64(300) {
		d := seeded(seed)
		must.Get(0, disk.WriteFile(d.Mount(), "f", []byte(old)))
		left := seed % 6
		d.Before = func(Op, string) error {
			if left--; left+1 == 0 {
				d.Kill()
			}
			return nil
		}
		err := disk.WriteFile(d.Mount(), "f", []byte(next))
		d.CutPower()
		if got := string(must.Get(disk.ReadFile(d.Mount(), "f"))); got != next && (got != old || err == nil) {
			t.Fatalf("seed %d: error %v, then %q", seed, err, got)
		}
	}
}

func TestRetryingAFailedSyncSavesNothing(t *testing.T) {
	d, want := seeded(1), bytes.Repeat([]byte{1}, 64*sector)
	fsys := d.Mount()
	f := must.Get(fsys.Create("f"))
	must.Get(f.WriteAt(want, 0))
	d.Before = func(Op, string) error { d.Before = nil; return syscall.EIO }
	if fsys.Sync(f) == nil {
		t.Fatal("the sync did not fail")
	}
	must.Get(0, errors.Join(fsys.Sync(f), fsys.SyncDir(".")))
	if bytes.Equal(must.Get(disk.ReadFile(fsys, "f")), want) || bytes.Equal(must.Get(disk.ReadFile(d.Synced().Mount(), "f")), want) {
		t.Fatal("the retry saved what the failure lost")
	}
}

func TestFullDiskWritesWhatFits(t *testing.T) {
	d := seeded(1)
	d.Full = 10
	f := must.Get(d.Mount().Create("f"))
	if n, err := f.WriteAt(make([]byte, 20), 0); n != 10 || !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("wrote %d: %v", n, err)
	}
	if _, err := f.WriteAt(make([]byte, 10), 0); err != nil {
		t.Fatalf("overwriting needs no room: %v", err)
	}
}
