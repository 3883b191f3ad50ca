// Package wal is a hub's disk: numbered segments of checksummed entries,
// committed in groups.
//
// Entries must be safe to replay twice, and a snapshot must say all that the
// entries before it said. Each run writes a new segment, so nothing is ever
// appended after a torn tail. journal/hub-store.md says why this is no library.
package wal

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/pace"
)

const (
	// minCompact is the growth below which compacting is not worth its writes.
	minCompact = 64 << 20
	// maxSegments bounds the segments that restarts leave behind.
	maxSegments = 16
)

// ErrClosed reports that the log stopped before an entry became durable.
var ErrClosed = errors.New("the hub is stopping")

// Log is safe for concurrent use.
type Log struct {
	// Before may be replaced until Run. It is called ahead of each commit, and before
	// a snapshot replaces the entries that it covers, for what must be durable first.
	Before func(snapshot bool) error

	fsys disk.FS
	wake chan struct{}

	wasteful atomic.Bool

	mu      sync.Mutex
	pending []byte
	open    *group // will commit pending
	last    *group // holds the newest entry, or is nil

	// Only Run uses these.
	tail       *segment
	grown      int64 // bytes since the last snapshot
	compactAt  int64
	compacting bool
}

// A group is the entries that one fsync makes durable.
type group struct {
	done chan struct{}
	err  error
}

func newGroup() *group { return &group{done: make(chan struct{})} }

// Found describes what Open read.
type Found struct {
	Segments int
	Skipped  int64 // bytes that are torn or damaged
}

// Replay takes a stored entry, which it must not keep. One that follows damage in its
// segment was found by its checksum alone, and may be a part of some other entry.
type Replay func(entry []byte, afterDamage bool) error

// Open passes every stored entry to replay, oldest first.
func Open(fsys disk.FS, replay Replay) (l *Log, found Found, err error) {
	numbers, err := listSegments(fsys)
	if err != nil {
		return nil, found, err
	}
	l = &Log{fsys: fsys, wake: make(chan struct{}, 1), open: newGroup(), compactAt: minCompact}
	l.Before = func(bool) error { return nil }
	next := uint64(1)
	for i, n := range numbers {
		good, bad, err := readSegment(fsys, n, replay)
		if err != nil {
			return nil, found, fmt.Errorf("read %s: %w", segmentName(n), err)
		}
		if i == 0 {
			l.compactAt = max(minCompact, good)
		} else {
			l.grown += good
		}
		found.Skipped, next = found.Skipped+bad, n+1
	}
	if found.Segments = len(numbers); len(numbers) >= maxSegments {
		l.compactAt = 0
	}
	l.tail, err = createSegment(fsys, next)
	return l, found, err
}

// Append queues an entry of at most MaxEntry bytes. It does not block.
func (l *Log) Append(entry []byte) {
	l.mu.Lock()
	l.pending = appendEntry(l.pending, entry)
	l.last = l.open
	l.mu.Unlock()
	pace.Poke(l.wake)
}

// Compact asks for a snapshot, since much of the log is no longer wanted.
func (l *Log) Compact() {
	l.wasteful.Store(true)
	pace.Poke(l.wake)
}

// Wait returns once every entry appended so far is durable.
func (l *Log) Wait(ctx context.Context) error {
	l.mu.Lock()
	g := l.last
	l.mu.Unlock()
	if g == nil {
		return nil
	}
	select {
	case <-g.done:
		return g.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Run commits entries until ctx ends or the disk fails, and then closes the
// log. Now and then it replaces old segments with what snapshot yields, which
// must cover every entry appended before the iteration began.
func (l *Log) Run(ctx context.Context, snapshot iter.Seq[[]byte]) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		compacted := make(chan int64, 1)
		for {
			select {
			case <-ctx.Done():
				return l.commit()
			case size := <-compacted:
				l.compacting, l.compactAt = false, max(minCompact, size)
			case <-l.wake:
			}
			if err := l.commit(); err != nil {
				return err
			}
			if l.compacting || !l.wasteful.Swap(false) && l.grown < l.compactAt {
				continue
			}
			old, err := l.rotate()
			if noDescriptors(err) {
				continue // Commits need none, and the next one tries again.
			} else if err != nil {
				return err
			}
			tasks.Go(func() error {
				size, err := l.compact(ctx, old, snapshot)
				if compacted <- size; noDescriptors(err) {
					return nil // The next snapshot covers these segments too.
				}
				return err
			})
		}
	})
	err := errors.Join(tasks.Wait(), l.tail.file.Close())
	l.open.err = ErrClosed // Later entries join this group too.
	close(l.open.done)
	if err != nil {
		return fmt.Errorf("write the hub's store: %w", err)
	}
	return nil
}

// noDescriptors reports whether a crowd of connections has left none for a file.
func noDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

func (l *Log) commit() error {
	l.mu.Lock()
	data, g := l.pending, l.open
	l.pending, l.open = nil, newGroup()
	l.mu.Unlock()
	if g.err = l.Before(false); g.err == nil && len(data) > 0 {
		if _, g.err = l.tail.Write(data); g.err == nil {
			g.err = l.fsys.Sync(l.tail.file)
		}
		if g.err == nil {
			g.err = disk.CheckNamed(l.fsys, segmentName(l.tail.number), l.tail.size)
		}
		l.grown += int64(len(data))
	}
	close(g.done)
	return g.err
}

// rotate starts a new segment and returns the number of the last one.
func (l *Log) rotate() (uint64, error) {
	old := l.tail
	tail, err := createSegment(l.fsys, old.number+1)
	if err != nil {
		return 0, err
	}
	l.tail, l.grown, l.compacting = tail, 0, true
	return old.number, old.file.Close()
}
