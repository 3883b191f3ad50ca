// Package faultdisk lets one device among many in a process be frozen or
// killed as far as its disk can tell.
package faultdisk

import (
	"errors"
	"sync"
	"sync/atomic"

	"lockbox/internal/base/disk"
)

// ErrKilled is what every change to a killed disk returns.
var ErrKilled = errors.New("the device was killed")

// FS passes calls on to a real disk. Reads always pass.
type FS struct {
	disk.FS
	// gate is held shared by each change, so that holding it alone means that
	// none is under way.
	gate   sync.RWMutex
	killed atomic.Bool
}

// Freeze makes changes hang until thaw is called. When it returns, the disk
// is as a stopped process would have left it.
func (d *FS) Freeze() (thaw func()) {
	d.gate.Lock()
	return d.gate.Unlock
}

// Kill makes every later change fail, so a device that is then closed cannot
// flush anything. A change that is under way may still finish.
func (d *FS) Kill() { d.killed.Store(true) }

func (d *FS) change(do func() error) error {
	d.gate.RLock()
	defer d.gate.RUnlock()
	if d.killed.Load() {
		return ErrKilled
	}
	return do()
}

// Create implements disk.FS.
func (d *FS) Create(name string) (f disk.File, err error) {
	err = d.change(func() (err error) {
		f, err = d.wrap(name, d.FS.Create)
		return err
	})
	return f, err
}

// Open implements disk.FS.
func (d *FS) Open(name string) (disk.File, error) { return d.wrap(name, d.FS.Open) }

func (d *FS) wrap(name string, open func(string) (disk.File, error)) (disk.File, error) {
	f, err := open(name)
	if err != nil {
		return nil, err
	}
	return file{f, d, name == reserve}, nil
}

// Mkdir implements disk.FS.
func (d *FS) Mkdir(dir string) error { return d.change(func() error { return d.FS.Mkdir(dir) }) }

// Rename implements disk.FS.
func (d *FS) Rename(from, to string) error {
	return d.change(func() error { return d.FS.Rename(from, to) })
}

// Remove implements disk.FS.
func (d *FS) Remove(name string) error { return d.change(func() error { return d.FS.Remove(name) }) }

// SyncDir implements disk.FS.
func (d *FS) SyncDir(dirs ...string) error {
	return d.change(func() error { return d.FS.SyncDir(dirs...) })
}

// Sync implements disk.FS.
func (d *FS) Sync(files ...disk.File) error {
	inner := make([]disk.File, len(files))
	for i, f := range files {
		inner[i] = f.(file).File
	}
	return d.change(func() error { return d.FS.Sync(inner...) })
}

type file struct {
	disk.File
	d      *FS
	hollow bool
}

// reserve is the room that a device holds back for a full disk. A fleet's would take more than its files.
const reserve = "store/reserve"

func (f file) Allocate(size int64) error {
	if f.hollow {
		return f.Truncate(size)
	}
	return f.File.Allocate(size)
}

func (f file) WriteAt(p []byte, off int64) (n int, err error) {
	err = f.d.change(func() (err error) {
		n, err = f.File.WriteAt(p, off)
		return err
	})
	return n, err
}

func (f file) Truncate(size int64) error {
	return f.d.change(func() error { return f.File.Truncate(size) })
}
