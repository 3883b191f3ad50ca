package hub

import (
	"context"
	"errors"
	"io/fs"
	"sync"

	"lockbox/internal/disk"
)

// unfilledName marks a home that started empty, and is yet to be filled.
const unfilledName = "unfilled"

// A fill says whether a hub's home has ever had every log. An empty home is
// filled by one hub that is itself filled, or by all the others together.
type fill struct {
	fsys   disk.FS
	marked bool
	done   chan struct{}
	finish func()
}

func openFill(fsys disk.FS, empty bool) (*fill, error) {
	f := &fill{fsys: fsys, marked: true, done: make(chan struct{})}
	f.finish = sync.OnceFunc(func() { close(f.done) })
	if empty {
		return f, disk.WriteFile(fsys, unfilledName, nil)
	}
	_, err := disk.ReadFile(fsys, unfilledName)
	if errors.Is(err, fs.ErrNotExist) {
		f.marked, err = false, nil
		f.finish()
	}
	return f, err
}

func (f *fill) complete() bool {
	select {
	case <-f.done:
		return true
	default:
		return false
	}
}

// unmark removes the mark once the home is filled, and stored has returned.
func (f *fill) unmark(ctx context.Context, stored func(context.Context) error) error {
	select {
	case <-f.done:
	case <-ctx.Done():
		return nil
	}
	if f.marked && stored(ctx) == nil { // The store reports its own failure.
		return disk.Remove(f.fsys, unfilledName)
	}
	return nil
}
