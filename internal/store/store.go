package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"lockbox/internal/disk"
	"lockbox/internal/lane"
)

const (
	root        = "store"
	indexPrefix = "index-"
	// The format is the name of an empty file, which no flipped bit can change.
	formatPrefix = "format-"
	format       = 1
	closedName   = root + "/closed"
)

// Store is safe for concurrent use.
type Store struct {
	Chunks  Chunks
	Index   Index
	Reserve Reserve

	fs disk.FS
	// unclean is set if the last run may have died with a write failing.
	unclean    bool
	committing [lane.Count]sync.Mutex
	failure    atomic.Pointer[error]
}

// IndexDir is the directory of the envelopes stored during one tenure: one
// unbroken membership, from an init or a join.
func IndexDir(tenure [8]byte) string { return fmt.Sprintf("%s/%s%x", root, indexPrefix, tenure) }

// IndexDirs lists the index directories of every tenure. It refuses a store of
// a newer format.
func IndexDirs(fsys disk.FS) ([]string, error) {
	names, err := fsys.List(root)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var dirs []string
	for _, name := range names {
		if strings.HasPrefix(name, indexPrefix) {
			dirs = append(dirs, path.Join(root, name))
		}
		if number, ok := strings.CutPrefix(name, formatPrefix); ok && number != strconv.Itoa(format) {
			return nil, fmt.Errorf("the store has format %q and was written by a newer Lockbox: upgrade this one", number)
		}
	}
	return dirs, nil
}

// Prepare makes the directories of a tenure, if they are missing.
func Prepare(fsys disk.FS, tenure [8]byte) error {
	if _, err := IndexDirs(fsys); err != nil {
		return err
	}
	for _, dir := range []string{root, chunkDir, IndexDir(tenure)} {
		if err := fsys.Mkdir(dir); err != nil {
			return err
		}
	}
	if err := Touch(fsys, path.Join(root, formatPrefix+strconv.Itoa(format))); err != nil {
		return err
	}
	return fsys.SyncDir(".")
}

// Touch durably makes an empty file.
func Touch(fsys disk.FS, name string) error {
	f, err := fsys.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), fsys.SyncDir(path.Dir(name)))
}

// Open opens a tenure's store, which may be missing. All that it finds is
// durable when it returns. finished is called, and must not block, when a
// pack fills up and awaits a bulk Commit.
func Open(fsys disk.FS, tenure [8]byte, finished func()) (*Store, error) {
	s := &Store{fs: fsys}
	s.Chunks.store, s.Chunks.finished, s.Index.store = s, finished, s
	err := Prepare(fsys, tenure)
	if err == nil {
		err = fsys.Remove(closedName)
		if s.unclean = errors.Is(err, fs.ErrNotExist); s.unclean {
			err = nil
		}
	}
	if err == nil {
		err = s.Reserve.open(fsys)
	}
	if err == nil {
		err = s.Chunks.open()
	}
	if err == nil {
		err = s.Index.open(IndexDir(tenure))
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("open the store: %w", err)
	}
	return s, nil
}

// Rest closes the descriptors that no writer or reader is using.
func (s *Store) Rest() {
	s.Chunks.series.closeIdle()
	s.Index.series.closeIdle()
}

// Close closes every file and commits nothing. The store must be out of use.
func (s *Store) Close() {
	for _, series := range []*series{&s.Chunks.series, &s.Index.series} {
		for _, f := range series.sorted() {
			series.mu.Lock()
			if f.handle != nil {
				_ = f.handle.Close() // nothing unsynced was promised to anyone
			}
			series.mu.Unlock()
		}
	}
}

// MarkClosed spares the next run from reading past the page cache. The caller
// has committed everything, and writes no more.
func (s *Store) MarkClosed() {
	// It speaks only of the cache, so it need not outlast a power cut.
	if f, err := s.fs.Create(closedName); err == nil {
		_ = f.Close()
	}
}
