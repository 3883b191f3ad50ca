package files

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A walk holds the entries of each directory that it is in, for as long as its caller takes over
// them, and that may be a client that has stopped reading.
const (
	// maxListed bounds the entries that walks hold. An entry takes about 900 bytes.
	maxListed = 128 << 10
	// The firstWalks to need room get any amount, so that a directory of any size can be listed,
	// and walks never all wait for each other.
	firstWalks = 4
	// fewListed is the size of a directory that needs no room.
	fewListed = 64
	// listingWait is how long a walk waits for room while none of those that hold it moves.
	listingWait = 5 * time.Second
)

// ErrBusy means that other walks have long held all the memory that there is for them.
var ErrBusy = errors.New("too many large directories are being listed: end the listings and downloads that have stalled, and try again")

// listings shares that memory out. It is safe for concurrent use.
type listings struct {
	mu      sync.Mutex
	holders []*walker // in the order that they came
	total   int
	freed   chan struct{} // closed when some is given back; nil unless a walk waits
	steps   atomic.Uint64 // counts the entries that holders have passed on
}

// take gives w room for n more entries. If there is none, it returns a channel to wait on.
func (l *listings) take(w *walker, n int) (later <-chan struct{}) {
	if n <= fewListed {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	first := len(l.holders) < firstWalks || slices.Contains(l.holders[:firstWalks], w)
	if !first && l.total+n > maxListed {
		if l.freed == nil {
			l.freed = make(chan struct{})
		}
		return l.freed
	}
	if w.held == 0 {
		l.holders = append(l.holders, w)
	}
	w.held, l.total = w.held+n, l.total+n
	return nil
}

// give undoes a take.
func (l *listings) give(w *walker, n int) {
	if n <= fewListed {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if w.held, l.total = w.held-n, l.total-n; w.held == 0 {
		l.holders = slices.DeleteFunc(l.holders, func(other *walker) bool { return other == w })
	}
	if l.freed != nil {
		close(l.freed)
		l.freed = nil
	}
}

// step is called by a walk for each entry that it passes on.
func (l *listings) step(w *walker) {
	if w.held > 0 { // Only its own goroutine changes that.
		l.steps.Add(1)
	}
}

// await is take that waits for the room.
func (l *listings) await(ctx context.Context, w *walker, n int) error {
	for later := l.take(w, n); later != nil; later = l.take(w, n) {
		steps := l.steps.Load()
		select {
		case <-later:
		case <-time.After(listingWait):
			if l.steps.Load() == steps {
				return ErrBusy
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
