package depot_test

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/depot/blob"
	"lockbox/test/parceltest"
)

// A blindStore lists nothing.
type blindStore struct{ blob.Store }

func (blindStore) List(context.Context) (map[string]int64, error) { return map[string]int64{}, nil }

// A blankStore reads as zeros.
type blankStore struct{ blob.Store }

func (blankStore) Read(_ context.Context, _ string, b []byte, _ int64) error { clear(b); return nil }

func TestAListingWritesNothingOff(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		w.restart(h, func() { h.Depot.Store = blindStore{blob.Dir(disk.Dir(t.TempDir()), "hub")} })
		s := w.save(h, 2)
		w.Pass(65 * time.Minute)
		w.holds(h, s)
	})
}

func TestWhatAStoreGivesBackIsTakenBack(t *testing.T) {
	for _, fault := range []string{"another store", "zeros"} {
		t.Run(fault, func(t *testing.T) {
			run(t, 1, func(t *testing.T, w *world) {
				h, right, wrong := w.Hubs[0], blob.Dir(disk.Dir(t.TempDir()), "hub"), blob.Dir(disk.Dir(t.TempDir()), "hub")
				if fault == "zeros" {
					wrong = blankStore{right}
				}
				kept, collected := w.save(h, 2), w.save(h, 8)
				w.restart(h, func() { h.Depot.Store = right })
				w.release(h, collected) // The rest of its pack is now worth moving.
				w.restart(h, func() { h.Depot.Store = wrong })
				w.Pass(5 * time.Minute)
				if c := w.call(h, w.b); c.Collect(kept) == nil || !must.Get(c.Listed())[kept.ID].Damaged {
					t.Fatal("the depot vouches for what it cannot read")
				}
				w.restart(h, func() { h.Depot.Store = right; w.Pass(8 * 24 * time.Hour) })
				w.holds(h, kept)
				w.release(h, kept)
				if w.Pass(5 * time.Minute); len(must.Get(right.List(t.Context()))) > 0 {
					t.Error("a pack that was missed is never freed")
				}
			})
		})
	}
}

// An absentDisk fails the reads of the files that are opened under a directory while it is away.
type absentDisk struct {
	disk.Dir
	under string
	away  atomic.Bool
}

type absentFile struct{ disk.File }

func (absentFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (d *absentDisk) Open(name string) (disk.File, error) {
	f, err := d.Dir.Open(name)
	if err == nil && d.away.Load() && strings.HasPrefix(name, d.under) {
		f = absentFile{f}
	}
	return f, err
}

func TestReadsThatFailForAWhileLoseNothing(t *testing.T) {
	for _, dir := range []string{"packs", "books"} {
		t.Run(dir, func(t *testing.T) {
			run(t, 1, func(t *testing.T, w *world) {
				h := w.Hubs[0]
				d, s := &absentDisk{Dir: h.Disk.(disk.Dir), under: "depot/" + dir}, w.save(h, 2)
				w.Pass(2 * time.Minute)
				w.restart(h, func() { h.Disk = d; d.away.Store(true) })
				if w.call(h, w.b).Collect(s) == nil {
					t.Fatal("no read has failed")
				}
				d.away.Store(false)
				w.Pass(2 * time.Minute)
				w.holds(h, s)
			})
		})
	}
}

func TestADamagedRecordCostsNoOtherDeposit(t *testing.T) {
	for dir, pause := range map[string]time.Duration{"journal": 0, "books": 2 * time.Minute} {
		t.Run(dir, func(t *testing.T) {
			run(t, 1, func(t *testing.T, w *world) {
				h, bob := w.Hubs[0], newWorld(t, w.Org, "bob")
				save := func(w *world) parceltest.Save { defer w.Pass(pause); return w.save(h, 1) }
				first := save(w)
				before := w.files(home(h) + "/depot/" + dir)
				hit := save(w)
				later, bobs := save(w), save(bob)
				w.release(h, hit)
				last := save(w)
				w.restart(h, func() {
					for path, start := range before {
						data := must.Get(os.ReadFile(path))
						data[len(start)+2]++
						w.Check(os.WriteFile(path, data, 0o600))
					}
				})
				if w.evict(); w.hasSlip(home(h), w.b, first, hit, later, last) {
					t.Error("damage has kept a removed device's slip")
				}
				w.restart(h, func() {})
				w.holds(h, first, later, last)
				bob.holds(h, bobs)
			})
		})
	}
}
