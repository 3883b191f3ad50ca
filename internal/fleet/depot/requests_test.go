package depot_test

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/fleet/depot"
	"lockbox/internal/fleet/depot/blob"
	"lockbox/internal/fleet/depot/packs"
	"lockbox/test/hubtest"
	"lockbox/test/parceltest"
)

// A countedStore counts its reads, and may spoil their replies.
type countedStore struct {
	blob.Store
	reads atomic.Int64
	spoil func(read int64, b []byte) error
}

func (s *countedStore) Read(ctx context.Context, name string, b []byte, offset int64) error {
	n, err := s.reads.Add(1), s.Store.Read(ctx, name, b, offset)
	if err == nil && s.spoil != nil {
		err = s.spoil(n, b)
	}
	return err
}

func (w *world) giveStore(h *hubtest.Hub, spoil func(int64, []byte) error) *countedStore {
	dir := w.t.TempDir()
	store := &countedStore{Store: blob.Dir(disk.Dir(dir), "hub"), spoil: spoil}
	w.restart(h, func() { h.Depot = depot.Options{Store: store, Name: dir} })
	return store
}

func TestALargeFileIsReadFromTheStoreInRuns(t *testing.T) {
	run(t, 2, func(t *testing.T, w *world) {
		const runs, chunks = 3, 3 * (packs.RunSize / chunkSize)
		first, second := w.Hubs[0], w.Hubs[1]
		stores := []*countedStore{w.giveStore(first, nil), w.giveStore(second, nil)}
		other := newWorld(t, w.Org, "bob")
		ours, theirs := must.Get(w.dial(first, w.a, true)), must.Get(other.dial(first, other.a, true))
		s, beside := ours.NewSave(chunks, chunkSize), theirs.NewSave(chunks, chunkSize)
		for i := range chunks { // Both at 24 Mbit/s.
			ours.Send(s.Content[i])
			theirs.Send(beside.Content[i])
			w.Pass(20 * time.Millisecond)
		}
		w.Check(ours.Deposit(parceltest.Save{Sealed: s.Sealed}))
		w.Check(theirs.Deposit(parceltest.Save{Sealed: beside.Sealed}))
		w.Pass(15 * time.Minute)

		costs := func(what string, files int64, store *countedStore, step func()) {
			t.Helper()
			before := store.reads.Load()
			step()
			if n := store.reads.Load() - before; n < files*runs || n > files*(runs+1) { // The parcel takes one.
				t.Errorf("%s takes %d requests for %d runs", what, n, files*runs)
			}
		}
		costs("collecting", 1, stores[0], func() { w.holds(first, s) })
		costs("a refill", 2, stores[0], func() { w.restart(second, second.Empty); w.Pass(15 * time.Minute) })
		costs("collecting after a refill", 1, stores[1], func() { w.holds(second, s) })
	})
}

func TestTheStoreIsScrubbedOnceAWeekHoweverOftenTheHubStarts(t *testing.T) {
	run(t, 1, func(t *testing.T, w *world) {
		h := w.Hubs[0]
		w.save(h, large)
		w.Pass(2 * time.Minute)
		store := w.giveStore(h, nil)
		w.Pass(time.Hour)
		for day := 1; day < 15; day++ {
			before := store.reads.Load()
			w.restart(h, func() { w.Pass(24 * time.Hour) })
			w.Pass(5 * time.Minute)
			if n := store.reads.Load() - before; (n > 0) != (day%7 == 0) || n > 2 {
				t.Errorf("on day %d the hub makes %d requests", day, n)
			}
		}
	})
}

func TestOneBadReplyFromTheStoreFailsNoRead(t *testing.T) {
	for name, err := range map[string]error{"cut short": io.ErrUnexpectedEOF, "wrong bytes": nil} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, func(t *testing.T, w *world) {
				h := w.Hubs[0]
				store := w.giveStore(h, func(read int64, b []byte) error {
					if read%2 == 0 {
						return nil
					}
					clear(b[min(len(b)/2, chunkSize):])
					return err
				})
				small, big := w.save(h, 1), w.save(h, large)
				w.Pass(15 * time.Minute)
				w.holds(h, small, big)
				if losses := w.metric("depot_losses_total", h); losses > 0 || store.reads.Load() == 0 {
					t.Errorf("%d reads of the store have made %d losses", store.reads.Load(), losses)
				}
			})
		})
	}
}
