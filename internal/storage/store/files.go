package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"lockbox/internal/base/disk"
)

// maxIdle bounds the descriptors that a series keeps open only for reading.
const maxIdle = 4

// newestSuffix ends the name of an empty file that keeps its number, and all below, from being used.
const newestSuffix = ".newest"

// Loc is where a record lies. The zero Loc is nowhere.
type Loc struct{ File, Off, Len uint32 }

// A series is a directory of numbered, append-only files. A new file's
// number is above that of every file there.
type series struct {
	fs          disk.FS
	dir, suffix string

	// noted has the numbers of the notes that open found: see Chunks.SkipLost.
	noted []uint32

	mu    sync.Mutex
	files map[uint32]*file
	last  uint32
	idle  []*file // open but unused, oldest first
	// released tells of a removed file that has lost its last user.
	released sync.Cond
}

type file struct {
	num    uint32
	handle disk.File // nil while closed
	users  int
	// size and synced count the bytes written and the bytes known durable.
	size, synced int64
	named        bool // its directory entry is durable
	removed      bool
	bulk         bool
	// listed is how much of a pack the table of chunks knows. Chunks.mu guards it.
	listed int64
	// sound is where Open found a pack's first flaw, or its end.
	sound int64
}

// open lists the series, and deletes what an interrupted WriteFile left. The caller syncs the directory.
func (s *series) open(fsys disk.FS, dir, suffix string) error {
	s.fs, s.dir, s.suffix, s.files = fsys, dir, suffix, map[uint32]*file{}
	s.released.L = &s.mu
	names, err := fsys.List(dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasSuffix(name, disk.TempSuffix) {
			if err := fsys.Remove(path.Join(dir, name)); err != nil {
				return err
			}
		}
		stem, _, _ := strings.Cut(name, ".")
		if n, err := strconv.ParseUint(stem, 10, 32); err == nil {
			s.last = max(s.last, uint32(n))
			switch name {
			case stem + suffix:
				s.files[uint32(n)] = &file{num: uint32(n), named: true}
			case stem + newestSuffix:
				s.noted = append(s.noted, uint32(n))
			}
		}
	}
	return nil
}

func (s *series) name(num uint32, suffix string) string {
	return fmt.Sprintf("%s/%08d%s", s.dir, num, suffix)
}

// sorted returns the files, oldest first.
func (s *series) sorted() []*file {
	s.mu.Lock()
	defer s.mu.Unlock()
	files := make([]*file, 0, len(s.files))
	for _, f := range s.files {
		files = append(files, f)
	}
	slices.SortFunc(files, func(a, b *file) int { return int(a.num) - int(b.num) })
	return files
}

func (s *series) numbers() (nums []uint32) {
	for _, f := range s.sorted() {
		nums = append(nums, f.num)
	}
	return nums
}

// create starts a file, which the caller releases.
func (s *series) create() (*file, error) {
	s.mu.Lock()
	s.last++
	f := &file{num: s.last, users: 1}
	s.mu.Unlock()
	var err error
	if f.handle, err = s.fs.Create(s.name(f.num, s.suffix)); err != nil {
		return nil, err
	} else if s.suffix == segmentSuffix {
		f.handle.KeepInPlace() // for Blank
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files[f.num] = f
	return f, nil
}

// acquire opens a file, and keeps it open until release.
func (s *series) acquire(num uint32) (*file, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.files[num]
	if f == nil {
		return nil, ErrDamaged
	}
	if f.handle == nil {
		handle, err := s.fs.Open(s.name(num, s.suffix))
		if errors.Is(err, fs.ErrNotExist) {
			return nil, ErrDamaged
		} else if err != nil {
			return nil, err
		}
		f.handle = handle
	} else if f.users == 0 {
		s.idle = slices.DeleteFunc(s.idle, func(g *file) bool { return g == f })
	}
	f.users++
	return f, nil
}

func (s *series) release(f *file) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.users--; f.users == 0 {
		s.idle = append(s.idle, f)
		if s.trim(maxIdle); f.removed {
			s.released.Broadcast()
		}
	}
}

