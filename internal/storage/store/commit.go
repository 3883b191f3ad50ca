package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lane"
)

// A tail is the end of a series that is being written: the file that takes
// appends, and earlier ones that are not yet durable. It keeps them all open.
type tail struct {
	series *series
	bulk   bool // only a bulk commit syncs it

	mu     sync.Mutex // held across an append
	active *file

	open []*file // guarded by series.mu
}

// start makes a new file the active one. The caller holds t.mu.
func (t *tail) start() error {
	f, err := t.series.create()
	if err != nil {
		return err
	}
	t.series.mu.Lock()
	defer t.series.mu.Unlock()
	t.active, t.open, f.bulk = f, append(t.open, f), t.bulk
	return nil
}

// finish ends appends to the active file.
func (t *tail) finish() {
	t.mu.Lock()
	t.series.mu.Lock()
	t.active = nil
	t.series.mu.Unlock()
	t.mu.Unlock()
	t.retire()
}

// retire lets go of finished files that are durable.
func (t *tail) retire() {
	var done []*file
	t.series.mu.Lock()
	t.open = slices.DeleteFunc(t.open, func(f *file) bool {
		if f == t.active || f.synced < f.size {
			return false
		}
		done = append(done, f)
		return true
	})
	t.series.mu.Unlock()
	for _, f := range done {
		t.series.release(f)
	}
}

// A flush is a file's part in one commit.
type flush struct {
	series *series
	file   *file
	size   int64
	named  bool
}

func (t *tail) dirty(flushes []flush) []flush {
	t.series.mu.Lock()
	defer t.series.mu.Unlock()
	for _, f := range t.open {
		if f.synced < f.size {
			f.users++
			flushes = append(flushes, flush{t.series, f, f.size, f.named})
		}
	}
	return flushes
}

// Commit makes durable all that was appended to the index, and every chunk put
// on lane l or a more urgent one. An urgent commit never waits for a bulk one.
// After an error the store takes no more commits.
func (s *Store) Commit(l lane.Lane) error {
	tails := []*tail{&s.Index.tail, &s.Chunks.tails[0]}
	if l == lane.Bulk {
		// The slow part comes first, while urgent commits carry on.
		s.committing[lane.Bulk].Lock()
		defer s.committing[lane.Bulk].Unlock()
		var bulk []*tail
		for i := range bulkTails {
			bulk = append(bulk, &s.Chunks.tails[1+i])
		}
		if err := s.commit(bulk...); err != nil {
			return err
		}
	}
	s.committing[lane.Urgent].Lock()
	defer s.committing[lane.Urgent].Unlock()
	if l == lane.Urgent {
		done := make(chan struct{})
		s.hurried.Store(&done)
		defer close(done)
	}
	return s.commit(tails...)
}

// giveWay waits a little for any urgent commit. An fsync is several requests to the
// disk, one after another, and each would queue behind all the bulk data sent since.
func (s *Store) giveWay() {
	const patience = 10 * time.Millisecond
	if done := s.hurried.Load(); done != nil {
		select {
		case <-*done:
		case <-time.After(patience):
		}
	}
}

// commit is called by one goroutine at a time for each tail. The kernel tells
// only one caller that a write failed, so two must never sync the same file.
func (s *Store) commit(tails ...*tail) error {
	var flushes []flush
	for _, t := range tails {
		flushes = t.dirty(flushes)
	}
	err := s.flush(flushes)
	for _, t := range tails {
		t.retire()
	}
	return err
}

// flush syncs and releases the files.
func (s *Store) flush(flushes []flush) error {
	err := s.Err()
	if err == nil {
		err = syncAll(s.fs, flushes)
	}
	if err != nil { // Before any bytes are cut off, or a reader would take that for damage.
		err = fmt.Errorf("make the store durable: %w", err)
		s.failure.CompareAndSwap(nil, &err)
	}
	for _, f := range flushes {
		f.series.mu.Lock()
		if err == nil {
			f.file.synced, f.file.named = f.size, true
		} else {
			// The page cache may go on showing bytes that never reached the
			// disk, and the next run would take them for durable.
			_ = f.file.handle.Truncate(f.file.synced)
		}
		f.series.mu.Unlock()
		f.series.release(f.file)
	}
	return err
}

func syncAll(fsys disk.FS, flushes []flush) error {
	handles := make([]disk.File, len(flushes))
	var dirs []string
	for i, f := range flushes {
		handles[i] = f.file.handle
		if !f.named && !slices.Contains(dirs, f.series.dir) {
			dirs = append(dirs, f.series.dir)
		}
	}
	if len(handles) == 0 {
		return nil
	}
	err := fsys.Sync(handles...)
	for _, dir := range dirs {
		err = errors.Join(err, fsys.SyncDir(dir))
	}
	return err
}

// Err returns the error that ended commits, if any.
func (s *Store) Err() error {
	if err := s.failure.Load(); err != nil {
		return *err
	}
	return s.Chunks.table.Err()
}
