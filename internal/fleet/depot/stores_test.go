package depot_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/depot/blob"
	"lockbox/internal/rules/parcel"
	"lockbox/test/hubtest"
	"lockbox/test/parceltest"
)

// saveMarked deposits as a does from 0.4.0 on, with a directive that every such parcel shares.
func (w *world) saveMarked(h *hubtest.Hub, chunks int) parceltest.Save {
	c := must.Get(w.dial(h, w.a, chunks > 1))
	defer c.Close()
	s := c.NewMarkedSave(parcel.Marks{}, chunks, chunkSize)
	w.Check(c.Deposit(s))
	return s
}

func TestNewSavesPassAStoreThatFails(t *testing.T) {
	for _, fault := range []string{"silent", "unreachable"} {
		t.Run(fault, func(t *testing.T) {
			run(t, 3, func(t *testing.T, w *world) {
				h, level, emptied := w.Hubs[0], w.Hubs[1], w.Hubs[2]
				store := &flakyStore{Store: blob.Dir(disk.Dir(t.TempDir()), "hub")}
				w.saveMarked(h, 1)
				w.restart(h, func() { h.Depot.Store = store })
				store.fault.Store(fault)
				small := w.saveMarked(h, 1)
				w.Pass(time.Second)
				w.Check(w.call(level, w.b).Collect(small))

				level.Stop() // The earlier save is now only in the store.
				w.restart(emptied, emptied.Empty)
				big := w.saveMarked(h, large)
				w.Pass(time.Minute)
				c := w.call(emptied, w.b)
				if w.Check(c.Collect(small)); c.Collect(big) != nil || !c.Partial.Load() {
					t.Fatalf("the emptied keeper lacks a new save, or calls itself whole: %v", c.Partial.Load())
				}
			})
		})
	}
}

func TestADirectiveThatIsLostDamagesNoParcel(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		first := w.saveMarked(h, 1)
		w.restart(h, func() { h.Depot.Store = blob.Dir(disk.Dir(t.TempDir()), "hub") })
		later := w.saveMarked(h, 1)
		w.release(h, first)
		w.restart(h, func() { h.Depot.Store = blob.Dir(disk.Dir(t.TempDir()), "hub") })
		w.holds(h, later)
	})
}

// A hungStore's reads heed no context while it hangs, like those of a share.
type hungStore struct {
	blob.Store
	hangs atomic.Bool
	letGo chan struct{}
}

func (s *hungStore) Read(ctx context.Context, name string, b []byte, offset int64) error {
	if s.hangs.Load() {
		<-s.letGo
	}
	return s.Store.Read(ctx, name, b, offset)
}

func TestAStoreThatHangsSendsDevicesOnAndShows(t *testing.T) {
	run(t, 2, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		store := &hungStore{Store: blob.Dir(disk.Dir(t.TempDir()), "hub"), letGo: make(chan struct{})}
		s := w.save(h, 2)
		w.restart(h, func() { h.Depot.Store = store })
		store.hangs.Store(true)
		func() {
			defer close(store.letGo)
			collected := make(chan error, 1)
			go func() { collected <- w.call(h, w.b).Collect(s) }()
			if w.Pass(time.Minute); len(collected) == 0 || !refused(<-collected, parcel.Unavailable) {
				t.Fatal("the member is not sent on")
			}
			told := w.Admin.Fleet.Health(t.Context())[0]
			if w.healthy(h) || told.State != "failing" || !strings.Contains(told.Error, "cannot read") {
				t.Fatalf("it is healthy, or the admin is told %+v", told)
			}
			w.refusesToRemove("fails", w.Hubs[1])
		}()
		if w.Pass(15 * time.Second); !w.healthy(h) {
			t.Fatal("it stays unhealthy")
		}
	})
}

// A narrowStore gives so many bytes a second.
type narrowStore struct {
	blob.Store
	rate int
}

func (s narrowStore) Read(ctx context.Context, name string, b []byte, offset int64) error {
	for at := 0; at < len(b); at += s.rate {
		step := b[at:min(at+s.rate, len(b))]
		if !pace.Sleep(ctx, time.Second) {
			return ctx.Err()
		} else if err := s.Store.Read(context.Background(), name, step, offset+int64(at)); err != nil {
			return err
		}
		blob.Progress(ctx, at+len(step))
	}
	return nil
}

func TestASlowStoreDelivers(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		s := w.save(h, large)
		w.restart(h, func() { h.Depot.Store = narrowStore{blob.Dir(disk.Dir(t.TempDir()), "hub"), 100_000} })
		w.holds(h, s)
	})
}

func TestAFullStoreIsNotCopiedIntoTheReserve(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		d, store := &tightDisk{Dir: h.Disk.(disk.Dir)}, &flakyStore{Store: blob.Dir(disk.Dir(t.TempDir()), "hub")}
		dir := home(h)
		kept, collected := w.save(h, 2), w.save(h, 8)
		w.restart(h, func() { h.Disk, h.Depot.Store = d, store })
		store.fault.Store("full")
		d.tight.Store(true)
		w.release(h, collected)
		w.Pass(5 * time.Minute)
		if n := w.size(dir + "/depot/packs"); n > 0 {
			t.Errorf("it has copied %d bytes into its reserve", n)
		}
		w.holds(h, kept)
	})
}

func TestAKeeperSaysThatAnotherMissesWhatItLacks(t *testing.T) {
	run(t, 2, func(t *testing.T, w *world) {
		h, emptied, right := w.Hubs[0], w.Hubs[1], blob.Dir(disk.Dir(t.TempDir()), "hub")
		s := w.save(h, 2)
		w.restart(h, func() { h.Depot.Store = right })
		emptied.Stop()
		w.restart(h, func() { h.Depot.Store = blob.Dir(disk.Dir(t.TempDir()), "hub") })
		w.restart(emptied, emptied.Empty)
		c := w.call(emptied, w.b)
		w.Pass(30 * time.Second)
		if listed, err := c.Listed(); err != nil || len(listed) > 0 || !c.Short.Load() || w.healthy(emptied) {
			t.Fatalf("it lists %d parcels, as short: %v, %v, or is healthy", len(listed), c.Short.Load(), err)
		}
		w.restart(h, func() { h.Depot.Store = right })
		w.Pass(30 * time.Second)
		if w.Check(c.Collect(s)); c.Short.Load() || c.Partial.Load() || !w.healthy(emptied) {
			t.Fatal("it has not caught up")
		}
	})
}
