// Package disk is the part of a file system that Lockbox relies on. The
// simulator supplies another implementation, which loses and tears whatever
// was not synced.
package disk

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
)

// FS is a directory tree. Names are relative to its root and use slashes.
// Errors match fs.ErrNotExist and syscall.ENOSPC where those apply. All
// methods are safe for concurrent use.
//
// As Windows demands, a file must be closed before it is removed or renamed, and
// before another is renamed over it.
type FS interface {
	// Create opens a new, empty file in place of any of that name.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	// List returns the sorted names in a directory.
	List(dir string) ([]string, error)
	// Mkdir makes a directory whose parent exists, unless it is there already.
	Mkdir(dir string) error
	Rename(from, to string) error
	// Remove removes a file or an empty directory.
	Remove(name string) error
	// SyncDir makes the names in some directories durable, in any order.
	SyncDir(dirs ...string) error
	// Sync makes the contents of all the files durable, in no given order.
	// After an error, what they hold is unknown and no retry may be trusted.
	Sync(files ...File) error
	// Space returns how many bytes this user can still write, and the disk's size.
	Space() (free, total int64, err error)
}

// File is an open file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	// Allocate grows the file to size with zeros that take real space.
	Allocate(size int64) error
	// WriteBack starts writing a range out, and promises nothing. It first waits
	// for the last such write, so that a writer faster than the disk cannot
	// build a queue there for other files' syncs to wait behind.
	WriteBack(off, n int64)
	// DropCache has later reads come from the disk, as far as the file is synced.
	// Pages that failed to write stay in the cache, and a process that is killed
	// before it acts on the failure leaves no other trace of it.
	DropCache()
	// CopiesOnWrite reports whether the file system is like btrfs: it needs room to overwrite
	// bytes, and frees what one write took only once all of that has been cut off.
	CopiesOnWrite() bool
	// KeepInPlace asks such a file system to overwrite the file's bytes where they lie.
	// The file must still be empty.
	KeepInPlace()
}

// TempSuffix ends the name of a file that WriteFile has not finished.
const TempSuffix = ".tmp"

// ReadFile returns the whole of a file.
func ReadFile(fsys FS, name string) ([]byte, error) {
	f, err := fsys.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return readAll(f)
}

func readAll(f File) ([]byte, error) {
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(f, 0, size), data)
	return data, err
}

// WriteFile durably replaces a file: after a crash it holds the old bytes or
// the new ones. Callers do not write one name concurrently.
func WriteFile(fsys FS, name string, data []byte) error {
	return WriteFileVia(fsys, name+TempSuffix, name, data)
}

// WriteHint is WriteFile for what may as well be old after a power cut. It waits for the disk half as often.
func WriteHint(fsys FS, name string, data []byte) error {
	return swapIn(fsys, name+TempSuffix, name, writing(data))
}

func writing(data []byte) func(File) error {
	return func(f File) error { _, err := f.WriteAt(data, 0); return err }
}

// WriteCopies is WriteFile for the same bytes under several names, which waits for the disk as often as
// for one. After a crash any of them may be old. It needs room for all at once.
func WriteCopies(fsys FS, names []string, data []byte) error {
	err := writeTemps(fsys, names, data)
	var dirs []string
	for _, name := range names {
		if err == nil {
			err = fsys.Rename(name+TempSuffix, name)
		}
		if err != nil {
			err = errors.Join(err, Discard(fsys, name+TempSuffix))
		} else if dir := path.Dir(name); !slices.Contains(dirs, dir) {
			dirs = append(dirs, dir)
		}
	}
	if err != nil {
		return err
	}
	return fsys.SyncDir(dirs...)
}

func writeTemps(fsys FS, names []string, data []byte) (err error) {
	var files []File
	defer func() {
		for _, f := range files {
			err = errors.Join(err, f.Close())
		}
	}()
	for _, name := range names {
		f, err := fsys.Create(name + TempSuffix)
		if err != nil {
			return err
		}
		files = append(files, f)
		if _, err := f.WriteAt(data, 0); err != nil {
			return err
		}
	}
	return fsys.Sync(files...)
}

// WriteFileVia is WriteFile for writers that may race: each gives a temporary
// name of its own, in the file's directory.
func WriteFileVia(fsys FS, temp, name string, data []byte) error {
	return replace(fsys, temp, name, writing(data))
}

// WriteStream is WriteFile for content that is written a part at a time.
func WriteStream(fsys FS, name string, write func(io.Writer) error) error {
	return replace(fsys, name+TempSuffix, name, func(f File) error { return write(io.NewOffsetWriter(f, 0)) })
}

func replace(fsys FS, temp, name string, write func(File) error) error {
	if err := swapIn(fsys, temp, name, write); err != nil {
		return err
	}
	return fsys.SyncDir(path.Dir(name))
}

func swapIn(fsys FS, temp, name string, write func(File) error) error {
	f, err := fsys.Create(temp)
	if err != nil {
		return err
	}
	if err = write(f); err == nil {
		err = fsys.Sync(f)
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = fsys.Rename(temp, name)
	}
	if err != nil {
		return errors.Join(err, Discard(fsys, temp))
	}
	return nil
}

// Remove durably removes a file that may be absent.
func Remove(fsys FS, name string) error {
	if err := Discard(fsys, name); err != nil {
		return err
	}
	return fsys.SyncDir(path.Dir(name))
}

// Discard removes a file that may be absent.
func Discard(fsys FS, name string) error {
	if err := fsys.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
