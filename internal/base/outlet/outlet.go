// Package outlet keeps a log that nobody reads from holding up those who write to it.
package outlet

import (
	"io"
	"sync"
	"time"
)

const (
	// patience is how long a write waits for the reader before it leaves its line behind.
	patience = 100 * time.Millisecond
	// backlog is how many bytes wait for a reader that has stalled. Further lines are dropped.
	backlog = 1 << 20
)

// A Writer passes whole lines on, in order. It never fails, and is safe for concurrent use.
type Writer struct {
	out io.Writer

	mu      sync.Mutex
	waiting []byte
	busy    bool
}

// New returns a Writer to out.
func New(out io.Writer) *Writer { return &Writer{out: out} }

// Write returns once the line is written, so that a crash loses none, unless the reader is behind.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	if len(w.waiting) < backlog {
		w.waiting = append(w.waiting, line...)
	}
	behind := w.busy
	w.busy = true
	w.mu.Unlock()
	if !behind {
		written := make(chan struct{})
		go func() { w.drain(); close(written) }()
		select {
		case <-written:
		case <-time.After(patience):
		}
	}
	return len(line), nil
}

func (w *Writer) drain() {
	for {
		w.mu.Lock()
		lines := w.waiting
		w.waiting, w.busy = nil, len(lines) > 0
		w.mu.Unlock()
		if len(lines) == 0 {
			return
		}
		_, _ = w.out.Write(lines) // There is nowhere else to say that it failed.
	}
}
