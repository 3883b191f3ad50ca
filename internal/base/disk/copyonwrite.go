package disk

import (
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"sync"
)

// CopyOnWrite returns d as a file system that only ever reads the disk. What is
// written stays in memory, so it suits opening a home, and not running one.
func CopyOnWrite(d Dir) FS { return &cowFS{dir: d, changed: map[string]*patched{}} }

type cowFS struct {
	dir     Dir
	mu      sync.Mutex
	changed map[string]*patched // nil for a name that has been removed
}

// patched is the first bytes of a file on the disk, and the writes over them.
type patched struct {
	mu         sync.RWMutex
	under      string
	kept, size int64
	patches    []patch
}

type patch struct {
	off  int64
	data []byte
}

func (c *cowFS) find(name string) (*patched, error) {
	if p, ok := c.changed[name]; p != nil {
		return p, nil
	} else if ok {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	info, err := os.Stat(c.dir.path(name))
	if err != nil {
		return nil, err
	}
	c.changed[name] = &patched{under: c.dir.path(name), kept: info.Size(), size: info.Size()}
	return c.changed[name], nil
}

func (c *cowFS) Create(name string) (File, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.changed[name] = new(patched)
	return cowFile{patched: c.changed[name]}, nil
}

func (c *cowFS) Open(name string) (File, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, err := c.find(name)
	f := cowFile{patched: p}
	if err == nil && p.under != "" {
		f.file, err = os.Open(p.under)
	}
	return f, err
}

func (c *cowFS) List(dir string) ([]string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	names, err := c.dir.List(dir)
	if err != nil && (!os.IsNotExist(err) || c.changed[dir] == nil) {
		return nil, err
	}
	for name, p := range c.changed {
		if base := path.Base(name); path.Dir(name) == dir {
			if names = slices.DeleteFunc(names, func(n string) bool { return n == base }); p != nil {
				names = append(names, base)
			}
		}
	}
	slices.Sort(names)
	return names, nil
}

func (c *cowFS) Mkdir(dir string) error {
	_, err := c.Create(dir)
	return err
}

func (c *cowFS) Rename(from, to string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, err := c.find(from)
	if err == nil {
		c.changed[from], c.changed[to] = nil, p
	}
	return err
}

func (c *cowFS) Remove(name string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.find(name)
	if err == nil {
		c.changed[name] = nil
	}
	return err
}

func (c *cowFS) Space() (free, total int64, err error) { return c.dir.Space() }

func (*cowFS) SyncDir(...string) error { return nil }
func (*cowFS) Sync(...File) error      { return nil }

type cowFile struct {
	*patched
	file *os.File // nil if the disk has none of it
}

func (f cowFile) ReadAt(b []byte, off int64) (n int, err error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	if n = int(max(0, min(int64(len(b)), f.size-off))); n < len(b) {
		b, err = b[:n], io.EOF
	}
	kept := max(0, min(int64(n), f.kept-off))
	if clear(b[kept:]); kept > 0 {
		if n, err := f.file.ReadAt(b[:kept], off); err != nil {
			return n, err
		}
	}
	for _, p := range f.patches {
		if from := max(off, p.off); from < min(off+int64(n), p.off+int64(len(p.data))) {
			copy(b[from-off:], p.data[from-p.off:])
		}
	}
	return n, err
}

func (p *patched) WriteAt(b []byte, off int64) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.patches, p.size = append(p.patches, patch{off, slices.Clone(b)}), max(p.size, off+int64(len(b)))
	return len(b), nil
}

func (p *patched) Size() (int64, error) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.size, nil
}

func (p *patched) Truncate(size int64) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.size, p.kept = size, min(p.kept, size)
	for i, w := range p.patches {
		p.patches[i].data = w.data[:max(0, min(int64(len(w.data)), size-w.off))]
	}
	return nil
}

func (p *patched) Allocate(size int64) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.size = max(p.size, size)
	return nil
}

func (*patched) WriteBack(_, _ int64) {}
func (*patched) DropCache()           {}

func (f cowFile) Close() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}
func (*patched) CopiesOnWrite() bool { return false }
func (*patched) KeepInPlace()        {}
