package simdisk

import (
	"sync"

	"lockbox/internal/base/disk"
)

// Locked makes a mount safe for concurrent use, as by the workers that seal a large file.
// The Disk's hooks run under its lock, so they must not use it.
func Locked(fs disk.FS) disk.FS { return &lockedFS{fs: fs} }

type lockedFS struct {
	mu sync.Mutex
	fs disk.FS
}

// hold takes the lock, and returns what gives it back.
func (l *lockedFS) hold() func() {
	l.mu.Lock()
	return l.mu.Unlock
}

func (l *lockedFS) wrap(f disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return lockedFile{l, f}, nil
}

func (l *lockedFS) Create(name string) (disk.File, error) {
	defer l.hold()()
	return l.wrap(l.fs.Create(name))
}

func (l *lockedFS) Open(name string) (disk.File, error) {
	defer l.hold()()
	return l.wrap(l.fs.Open(name))
}

func (l *lockedFS) List(dir string) ([]string, error) { defer l.hold()(); return l.fs.List(dir) }
func (l *lockedFS) Mkdir(dir string) error            { defer l.hold()(); return l.fs.Mkdir(dir) }
func (l *lockedFS) Rename(from, to string) error      { defer l.hold()(); return l.fs.Rename(from, to) }
func (l *lockedFS) Remove(name string) error          { defer l.hold()(); return l.fs.Remove(name) }
func (l *lockedFS) SyncDir(dirs ...string) error      { defer l.hold()(); return l.fs.SyncDir(dirs...) }
func (l *lockedFS) Space() (int64, int64, error)      { defer l.hold()(); return l.fs.Space() }

func (l *lockedFS) Sync(files ...disk.File) error {
	defer l.hold()()
	inner := make([]disk.File, len(files))
	for i, f := range files {
		inner[i] = f.(lockedFile).f
	}
	return l.fs.Sync(inner...)
}

type lockedFile struct {
	l *lockedFS
	f disk.File
}

func (f lockedFile) ReadAt(p []byte, at int64) (int, error) {
	defer f.l.hold()()
	return f.f.ReadAt(p, at)
}

func (f lockedFile) WriteAt(p []byte, at int64) (int, error) {
	defer f.l.hold()()
	return f.f.WriteAt(p, at)
}

func (f lockedFile) Close() error              { defer f.l.hold()(); return f.f.Close() }
func (f lockedFile) Size() (int64, error)      { defer f.l.hold()(); return f.f.Size() }
func (f lockedFile) Truncate(size int64) error { defer f.l.hold()(); return f.f.Truncate(size) }
func (f lockedFile) Allocate(size int64) error { defer f.l.hold()(); return f.f.Allocate(size) }
func (f lockedFile) WriteBack(at, n int64)     { defer f.l.hold()(); f.f.WriteBack(at, n) }
func (f lockedFile) DropCache()                { defer f.l.hold()(); f.f.DropCache() }

func (lockedFile) CopiesOnWrite() bool { return false }
func (lockedFile) KeepInPlace()        {}
