package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
)

const (
	root        = "store"
	indexPrefix = "index-"
	// The format is the name of an empty file, which no flipped bit can change.
	formatPrefix = "format-"
	format       = 4
	formatName   = root + "/" + formatPrefix + "4"
	closedName   = root + "/closed"
)

// Store is safe for concurrent use.
type Store struct {
	Chunks  Chunks
	Index   Index
	Reserve Reserve

	fs, home disk.FS
	// unclean is set if the last run may have died with a write failing.
	unclean    bool
	committing [lane.Count]sync.Mutex
	// hurried is closed when the latest urgent commit ends.
	hurried atomic.Pointer[chan struct{}]
	failure atomic.Pointer[error]
}

// IndexDir is the directory of the envelopes stored during one tenure: one
// unbroken membership, from an init or a join. Formats 2 and 3 share it.
func IndexDir(tenure [8]byte) string { return OldIndexDir(tenure) + "-2" }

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
		if number, ok := strings.CutPrefix(name, formatPrefix); ok && !slices.Contains([]string{"1", "2", "3", strconv.Itoa(format)}, number) {
			return nil, fmt.Errorf("the store has format %q and was written by a newer Lockbox: upgrade this one", number)
		}
	}
	return dirs, nil
}

// Prepare makes the directories of a tenure, if they are missing. From then on a
// program that knows only an earlier format refuses the store.
func Prepare(fsys disk.FS, tenure [8]byte) error {
	if err := makeDirs(fsys, tenure); err != nil {
		return err
	}
	return syncDirs(fsys, tenure)
}

// syncDirs waits for the disk only once, since a device hears of no eviction until it has started.
func syncDirs(fsys disk.FS, tenure [8]byte) error {
	return fsys.SyncDir(root, ".", chunkDir, IndexDir(tenure))
}

func makeDirs(fsys disk.FS, tenure [8]byte) error {
	if _, err := IndexDirs(fsys); err != nil {
		return err
	}
	if names, _ := fsys.List(root); !slices.Contains(names, path.Base(formatName)) {
		if err := fsys.Mkdir(root); err != nil {
			return err
		} else if err := Touch(fsys, formatName); err != nil {
			return err
		}
	}
	for _, dir := range []string{chunkDir, IndexDir(tenure)} {
		if err := fsys.Mkdir(dir); err != nil {
			return err
		}
	}
	return disk.Discard(fsys, oldFormatName)
}

// Touch durably makes an empty file.
func Touch(fsys disk.FS, name string) error {
	f, err := fsys.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), fsys.SyncDir(path.Dir(name)))
}

// Config is what a Store takes from its owner. The functions must not block.
type Config struct {
	Disk disk.FS
	// Home, if set, is the home that Disk lies in, whose own store shares the medium.
	Home   disk.FS
	Tenure [8]byte
	Rand   io.Reader
	// Copied says that the home is a copy, which may have been made over the files of another.
	Copied bool
	// PackFull is called when a pack fills up and awaits a bulk Commit.
	PackFull func()
	// SaveDue is called when the table of chunks awaits Chunks.Save.
	SaveDue func()
}

// Open opens a tenure's store, which may be missing. All that it finds is
// durable when it returns.
func Open(cfg Config) (*Store, error) {
	fsys, tenure := cfg.Disk, cfg.Tenure
	s := &Store{fs: fsys, home: cmp.Or(cfg.Home, fsys)}
	s.Chunks.store, s.Chunks.finished, s.Chunks.due, s.Index.store = s, cfg.PackFull, cfg.SaveDue, s
	s.Chunks.packSize = packSize(fsys)
	err := makeDirs(fsys, tenure)
	if err == nil {
		err = fsys.Remove(closedName)
		if s.unclean = errors.Is(err, fs.ErrNotExist); s.unclean {
			err = nil
		}
	}
	if err == nil {
		err = errors.Join(s.Chunks.series.open(fsys, chunkDir, packSuffix), s.Index.series.open(fsys, IndexDir(tenure), segmentSuffix))
	}
	if err == nil {
		err = syncDirs(fsys, tenure)
	}
	if err == nil {
		err = s.Reserve.open(fsys)
	}
	if err == nil {
		err = s.Chunks.open(cfg.Rand, cfg.Copied)
	}
	if err == nil {
		err = s.Index.open()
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
	s.Chunks.table.Rest()
}

// Close closes every file and commits nothing. The store must be out of use.
func (s *Store) Close() {
	if s.Chunks.table != nil {
		s.Chunks.table.Rest()
	}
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

// Unclean reports whether the last run ended without MarkClosed.
func (s *Store) Unclean() bool { return s.unclean }

// MarkClosed spares the next run from reading past the page cache. The caller
// has committed everything, and writes no more.
func (s *Store) MarkClosed() {
	// It speaks only of the cache, so it need not outlast a power cut.
	if f, err := s.fs.Create(closedName); err == nil {
		_ = f.Close()
	}
}
