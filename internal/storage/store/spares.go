package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path"

	"lockbox/internal/base/disk"
)

// btrfs hands out freed room only at its next commit, to whoever has waited longest. A program that
// keeps it full can so take all that the reserve gives up. Spare files keep their room as they are used.

// spares is enough for four changes of the membership log, which has three copies.
const spares = 12

func spareName(i int) string { return fmt.Sprint(reserveName, "-", i) }

// stockSpares is called with the lock.
func (r *Reserve) stockSpares(size int64) error {
	for i := 0; r.copiesOnWrite && i < spares; i++ {
		f, err := r.fs.Open(spareName(i))
		if errors.Is(err, fs.ErrNotExist) {
			if f, err = r.fs.Create(spareName(i)); err == nil {
				f.KeepInPlace()
			}
		}
		if err != nil {
			return err
		} else if err := errors.Join(f.Allocate(size), f.Close()); err != nil {
			return err
		}
	}
	return nil
}

// WriteForEviction is disk.WriteFile, which on a full disk uses a spare file, or else the reserve.
func (r *Reserve) WriteForEviction(name string, data []byte) error {
	return r.ForEviction(func() error {
		err := disk.WriteFile(r.fs, name, data)
		if !IsFull(err) {
			return err
		}
		r.MarkShort() // so that Refill replaces the spare
		r.mu.Lock()
		defer r.mu.Unlock()
		for i := 0; r.copiesOnWrite && i < spares; i++ {
			if failed := r.useSpare(spareName(i), name, data); !IsFull(failed) && !errors.Is(failed, fs.ErrNotExist) {
				return failed
			}
		}
		return err
	})
}

func (r *Reserve) useSpare(spare, name string, data []byte) error {
	f, err := r.fs.Open(spare)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, 0); err == nil {
		err = errors.Join(f.Truncate(int64(len(data))), r.fs.Sync(f))
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	} else if err := r.fs.Rename(spare, name); err != nil {
		return err
	}
	return r.fs.SyncDir(path.Dir(name))
}
