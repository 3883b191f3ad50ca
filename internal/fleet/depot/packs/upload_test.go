package packs

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/must"
	"lockbox/internal/base/pace"
	"lockbox/internal/fleet/depot/blob"
	"lockbox/test/bubble"
)

// A slowStore takes a byte of each object at each step.
type slowStore struct {
	blob.Store
	step    time.Duration
	putting atomic.Int32
}

func (s *slowStore) Put(ctx context.Context, name string, data *io.SectionReader) error {
	s.putting.Add(1)
	defer s.putting.Add(-1)
	for at := range data.Size() {
		if _, err := data.ReadAt(make([]byte, 1), at); err != nil || !pace.Sleep(ctx, s.step) {
			return context.Cause(ctx)
		}
	}
	return s.Store.Put(ctx, name, data)
}

func withSealedPacks(t *testing.T, step time.Duration, test func(*testing.T, *Packs, *slowStore)) {
	bubble.Test(t, func(t *testing.T) {
		store := &slowStore{Store: blob.Dir(disk.Dir(t.TempDir()), "hub"), step: step}
		p := must.Get(Open(t.Context(), disk.Dir(t.TempDir()), store))
		w := p.NewWriter()
		defer w.Close()
		for range 4 {
			must.Get(w.Put(make([]byte, 60)))
			w.Retire(0)
		}
		if err := w.Sync(); err != nil {
			t.Fatal(err)
		}
		test(t, p, store)
	})
}

func TestSlowUploadsEndAndTheFirstHasTheLineToItself(t *testing.T) {
	withSealedPacks(t, time.Minute, func(t *testing.T, p *Packs, store *slowStore) {
		for _, atOnce := range []int32{1, 2, 1} {
			errs := make(chan error)
			for range 4 {
				go func() { _, err := p.Upload(t.Context()); errs <- err }()
			}
			synctest.Wait()
			if n := store.putting.Load(); n != atOnce {
				t.Errorf("%d uploads at once, and not %d", n, atOnce)
			}
			for range 4 {
				if err := <-errs; err != nil {
					t.Error(err)
				}
			}
		}
		if sizes := must.Get(store.List(t.Context())); len(sizes) != 4 {
			t.Errorf("the store has %v", sizes)
		}
	})
}

func TestAnUploadThatStandsStillIsGivenUp(t *testing.T) {
	withSealedPacks(t, time.Hour, func(t *testing.T, p *Packs, _ *slowStore) {
		began := time.Now()
		if _, err := p.Upload(t.Context()); err == nil || time.Since(began) != uploadPatience || p.Drains() {
			t.Errorf("after %v it gave %v", time.Since(began), err)
		}
	})
}
