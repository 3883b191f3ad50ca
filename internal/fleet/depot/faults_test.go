package depot_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/depot"
	"lockbox/internal/fleet/depot/blob"
	"lockbox/internal/rules/parcel"
	"lockbox/test/hubtest"
	"lockbox/test/parceltest"
	"lockbox/test/sim/simdisk"
)

func (w *world) restart(h *hubtest.Hub, change func()) {
	h.Stop()
	change()
	h.Start()
	w.Pass(5 * time.Second)
}

// The power is cut, or the hub killed, at a random change of its home or its store.
func TestNothingDepositedIsLostInAPowerCut(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run(t, 1, func(_ *testing.T, w *world) {
				(&blackout{world: w, rng: rand.New(rand.NewPCG(seed, 0))}).run(seed%2 == 0)
			})
		})
	}
}

type blackout struct {
	*world
	rng  *rand.Rand
	held []parceltest.Save // for certain
	all  map[parcel.ID]parceltest.Save
}

func (w *blackout) run(withStore bool) {
	h, disks := w.Hubs[0], []*simdisk.Disk{simdisk.New(w.rng), simdisk.New(w.rng)}
	var left atomic.Int64
	for _, d := range disks {
		d.Before = func(_ simdisk.Op, name string) error {
			if strings.HasPrefix(name, "depot") && left.Add(-1) < 0 {
				d.Kill()
			}
			return nil
		}
	}
	h.MayFail, w.all = true, map[parcel.ID]parceltest.Save{}
	for round := range 16 {
		w.restart(h, func() {
			if w.rng.IntN(4) > 0 {
				disks[0].CutPower()
				disks[1].CutPower()
			}
			left.Store(1 << 30)
			if h.Disk = simdisk.Locked(disks[0].Mount()); withStore {
				h.Depot = depot.Options{Store: blob.Dir(simdisk.Locked(disks[1].Mount()), "depot"), Name: "store"}
			}
		})
		if round == 0 {
			w.Start(w.a)
			w.Check(w.a.Flush(w.t.Context()))
			w.a.Stop()
		}
		w.verify(h)
		for left.Store(w.rng.Int64N(80)); left.Load() >= 0; {
			w.step(h)
		}
	}
	if len(w.all) < 16 {
		w.t.Fatalf("only %d deposits were tried", len(w.all))
	}
}

func (w *blackout) step(h *hubtest.Hub) {
	switch n := w.rng.IntN(8); {
	case n < 5:
		s, err := w.try(h, 1+n/3)
		if s.Sealed != nil {
			w.all[s.ID] = s
		}
		if err == nil {
			w.held = append(w.held, s)
		}
	case n < 7 && len(w.held) > 2:
		w.rng.Shuffle(len(w.held), func(i, j int) { w.held[i], w.held[j] = w.held[j], w.held[i] })
		for _, d := range []*hubtest.Device{w.b, w.c} {
			if c, err := w.dial(h, d, false); err == nil {
				c.Release(w.held[:2]...)
				_, _ = c.Listed()
				c.Close()
			}
		}
		w.held = w.held[2:]
	default:
		w.Pass(6 * time.Minute)
	}
}

// verify checks that all that was called held is listed, and that all that is listed is whole.
func (w *blackout) verify(h *hubtest.Hub) {
	c := w.call(h, w.c)
	defer c.Close()
	listed, err := c.Listed()
	w.Check(err)
	for _, s := range w.held {
		if len(listed[s.ID].Slips) != 3 {
			w.t.Fatalf("a deposit is now %+v", listed[s.ID])
		}
	}
	for id, e := range listed {
		if len(e.Slips) == 3 {
			w.Check(c.Collect(w.all[id]))
		}
	}
}

// A tightDisk has less free space than it has, and once full lets no file grow.
type tightDisk struct {
	disk.Dir
	under       string // the files that a full disk stops
	tight, full atomic.Bool
}

type tightFile struct {
	disk.File
	disk *tightDisk
}

func (d *tightDisk) Space() (free, total int64, err error) {
	if d.tight.Load() {
		return 1 << 30, 1 << 40, nil
	}
	return 1 << 39, 1 << 40, nil
}

func (d *tightDisk) Create(name string) (disk.File, error) {
	if d.full.Load() && strings.HasPrefix(name, d.under) {
		return nil, syscall.ENOSPC
	} else if f, err := d.Dir.Create(name); err != nil || f.Close() != nil {
		return nil, err
	}
	return d.Open(name)
}

func (d *tightDisk) Open(name string) (disk.File, error) {
	f, err := d.Dir.Open(name)
	if err != nil || !strings.HasPrefix(name, d.under) {
		return f, err
	}
	return tightFile{f, d}, nil
}

func (d *tightDisk) Sync(files ...disk.File) (err error) {
	for _, f := range files {
		if tight, ok := f.(tightFile); ok {
			f = tight.File
		}
		err = errors.Join(err, d.Dir.Sync(f))
	}
	return err
}