// trim closes removed files, and all but the newest keep idle ones.
func (s *series) trim(keep int) {
	excess := len(s.idle) - keep
	s.idle = slices.DeleteFunc(s.idle, func(f *file) bool {
		if excess--; excess < 0 && !f.removed {
			return false
		}
		_ = f.handle.Close() // whatever mattered was synced before the last release
		f.handle = nil
		return true
	})
}

func (s *series) closeIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.trim(0)
}

// append writes records at the end of f. One caller at a time appends to a
// file. A failed write is cut off, so that no part of it is read back later.
func (s *series) append(f *file, records []byte) (off uint32, err error) {
	if _, err := f.handle.WriteAt(records, f.size); err != nil {
		return 0, errors.Join(err, f.handle.Truncate(f.size))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	off = uint32(f.size)
	f.size += int64(len(records))
	return off, nil
}

// read appends the record at loc to buf, and returns it parsed as well.
func (s *series) read(loc Loc, buf []byte) ([]byte, Record, error) {
	f, err := s.acquire(loc.File)
	if err != nil {
		return buf, Record{}, err
	}
	defer s.release(f)
	grown := slices.Grow(buf, int(loc.Len))[:len(buf)+int(loc.Len)]
	raw := grown[len(buf):]
	n, _ := f.handle.ReadAt(raw, int64(loc.Off)) // a short or failed read fails the check below
	if r, ok := ParseRecord(raw[:n]); ok {
		return grown, r, nil
	}
	return buf, Record{}, ErrDamaged
}

// readFrom returns what a file holds now from an offset on, up to limit bytes, reusing
// buf. A file that is gone holds nothing. The bytes that the medium could not give are zeros, and are counted.
func (s *series) readFrom(num uint32, from, limit int64, buf []byte) (data []byte, unread int, err error) {
	// Counting as a user keeps remove from deleting the file while it is open.
	f, err := s.acquire(num)
	if errors.Is(err, ErrDamaged) {
		return nil, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	defer s.release(f)
	// A handle of its own sees what has the name now, as the next run would.
	handle, err := s.fs.Open(s.name(num, s.suffix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	defer handle.Close()
	size, err := handle.Size()
	if err != nil {
		return nil, 0, err
	}
	size = min(max(0, size-from), limit)
	buf = slices.Grow(buf[:0], int(size))[:size]
	n, unread, err := disk.SalvageAt(handle, buf, from)
	return buf[:n], unread, err
}

// uncache has the next read of a file come from the medium, and not from the kernel's memory.
func (s *series) uncache(num uint32) {
	if f, err := s.acquire(num); err == nil { // That read meets any error again.
		f.handle.DropCache()
		s.release(f)
	}
}

// adopt records the sizes of files from an earlier run. With flush it makes
// them durable, since a killed run may have left them in the page cache. That
// run may also have used up the report of a failed write, so with reread only
// what comes from the disk is believed.
func (s *series) adopt(flush, reread bool, files ...*file) error {
	var handles []disk.File
	for _, f := range files {
		if _, err := s.acquire(f.num); err != nil {
			return err
		}
		defer s.release(f)
		size, err := f.handle.Size()
		if err != nil {
			return err
		}
		f.size, f.synced, handles = size, size, append(handles, f.handle)
	}
	if !flush {
		return nil
	}
	err := s.fs.Sync(handles...)
	if reread {
		for _, handle := range handles {
			handle.DropCache()
		}
	}
	return err
}

// remove durably deletes files that no commit will sync any more.
func (s *series) remove(nums ...uint32) error {
	for _, num := range nums {
		f := s.withdraw(num)
		if err := disk.Discard(s.fs, s.name(num, s.suffix)); err != nil {
			if f != nil {
				s.mu.Lock()
				f.removed, s.files[num] = false, f
				s.mu.Unlock()
			}
			return err
		}
	}
	return s.fs.SyncDir(s.dir)
}

// withdraw takes a file out of the series, and returns it once the reads under
// way have ended and it is closed.
func (s *series) withdraw(num uint32) *file {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.files[num]
	if f == nil {
		return nil
	}
	f.removed = true
	delete(s.files, num)
	for f.users > 0 {
		s.released.Wait()
	}
	s.trim(maxIdle)
	return f
}
