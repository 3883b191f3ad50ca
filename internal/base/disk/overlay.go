package disk

import (
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"sync"
)

// Overlay returns d as a file system that only ever reads the disk. What is
// written stays in memory, so it suits opening a home, and not running one.
func Overlay(d Dir) FS { return &overlay{dir: d, changed: map[string]*patched{}} }

type overlay struct {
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

func (o *overlay) find(name string) (*patched, error) {
	if p, ok := o.changed[name]; p != nil {
		return p, nil
	} else if ok {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	info, err := os.Stat(o.dir.path(name))
	if err != nil {
		return nil, err
	}
	o.changed[name] = &patched{under: o.dir.path(name), kept: info.Size(), size: info.Size()}
	return o.changed[name], nil
}

func (o *overlay) Create(name string) (File, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.changed[name] = new(patched)
	return overlayFile{patched: o.changed[name]}, nil
}

func (o *overlay) Open(name string) (File, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	p, err := o.find(name)
	f := overlayFile{patched: p}
	if err == nil && p.under != "" {
		f.file, err = os.Open(p.under)
	}
	return f, err
}

func (o *overlay) List(dir string) ([]string, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	names, err := o.dir.List(dir)
	if err != nil && (!os.IsNotExist(err) || o.changed[dir] == nil) {
		return nil, err
	}
	for name, p := range o.changed {
		if base := path.Base(name); path.Dir(name) == dir {
			if names = slices.DeleteFunc(names, func(n string) bool { return n == base }); p != nil {
				names = append(names, base)
			}
		}
	}
	slices.Sort(names)
	return names, nil
}

func (o *overlay) Mkdir(dir string) error {
	_, err := o.Create(dir)
	return err
}

func (o *overlay) Rename(from, to string) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	p, err := o.find(from)
	if err == nil {
		o.changed[from], o.changed[to] = nil, p
	}
	return err
}

func (o *overlay) Remove(name string) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	_, err := o.find(name)
	if err == nil {
		o.changed[name] = nil
	}
	return err
}

func (o *overlay) Space() (free, total int64, err error) { return o.dir.Space() }

func (*overlay) SyncDir(string) error { return nil }
func (*overlay) Sync(...File) error   { return nil }

type overlayFile struct {
	*patched
	file *os.File // nil if the disk has none of it
}

func (f overlayFile) ReadAt(b []byte, off int64) (n int, err error) {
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

func (f overlayFile) Close() error {
	if f.file == nil {
		return nil
	}
	return f.file.Close()
}
