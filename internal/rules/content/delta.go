package content

import (
	"io"
	"sync"
)

const pageSize = 4 << 10

type page [pageSize]byte

var pages = sync.Pool{New: func() any { return new(page) }}

// A delta is a file described as changes to the one below it.
type delta struct {
	store Store
	below io.ReaderAt
	// floor is how much of below still shows. Truncation lowers it for good.
	floor int64
	size  int64

	// dirty maps page numbers to their bytes. Those beyond size are zeros.
	dirty    map[int64]dirtyPage
	resident int // how many are in memory
	runs     int // how many runs of consecutive pages they make
}

// A dirtyPage is in memory, or else is the nth page of a spilled chunk.
type dirtyPage struct {
	bytes *page
	spill *Ref
	nth   int
}

func newDelta(s Store, below io.ReaderAt, size int64) *delta {
	return &delta{store: s, below: below, floor: size, size: size}
}

// ReadAt fills p, with zeros beyond the end. It is safe for concurrent use
// while nothing changes the delta.
func (o *delta) ReadAt(p []byte, off int64) (int, error) {
	for done := 0; done < len(p); {
		at := off + int64(done)
		n := min(len(p)-done, pageSize-int(at%pageSize))
		var err error
		if d, ok := o.dirty[at/pageSize]; ok {
			err = o.readDirty(d, p[done:done+n], int(at%pageSize))
		} else {
			for done+n < len(p) && !o.isDirty((at+int64(n))/pageSize) {
				n = min(len(p)-done, n+pageSize)
			}
			err = o.readBelow(p[done:done+n], at)
		}
		if err != nil {
			return done, err
		}
		done += n
	}
	return len(p), nil
}

func (o *delta) isDirty(number int64) bool {
	_, ok := o.dirty[number]
	return ok
}

func (o *delta) readDirty(d dirtyPage, p []byte, within int) error {
	if d.bytes != nil {
		copy(p, d.bytes[within:])
		return nil
	}
	buf := newChunkBuffer()
	defer buf.free()
	plain, err := get(o.store, *d.spill, buf)
	if err == nil {
		copy(p, plain[d.nth*pageSize+within:])
	}
	return err
}

func (o *delta) readBelow(p []byte, off int64) error {
	shown := max(0, min(int64(len(p)), o.floor-off))
	clear(p[shown:])
	if shown == 0 {
		return nil
	}
	_, err := o.below.ReadAt(p[:shown], off)
	return err
}

func (o *delta) write(p []byte, off int64) (done int, err error) {
	for done < len(p) {
		within := int(off % pageSize)
		bytes, err := o.page(off/pageSize, within == 0 && len(p)-done >= pageSize)
		if err != nil {
			return done, err
		}
		n := copy(bytes[within:], p[done:])
		done, off = done+n, off+int64(n)
		o.size = max(o.size, off)
	}
	return done, nil
}

// page returns a page to change. If the caller will overwrite all of it, its
// present bytes are not fetched.
func (o *delta) page(number int64, overwrite bool) (*page, error) {
	d, known := o.dirty[number]
	if d.bytes != nil {
		return d.bytes, nil
	}
	bytes := pages.Get().(*page)
	if !overwrite {
		if _, err := o.ReadAt(bytes[:], number*pageSize); err != nil {
			return nil, err
		}
	}
	if !known {
		o.runs += 1 - o.neighbours(number)
	}
	if o.dirty == nil {
		o.dirty = make(map[int64]dirtyPage)
	}
	o.dirty[number] = dirtyPage{bytes: bytes}
	o.resident++
	return bytes, nil
}

func (o *delta) neighbours(number int64) (n int) {
	if o.isDirty(number - 1) {
		n++
	}
	if o.isDirty(number + 1) {
		n++
	}
	return n
}

func (o *delta) truncate(size int64) error {
	if size < o.size {
		if last := size / pageSize; size%pageSize != 0 && o.isDirty(last) {
			bytes, err := o.page(last, false)
			if err != nil {
				return err
			}
			clear(bytes[size%pageSize:])
		}
		for number, d := range o.dirty {
			if number*pageSize >= size {
				delete(o.dirty, number)
				o.runs -= 1 - o.neighbours(number)
				o.recycle(d)
			}
		}
	}
	o.size, o.floor = size, min(o.floor, size)
	return nil
}

func (o *delta) recycle(d dirtyPage) {
	if d.bytes != nil {
		pages.Put(d.bytes)
		o.resident--
	}
}

// free recycles the pages. The delta must not be used again.
func (o *delta) free() {
	for _, d := range o.dirty {
		o.recycle(d)
	}
	o.dirty = nil
}
