package blob

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
)

// maxOverdue calls may be stuck in a store, each holding a thread. Further ones fail at once.
const maxOverdue = 256

var errHung = errors.New("earlier calls to the store have yet to return")

// Detach returns a Store whose calls return when their context ends, even if the store's do not, as on a share that hangs.
// The buffer of a Read that has failed may still be written to, beyond the progress that was reported.
func Detach(s Store) Store { return &detached{store: s, changing: map[string]bool{}} }

type detached struct {
	store   Store
	overdue atomic.Int64

	mu       sync.Mutex
	changing map[string]bool // the objects that a call is putting or deleting
}

// call runs f, which changes the named object unless the name is empty.
func (d *detached) call(ctx context.Context, name string, f func() error) error {
	if !d.begin(name) {
		return errHung
	}
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		err = f()
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.changing, name)
	}()
	select {
	case <-done:
		return err
	case <-ctx.Done():
		d.overdue.Add(1)
		go func() { <-done; d.overdue.Add(-1) }()
		return context.Cause(ctx)
	}
}

// begin allows one change of an object at a time, since one that woke late could spoil what the next had written.
func (d *detached) begin(name string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.overdue.Load() >= maxOverdue || d.changing[name] {
		return false
	} else if name != "" {
		d.changing[name] = true
	}
	return true
}

func (d *detached) Put(ctx context.Context, name string, data *io.SectionReader) error {
	return d.call(ctx, name, func() error { return d.store.Put(ctx, name, data) })
}

func (d *detached) Read(ctx context.Context, name string, b []byte, offset int64) error {
	return d.call(ctx, "", func() error { return d.store.Read(ctx, name, b, offset) })
}

func (d *detached) Delete(ctx context.Context, name string) error {
	return d.call(ctx, name, func() error { return d.store.Delete(ctx, name) })
}

func (d *detached) List(ctx context.Context) (map[string]int64, error) {
	var sizes map[string]int64
	err := d.call(ctx, "", func() (err error) {
		sizes, err = d.store.List(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	return sizes, nil
}
