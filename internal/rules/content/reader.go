package content

import (
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// maxAhead is how far a Reader decrypts ahead of a sequential caller.
	maxAhead = 4 << 20
	// aheadGroup is how many chunks one read-ahead goroutine takes.
	aheadGroup = 4
	// keptChunks is how many chunks are cached besides those read ahead.
	keptChunks = 6
	// maxCached stops read-ahead while earlier chunks are still in use: each
	// takes a whole buffer.
	maxCached = keptChunks + 4*maxAhead/minData
)

// Reader reads the bytes that a Ref leads to. It is safe for concurrent use,
// and decrypts ahead in parallel while reads are sequential.
type Reader struct {
	store Store
	root  Ref
	ahead sync.WaitGroup
	// Frugal, if set before the first read, trades speed for memory: the Reader
	// then holds one chunk, and decrypts nothing ahead.
	Frugal bool

	mu      sync.Mutex
	cursor  cursor
	cache   []*cached // oldest first
	reached int64     // the end of the latest run of reads
	run     int64     // that run's length
	aheadTo int64     // how far read-ahead has been started
	scout   *scout
}

// cached is a chunk that has been, or is being, decrypted.
type cached struct {
	node
	users int // under Reader.mu; the buffer is recycled only at zero
	begun atomic.Bool
	// loaded is done once the rest are set. A sync.Once would keep the others on a mutex
	// while a peer is asked, and the clock of testing/synctest stops for that.
	loaded sync.WaitGroup
	buf    *chunkBuffer
	plain  []byte
	err    error
}

// NewReader returns a Reader of root.
func NewReader(s Store, root Ref) *Reader {
	return newReader(&lists{store: s}, root)
}

func newReader(l *lists, root Ref) *Reader {
	return &Reader{store: l.store, root: root, cursor: cursor{l, root}}
}

// Size returns the number of bytes.
func (r *Reader) Size() int64 { return r.root.Size }

// ReadAt implements io.ReaderAt.
func (r *Reader) ReadAt(p []byte, off int64) (n int, err error) {
	if off < 0 {
		return 0, fs.ErrInvalid
	}
	want := max(0, min(int64(len(p)), r.root.Size-off))
	err = r.each(off, off+want, func(part []byte) error {
		n += copy(p[n:], part)
		return nil
	})
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

// WriteTo writes all the bytes to w, whatever has been read before.
func (r *Reader) WriteTo(w io.Writer) (n int64, err error) {
	defer r.release()
	return r.WriteRange(w, 0, r.root.Size)
}

// WriteRange writes size bytes from off, which must all lie in the file, to w.
func (r *Reader) WriteRange(w io.Writer, off, size int64) (n int64, err error) {
	err = r.each(off, off+size, func(part []byte) error {
		m, err := w.Write(part)
		n += int64(m)
		return err
	})
	return n, err
}

// Close waits for read-ahead, after which the Store is left alone, and
// recycles the buffers. No read may be running. It always returns nil.
func (r *Reader) Close() error {
	r.ahead.Wait()
	r.release()
	return nil
}

func (r *Reader) release() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.trim(0)
}

var zeroChunk chunkBuffer

// each calls use with the bytes from off to end, a part at a time.
func (r *Reader) each(off, end int64, use func([]byte) error) error {
	if off < end && r.root.height() == 0 && r.root.Stored() {
		// Most files are one chunk, read once: a cache would only cost.
		buf := newChunkBuffer()
		defer buf.free()
		plain, err := getLeaf(r.store, r.root, buf)
		if err != nil {
			return err
		}
		return use(plain[off:end])
	}
	for off < end {
		n, c, err := r.acquire(off, end)
		if err != nil {
			return err
		}
		stop := min(end, n.end())
		if c == nil {
			stop = min(stop, off+int64(len(zeroChunk)))
			err = use(zeroChunk[:stop-off])
		} else {
			if err = r.load(c); err == nil {
				err = use(c.plain[off-n.at : stop-n.at])
			}
			r.done(c)
		}
		if err != nil {
			return err
		}
		off = stop
	}
	return nil
}

// acquire returns the leaf at off and, unless it is a hole, its cache entry,
// for a caller that will read on to end.
func (r *Reader) acquire(off, end int64) (node, *cached, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n, err := r.cursor.descend(off, nil)
	if err != nil || !n.Stored() {
		return n, nil, err
	}
	c := r.entry(n)
	if r.Frugal {
		r.trim(1)
		return n, c, nil
	}
	// The kernel's own read-ahead arrives a little out of order.
	if slack := r.run / 2; off < r.reached-min(slack, maxAhead) || off > r.reached+min(slack, maxAhead) {
		r.reached, r.run, r.aheadTo = off, 0, 0
	}
	if stop := min(end, n.end()); stop > r.reached {
		r.run += stop - r.reached
		r.reached = stop
	}
	r.lookAhead(off, r.run+end-r.reached)
	window := min(r.run+end-r.reached, maxAhead)
	if window > 2*maxData {
		r.readAhead(n.end(), window)
	}
	r.trim(keptChunks + int(max(window, 0)/minData))
	return n, c, nil
}

// readAhead tops up what is being decrypted to window bytes beyond from.
func (r *Reader) readAhead(from, window int64) {
	r.aheadTo = max(r.aheadTo, from)
	for r.aheadTo < r.root.Size && r.aheadTo+aheadGroup*minData <= from+window && len(r.cache) < maxCached {
		var group []*cached
		for len(group) < aheadGroup && r.aheadTo < r.root.Size {
			n, err := r.cursor.descend(r.aheadTo, nil)
			if err != nil {
				r.aheadTo = r.root.Size // the read that gets there will report it
				break
			}
			if r.aheadTo = n.end(); n.Stored() {
				group = append(group, r.entry(n))
			}
		}
		r.ahead.Go(func() {
			for _, c := range group {
				_ = r.load(c) // likewise
				r.done(c)
			}
		})
	}
}

func (r *Reader) entry(n node) *cached {
	for _, c := range r.cache {
		if c.at == n.at {
			c.users++
			return c
		}
	}
	c := &cached{node: n, users: 1}
	c.loaded.Add(1)
	r.cache = append(r.cache, c)
	return c
}

func (r *Reader) load(c *cached) error {
	if !c.begun.Swap(true) {
		c.buf = newChunkBuffer()
		c.plain, c.err = getLeaf(r.store, c.Ref, c.buf)
		c.loaded.Done()
	}
	c.loaded.Wait()
	return c.err
}

// done ends a use of c, which has been loaded. A failure is not cached, since
// the store may be repaired by the next try.
func (r *Reader) done(c *cached) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c.users--
	if c.err != nil {
		r.cache = slices.DeleteFunc(r.cache, func(other *cached) bool { return other == c })
	}
}

// trim drops the unused chunks that are not among the newest keep. It takes no
// newer one in place of one in use, as that may be yet to be read.
func (r *Reader) trim(keep int) {
	excess := len(r.cache) - keep
	if excess <= 0 {
		return
	}
	r.cache = slices.DeleteFunc(r.cache, func(c *cached) bool {
		if excess--; excess < 0 || c.users > 0 {
			return false
		}
		c.buf.free()
		return true
	})
}

// zerosAt returns how many bytes from off are known to be zeros without being
// read. off must lie in the file.
func (r *Reader) zerosAt(off int64) (int64, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n, err := r.cursor.descend(off, nil)
	if err != nil || n.Stored() {
		return 0, err
	}
	return n.end() - off, nil
}
