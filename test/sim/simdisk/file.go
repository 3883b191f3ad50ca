package simdisk

import (
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// sector is the unit in which a write tears. It is smaller than any real one,
// so that the short records of a simulation tear as long ones would.
const sector = 128

type inode struct {
	dir     bool
	data    image
	synced  image
	pending []change // from synced to data, oldest first
	serial  int      // of the newest change
}

// A change with no data is a truncation.
type change struct {
	serial int
	offset int
	data   []byte
}

// An image is a file's contents: some bytes, and then zeros up to its size.
// Every store reserves far more space than a simulation writes.
type image struct {
	bytes []byte
	size  int
	// shared is set if another image may have the same bytes, which a change must then copy.
	shared bool
}

func (m *image) clone() image {
	m.shared = true
	return *m
}

func (m image) own() image {
	if m.shared {
		m.bytes, m.shared = slices.Clone(m.bytes), false
	}
	return m
}

func (m image) resize(size int) image {
	return image{m.bytes[:min(size, len(m.bytes))], size, m.shared}
}

func (m image) write(at int, data []byte) image {
	m = m.own()
	m.bytes = append(m.bytes, make([]byte, max(0, at+len(data)-len(m.bytes)))...)
	copy(m.bytes[at:], data)
	return image{bytes: m.bytes, size: max(m.size, len(m.bytes))}
}

// apply makes the parts of a change that keep chooses. A sector that is lost
// before one that is kept reads as it did before, or as zeros.
func (c change) apply(b image, keep func() bool) image {
	if c.data == nil && keep() {
		return b.resize(c.offset)
	}
	if len(c.data) > sector { // Growing by sectors would copy it many times.
		b.bytes = slices.Grow(b.bytes, max(0, c.offset+len(c.data)-len(b.bytes)))
	}
	for at, end := c.offset, c.offset+len(c.data); at < end; {
		next := min(end, (at/sector+1)*sector)
		if keep() {
			b = b.write(at, c.data[at-c.offset:next-c.offset])
		}
		at = next
	}
	return b
}

func (n *inode) change(offset int, data []byte) {
	n.serial++
	c := change{n.serial, offset, slices.Clone(data)}
	n.data, n.pending = c.apply(n.data, func() bool { return true }), append(n.pending, c)
}

// flush ends the pending changes up to a serial number.
func (n *inode) flush(serial int, keep func() bool) {
	for ; len(n.pending) > 0 && n.pending[0].serial <= serial; n.pending = n.pending[1:] {
		n.synced = n.pending[0].apply(n.synced, keep)
	}
}

// reread drops from the cache whatever is neither synced nor pending.
func (n *inode) reread() {
	data := n.synced.clone().resize(n.data.size)
	for _, c := range n.pending {
		data = c.apply(data, func() bool { return true })
	}
	n.data = data
}

func (n *inode) settle(keep func() bool) { n.flush(n.serial, keep) }

type file struct {
	mount *mount
	name  string
	*inode
	// failed is a write-back's error, which only this descriptor's sync reports.
	failed error
	closed bool
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if err := f.mount.alive(f.name); err != nil {
		return 0, err
	}
	n := min(len(p), max(0, f.data.size-int(offset)))
	clear(p[copy(p, f.data.bytes[min(int(offset), len(f.data.bytes)):]):n])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.mount.begin(Write, f.name); err != nil {
		return 0, err
	}
	end, err := f.fit(offset + int64(len(p)))
	if p = p[:max(0, end-offset)]; len(p) > 0 {
		f.change(int(offset), p)
	}
	return len(p), err
}

func (f *file) Allocate(size int64) error {
	if err := f.mount.begin(Write, f.name); err != nil {
		return err
	}
	size, err := f.fit(size)
	if size > int64(f.data.size) {
		f.change(int(size), nil)
	}
	return err
}

// fit returns how far towards a size the file can grow.
func (f *file) fit(size int64) (int64, error) {
	if m := f.mount; m.Full > 0 {
		if limit := int64(f.data.size) + max(0, m.Full-m.Used()); size > limit {
			return limit, failure(f.name, syscall.ENOSPC)
		}
	}
	return size, nil
}

func (f *file) Truncate(size int64) error {
	if err := f.mount.begin(Write, f.name); err != nil {
		return err
	}
	f.change(int(size), nil)
	return nil
}

// lose gives up on random sectors of the changes up to a serial number. They stay
// in the cache and count as written, so a later sync succeeds and saves nothing.
func (f *file) lose(serial int) { f.flush(serial, func() bool { return f.mount.rng.IntN(2) == 0 }) }

func (f *file) WriteBack(_, _ int64) {
	if err := f.mount.before(WriteBack, f.name); err != nil {
		f.lose(f.serial)
		f.failed = err
	}
}

func (f *file) DropCache() {
	if f.mount.alive(f.name) == nil {
		f.reread()
	}
}

func (f *file) Size() (int64, error) { return int64(f.data.size), f.mount.alive(f.name) }

func (f *file) Close() error {
	if f.closed {
		return failure(f.name, fs.ErrClosed)
	}
	f.closed = true
	if f.mount.handles[f.inode]--; f.mount.handles[f.inode] == 0 {
		delete(f.mount.handles, f.inode)
	}
	return nil
}

func (*file) CopiesOnWrite() bool { return false }
func (*file) KeepInPlace()        {}