// WriteAt leaves all but the last byte of a write that fails.
func (f tightFile) WriteAt(b []byte, at int64) (int, error) {
	if size, _ := f.Size(); f.disk.full.Load() && at+int64(len(b)) > size {
		n, _ := f.File.WriteAt(b[:len(b)-1], at)
		return n, syscall.ENOSPC
	}
	return f.File.WriteAt(b, at)
}

func TestAFullDiskRefusesDepositsAndErasesSlips(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		dir, d := home(h), &tightDisk{Dir: h.Disk.(disk.Dir), under: "depot"}
		w.restart(h, func() { h.Disk = d })
		filed := w.save(h, 1)
		w.Pass(2 * time.Minute)
		fresh := w.save(h, 1)

		d.tight.Store(true)
		for _, chunks := range []int{0, 1, 2} {
			if _, err := w.try(h, chunks); !refused(err, parcel.Full) {
				t.Fatalf("with little room, a deposit gets %v", err)
			}
		}
		w.holds(h, filed, fresh)

		d.tight.Store(false)
		d.full.Store(true)
		torn, err := w.try(h, 1)
		if !refused(err, parcel.Full) {
			t.Fatalf("with no room, a deposit gets %v", err)
		}
		if w.evict(); w.hasSlip(dir, w.b, filed, fresh, torn) {
			t.Fatal("a full disk has kept a removed device's slip")
		}
		w.Pass(2 * time.Minute)
		d.full.Store(false)
		w.Pass(2 * time.Minute)
		if w.holds(h, filed, fresh, w.save(h, 1)); w.hasSlip(dir, w.b, filed, fresh, torn) {
			t.Fatal("a slip has come back")
		}
	})
}

func TestAHubThatAFullDiskStopsErasesFirst(t *testing.T) {
	run(t, 3, func(t *testing.T, w *world) {
		h := w.Ranked(w.a)[2]
		dir, d := home(h), &tightDisk{Dir: h.Disk.(disk.Dir)}
		w.restart(h, func() { h.Disk, h.MayFail = d, true })
		s := w.save(h, 1)
		w.Start(w.a)
		w.Pass(time.Second)
		d.full.Store(true)
		w.Check(w.a.Evict(w.b))
		w.Check(w.a.Flush(t.Context()))
		w.Pass(0)
		if _, err := w.dial(h, w.c, false); err == nil || w.hasSlip(dir, w.b, s) || !w.hasSlip(dir, w.c, s) {
			t.Fatalf("dialling the hub gives %v, or it has the wrong slips", err)
		}
	})
}

// A flakyStore fails or is slow on demand.
type flakyStore struct {
	blob.Store
	fault atomic.Value
}

func (s *flakyStore) before(ctx context.Context, put bool) error {
	switch fault := s.fault.Load(); {
	case fault == "slow":
		pace.Sleep(ctx, 2*time.Second)
	case fault == "silent":
		<-ctx.Done()
	case fault == "unreachable", fault == "full" && put:
		return errors.New(fault.(string))
	}
	return ctx.Err()
}

func (s *flakyStore) Put(ctx context.Context, name string, data *io.SectionReader) error {
	if err := s.before(ctx, true); err != nil {
		return err
	}
	return s.Store.Put(ctx, name, data)
}

func (s *flakyStore) Read(ctx context.Context, name string, b []byte, offset int64) error {
	if err := s.before(ctx, false); err != nil {
		return err
	}
	return s.Store.Read(ctx, name, b, offset)
}

func (s *flakyStore) Delete(ctx context.Context, name string) error {
	if err := s.before(ctx, false); err != nil {
		return err
	}
	return s.Store.Delete(ctx, name)
}

func (s *flakyStore) List(ctx context.Context) (map[string]int64, error) {
	if err := s.before(ctx, false); err != nil {
		return nil, err
	}
	return s.Store.List(ctx)
}

func TestAFailingStoreDelaysNoDepositAndLosesNone(t *testing.T) {
	for fault, readable := range map[string]bool{"slow": true, "full": true, "silent": false, "unreachable": false} {
		t.Run(fault, func(t *testing.T) {
			run(t, 1, func(t *testing.T, w *world) {
				h, dir := w.Hubs[0], t.TempDir()
				store := &flakyStore{Store: blob.Dir(disk.Dir(dir), "hub")}
				w.restart(h, func() { h.Depot = depot.Options{Store: store, Name: dir} })
				moved := w.save(h, 2)
				w.Pass(12 * time.Minute)

				w.restart(h, func() { store.fault.Store(fault) })
				began := time.Now()
				small, big := w.save(h, 1), w.save(h, 2)
				if time.Since(began) > 0 {
					t.Errorf("deposits waited %v for the store", time.Since(began))
				}
				w.Pass(30 * time.Minute)
				w.Check(w.call(h, w.b).Collect(big))
				if err := w.call(h, w.b).Collect(moved); readable && err != nil || !readable && !refused(err, parcel.Unavailable) {
					t.Errorf("collecting from the store gives %v", err)
				}

				store.fault.Store("")
				w.Pass(20 * time.Minute)
				w.holds(h, moved, small, big)
				if n := w.size(home(h) + "/depot/packs"); n > 0 || w.hasSlip(dir, w.b, moved, small, big) {
					t.Errorf("%d bytes of packs are in the home, or a slip is in the store", n)
				}
			})
		})
	}
}

