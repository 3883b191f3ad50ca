package simdisk

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"slices"
	"syscall"

	"lockbox/internal/base/disk"
)

// A mount is one process's use of a disk.
type mount struct {
	*Disk
	handles map[*inode]int // how often each file is open
}

// errInUse is Windows' refusal to remove, rename or replace an open file.
var errInUse = errors.New("the file is open, and so in use")

// Mount gives the disk to a new process, and kills the one before.
func (d *Disk) Mount() disk.FS {
	d.mount = &mount{d, map[*inode]int{}}
	return d.mount
}

func failure(name string, err error) error { return &fs.PathError{Op: "simdisk", Path: name, Err: err} }

func (m *mount) alive(name string) error {
	if m.mount != m {
		return failure(name, syscall.EIO)
	}
	return nil
}

// before gives Before its say on a change.
func (m *mount) before(op Op, name string) error {
	if m.mount == m && m.Before != nil {
		if err := m.Before(op, name); err != nil {
			return failure(name, err)
		}
	}
	return nil
}

// begin reports why a change cannot be made, if it cannot.
func (m *mount) begin(op Op, name string) error { return cmp.Or(m.before(op, name), m.alive(name)) }

func (d *Disk) hasParent(name string) bool {
	parent := d.names[path.Dir(name)]
	return parent != nil && parent.dir
}

func (m *mount) rename(r rename) error {
	name := r.to
	if name == "" {
		name = r.from
	}
	if err := m.begin(Name, name); err != nil {
		return err
	}
	if r.inode == nil || !m.hasParent(name) {
		return failure(name, fs.ErrNotExist)
	}
	if m.handles[r.inode]+m.handles[m.names[r.to]] > 0 {
		return failure(name, errInUse)
	}
	r.apply(m.names)
	m.renames = append(m.renames, r)
	return nil
}

func (m *mount) open(name string, n *inode) *file {
	m.handles[n]++
	return &file{mount: m, name: name, inode: n}
}

func (m *mount) Create(name string) (disk.File, error) {
	if n := m.names[name]; n != nil {
		f := m.open(name, n)
		if err := f.Truncate(0); err != nil {
			return nil, errors.Join(err, f.Close())
		}
		return f, nil
	}
	n := &inode{}
	if err := m.rename(rename{to: name, inode: n}); err != nil {
		return nil, err
	}
	return m.open(name, n), nil
}

// find reports why a name cannot be used, if it cannot.
func (m *mount) find(name string) error {
	if err := m.alive(name); err != nil || m.names[name] != nil {
		return err
	}
	return failure(name, fs.ErrNotExist)
}

func (m *mount) Open(name string) (disk.File, error) {
	if err := m.find(name); err != nil {
		return nil, err
	}
	return m.open(name, m.names[name]), nil
}

func (m *mount) List(dir string) (names []string, err error) {
	if err := m.find(dir); err != nil {
		return nil, err
	}
	for name := range m.names {
		if name != "." && path.Dir(name) == dir {
			names = append(names, path.Base(name))
		}
	}
	slices.Sort(names)
	return names, nil
}

func (m *mount) Mkdir(dir string) error {
	if m.names[dir] != nil {
		return m.alive(dir)
	}
	return m.rename(rename{to: dir, inode: &inode{dir: true}})
}

func (m *mount) Rename(from, to string) error {
	if n := m.names[from]; n != nil && n.dir {
		panic("simdisk: renaming a directory is not modelled")
	}
	return m.rename(rename{from, to, m.names[from]})
}

func (m *mount) Remove(name string) error {
	if children, _ := m.List(name); len(children) > 0 {
		return failure(name, syscall.ENOTEMPTY)
	}
	return m.rename(rename{from: name, inode: m.names[name]})
}

func (m *mount) SyncDir(dirs ...string) error {
	for _, dir := range dirs {
		if err := m.syncDir(dir); err != nil {
			return err
		}
	}
	return nil
}

func (m *mount) syncDir(dir string) error {
	if err := m.find(dir); err != nil {
		return err
	}
	earlier := slices.Clone(m.renames) // not what happens while the call runs
	if err := m.begin(SyncDir, dir); err != nil {
		return err
	}
	for _, r := range earlier {
		inDir := r.from != "" && path.Dir(r.from) == dir || r.to != "" && path.Dir(r.to) == dir
		if i := slices.Index(m.renames, r); inDir && i >= 0 {
			r.apply(m.durable)
			m.renames = slices.Delete(m.renames, i, i+1)
		}
	}
	return nil
}

// Sync covers the writes made before the call, and none that Before makes.
func (m *mount) Sync(files ...disk.File) error {
	covered := make([]int, len(files))
	for i, f := range files {
		covered[i] = f.(*file).serial
	}
	for i, f := range files {
		f := f.(*file)
		if err := cmp.Or(f.failed, m.before(Sync, f.name)); err != nil {
			f.lose(covered[i])
			f.DropCache()
			f.failed = nil
			return err
		}
		if err := m.alive(f.name); err != nil {
			return err
		}
		f.flush(covered[i], func() bool { return true })
	}
	return nil
}

func (m *mount) Space() (free, total int64, err error) {
	total = cmp.Or(m.Full, 1<<40)
	return max(0, total-m.Used()), total, nil
}
