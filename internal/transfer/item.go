// Package transfer moves trees of files between a local disk, tar streams and
// the folder.
//
// A tree is a sequence of Items, with each directory before its contents and
// in no other order. Small files travel inside their items, read ahead by a
// pool of workers. Large ones are opened on demand, so that a consumer can copy
// several at once in bounded memory.
package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// smallFile is the size up to which a file is read ahead into memory.
const smallFile = 256 << 10

// An Item is a file, directory or symbolic link.
type Item struct {
	// Path has slashes and is relative to the tree's top, which is ".".
	Path   string
	Mode   fs.FileMode // type and permission bits
	MTime  time.Time
	Xattrs map[string][]byte
	Target string // a link's
	Size   int64  // a file's
	// Version is the id of a file that comes from the folder.
	Version string

	// A file's content is in Data, unless Open is set.
	Data []byte
	Open func() (io.ReadCloser, error)

	// Err says why this item cannot be had. The rest of the tree still can.
	Err error
}

// A Tree yields items. An error, unlike an Item.Err, ends it.
type Tree = iter.Seq2[*Item, error]

var copyBuffers = sync.Pool{New: func() any { return new([1 << 20]byte) }}

// copyTo writes a file's content, in pieces large enough to keep a socket busy.
func (it *Item) copyTo(w io.Writer) (int64, error) {
	if it.Open == nil {
		return bytes.NewReader(it.Data).WriteTo(w)
	}
	content, err := it.Open()
	if err != nil {
		return 0, err
	}
	defer content.Close()
	var r io.Reader = content
	if _, ok := r.(fs.File); ok {
		r = struct{ io.Reader }{r} // Its own WriteTo would use small pieces.
	}
	buf := copyBuffers.Get().(*[1 << 20]byte)
	defer copyBuffers.Put(buf)
	return io.CopyBuffer(w, r, buf[:])
}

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

func workers() int { return min(max(runtime.GOMAXPROCS(0), 4), 8) }

var errStopped = errors.New("the tree's consumer has stopped")

// A walker passes a tree's directories to now, in order, and has the other
// items made in parallel by passing them to later. It stops at their errors.
type walker func(now func(*Item) error, later func(func() *Item) error) error

func readAhead(walk walker) Tree {
	return func(yield func(*Item, error) bool) {
		var (
			jobs    = make(chan func() *Item, 256)
			items   = make(chan *Item, 64)
			stop    = make(chan struct{})
			running sync.WaitGroup
			walkErr error
		)
		running.Go(func() {
			defer close(jobs)
			walkErr = walk(sender(items, stop), sender(jobs, stop))
		})
		for range workers() {
			running.Go(func() {
				send := sender(items, stop)
				for job := range jobs {
					if send(job()) != nil {
						return
					}
				}
			})
		}
		go func() {
			running.Wait()
			close(items)
		}()
		defer running.Wait()
		defer close(stop)
		for it := range items {
			if !yield(it, nil) {
				return
			}
		}
		if walkErr != nil {
			yield(nil, walkErr)
		}
	}
}

func sender[T any](to chan<- T, stop <-chan struct{}) func(T) error {
	return func(value T) error {
		select {
		case to <- value:
			return nil
		case <-stop:
			return errStopped
		}
	}
}