func TestSpaceIsFreed(t *testing.T) {
	for _, where := range []string{"home", "store"} {
		t.Run(where, func(t *testing.T) {
			run(t, 1, func(t *testing.T, w *world) {
				h, dir := w.Hubs[0], t.TempDir()
				if where == "store" {
					w.restart(h, func() { h.Depot = depot.Options{Store: blob.Dir(disk.Dir(dir), "hub"), Name: dir} })
				}
				var saves []parceltest.Save
				for i := range 30 {
					saves = append(saves, w.save(h, 1+i%2))
				}
				w.Pass(12 * time.Minute)
				w.release(h, saves[2:]...)
				w.Pass(5 * time.Minute)
				w.holds(h, saves[:2]...)
				if n := w.size(home(h)+"/depot") + w.size(dir); n > 4*chunkSize {
					t.Errorf("three chunks take %d bytes", n)
				}
				w.restart(h, func() {})
				w.holds(h, saves[:2]...)
				w.release(h, saves[:2]...)
				w.Pass(5 * time.Minute)
				if n := w.size(home(h)+"/depot/packs") + w.size(dir); n > 0 {
					t.Errorf("nothing takes %d bytes", n)
				}
			})
		})
	}
}

func TestDamageIsMadeGoodFromOtherKeepers(t *testing.T) {
	spoil := func(path string, data []byte) error {
		return os.WriteFile(path, append(bytes.Repeat([]byte{1}, min(20, len(data))), data[min(20, len(data)):]...), 0o600)
	}
	remove := func(path string, _ []byte) error { return os.Remove(path) }
	for _, dir := range []string{"packs", "books", "journal"} {
		for name, damage := range map[string]func(string, []byte) error{"spoilt": spoil, "removed": remove} {
			t.Run(dir+" "+name, func(t *testing.T) {
				run(t, 2, func(t *testing.T, w *world) {
					h := w.Hubs[0]
					saves := []parceltest.Save{w.save(h, 1), w.save(h, 2)}
					w.Pass(2 * time.Minute)
					saves = append(saves, w.save(h, 1))
					w.Pass(0)
					w.restart(h, func() {
						for path, data := range w.files(home(h) + "/depot/" + dir) {
							w.Check(damage(path, data))
						}
					})
					for _, s := range saves {
						if err := w.call(h, w.b).Collect(s); err != nil && !errors.Is(err, parceltest.ErrAbsent) {
							t.Fatal(err)
						}
					}
					w.Pass(5 * time.Second)
					w.holds(h, saves...)
				})
			})
		}
	}
}

func TestASoleHubLosesNoDepositToABadSector(t *testing.T) {
	const sector = 4096
	for dir, pause := range map[string]time.Duration{"journal": 0, "books": 2 * time.Minute} {
		t.Run(dir, func(t *testing.T) {
			run(t, 1, func(t *testing.T, w *world) {
				h := w.Hubs[0]
				var saves []parceltest.Save
				for range 3 {
					saves = append(saves, w.save(h, 1))
					w.Pass(pause)
				}
				h.Stop()
				sound := home(h)
				for path, data := range w.files(sound + "/depot/" + dir) {
					for at := 0; at < len(data); at += sector {
						h.Empty()
						w.Check(os.CopyFS(home(h), os.DirFS(sound)))
						damaged := slices.Clone(data)
						clear(damaged[at:min(at+sector, len(data))])
						w.Check(os.WriteFile(home(h)+path[len(sound):], damaged, 0o600))
						w.restart(h, func() {})
						w.holds(h, saves...)
						if !w.hasSlip(home(h), w.b, saves...) {
							t.Fatalf("without the sector at %d, there is no slip", at)
						}
						h.Stop()
					}
				}
			})
		})
	}
}

func TestNothingIsDepositedInAHomeThatHasBeenReplaced(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		h, backup := w.Hubs[0], t.TempDir()+"/backup"
		w.save(h, 1)
		h.MayFail = true
		w.Check(os.CopyFS(backup, os.DirFS(home(h))))
		w.Check(os.Rename(home(h), backup+".old"))
		w.Check(os.Rename(backup, home(h)))
		if _, err := w.try(h, 1); err == nil {
			t.Fatal("the deposit is acknowledged")
		}
	})
}

// booklessDisk cannot open the circles' books.
type booklessDisk struct{ disk.Dir }

func (d booklessDisk) Open(name string) (disk.File, error) {
	if strings.HasPrefix(name, "depot/books/") {
		return nil, syscall.EMFILE
	}
	return d.Dir.Open(name)
}

func TestADepotThatCannotReadItsBookIsShutAndNotUnavailable(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		save, sound := w.save(h, 1), h.Disk.(disk.Dir)
		w.restart(h, func() { h.Disk = booklessDisk{sound} })
		w.refuses(h, w.a, parcel.Shut)
		w.restart(h, func() { h.Disk = sound })
		w.holds(h, save)
	})
}
