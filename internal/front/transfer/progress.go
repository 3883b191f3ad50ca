package transfer

import (
	"fmt"
	"sync"
	"sync/atomic"
)

// Progress counts what has been moved so far. It is safe for concurrent use.
type Progress struct {
	Files, Bytes atomic.Int64
}

// Write counts bytes.
func (p *Progress) Write(b []byte) (int, error) {
	p.Bytes.Add(int64(len(b)))
	return len(b), nil
}

// Failures collects the items that could not be moved. It is safe for
// concurrent use.
type Failures struct {
	mu    sync.Mutex
	first []error
	count int
}

// Add records one failure.
func (f *Failures) Add(err error) {
	const shown = 5
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.count++; f.count <= shown {
		f.first = append(f.first, err)
	}
}

// Err names the first few failures, or is nil if there were none.
func (f *Failures) Err() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.count == 0 {
		return nil
	}
	err := f.first[0]
	for _, next := range f.first[1:] {
		err = fmt.Errorf("%w; %w", err, next)
	}
	if more := f.count - len(f.first); more > 0 {
		err = fmt.Errorf("%w; and %d more", err, more)
	}
	return err
}
