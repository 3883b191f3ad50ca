package books

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"time"

	"lockbox/internal/base/disk"
	"lockbox/internal/base/lock"
	"lockbox/internal/base/pace"
	"lockbox/internal/base/pool"
	"lockbox/internal/fleet/depot/packs"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/depot"
)

const (
	longJournal = 32 << 20
	longBatch   = 256 << 10
	retryPause  = time.Second
)

var buffers pool.Pool[[]byte]

// A Ticket numbers a commit. The zero Ticket is durable.
type Ticket uint64

type journal struct {
	packs *packs.Writer
	due   chan struct{}

	mu     lock.Turn // held through a commit
	names  []string  // oldest first
	number uint64    // of the last
	file   disk.File // the last, or nil if it takes no more
	size   int64
}

// Append takes over new pages of a book that has been read. A commit starts only once somebody
// waits for it, or a parcel would find the disk busy with the chunk that came just before it.
func (b *Books) Append(id circle.ID, pages depot.Pages) Ticket {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.circles[id]
	p := part{circle: id, from: s.revision, to: s.revision + 1, Pages: pages, ticket: b.next}
	s.add(p)
	s.revision, b.batch = p.to, append(b.batch, p)
	b.unfiled.Add(int64(pages.Size()))
	if b.batchSize += pages.Size(); b.batchSize > longBatch {
		pace.Poke(b.journal.due)
	}
	return b.next
}

// Flush returns once all that has been appended or put is durable.
func (b *Books) Flush(ctx context.Context) error {
	b.mu.Lock()
	t := b.next
	b.mu.Unlock()
	return b.Wait(ctx, t)
}

// Start has a commit begin, and does not wait for it.
func (b *Books) Start(t Ticket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if t == b.next {
		pace.Poke(b.journal.due)
	}
}

// Wait returns once a commit is durable. It fails at once while the journal cannot be written.
func (b *Books) Wait(ctx context.Context, t Ticket) error {
	for {
		b.mu.Lock()
		done, stuck, moved := t <= b.durable, b.stuck, b.moved
		if t == b.next {
			pace.Poke(b.journal.due)
		}
		b.mu.Unlock()
		if done {
			return nil
		} else if stuck != nil {
			return stuck
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Stuck reports whether the last commit failed.
func (b *Books) Stuck() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.stuck != nil
}

// Run commits until ctx ends or a sync fails. It tries a failed write again, since the disk may only be full.
func (b *Books) Run(ctx context.Context) error {
	for {
		select {
		case <-b.journal.due:
		case <-ctx.Done():
			return nil
		}
		for b.commit() != nil {
			if err := b.journal.packs.Err(); err != nil || !pace.Sleep(ctx, retryPause) {
				return err
			}
		}
	}
}

// Close follows all other calls.
func (b *Books) Close() { b.journal.close() }

func (b *Books) commit() error {
	j := &b.journal
	j.mu.Lock()
	defer j.mu.Unlock()
	b.mu.Lock()
	parts, ticket := b.batch, b.next
	b.batch, b.batchSize, b.next = nil, 0, b.next+1
	select {
	case <-j.due: // It was for this commit.
	default:
	}
	b.mu.Unlock()

	err := j.packs.SyncWith(func(claim []byte) ([]disk.File, error) {
		if len(parts) == 0 {
			return nil, nil
		}
		block := buffers.Get()
		defer buffers.Put(block)
		*block = appendBlock((*block)[:0], claim, parts...)
		// Only a commit that brings slips or chunks has a twin here, since a full disk must have room for every receipt.
		twice := slices.ContainsFunc(parts, func(p part) bool { return (len(p.Slips) > 0 || len(claim) > 0) && b.sole(p.circle) })
		err := b.write(*block, twice)
		return []disk.File{j.file}, err
	})
	if err == nil && len(parts) > 0 {
		err = disk.CheckNamed(b.fsys, j.names[len(j.names)-1], j.size)
	}

	b.mu.Lock()
	defer b.mu.Unlock()
	if b.stuck = err; err == nil {
		b.durable = ticket
	} else {
		b.batch = append(parts, b.batch...)
	}
	close(b.moved)
	b.moved = make(chan struct{})
	return err
}

func (b *Books) write(block []byte, twice bool) error {
	j := &b.journal
	if j.file == nil {
		if err := b.startJournal(); err != nil {
			return err
		}
	}
	if twice {
		block = appendTwin(block, j.size)
	}
	if _, err := j.file.WriteAt(block, j.size); err != nil {
		return errors.Join(err, j.file.Truncate(j.size))
	}
	if j.size += int64(len(block)); j.size > longJournal {
		pace.Poke(b.Long)
	}
	return nil
}

func (b *Books) startJournal() error {
	j := &b.journal
	name := path.Join(journalDir, fmt.Sprintf("%016x", j.number+1))
	f, err := b.fsys.Create(name)
	if err != nil {
		return err
	} else if err := b.fsys.SyncDir(journalDir); err != nil {
		return errors.Join(err, f.Close())
	}
	j.names, j.number, j.file, j.size = append(j.names, name), j.number+1, f, 0
	return nil
}

func (j *journal) close() {
	if j.file != nil {
		_ = j.file.Close() // All that counts in it has been synced.
		j.file = nil
	}
}

// turnJournal ends the journal's file, unless it is empty. It returns the files that have ended, and their last commit.
func (b *Books) turnJournal() (old []string, upTo Ticket) {
	j := &b.journal
	j.mu.Lock()
	defer j.mu.Unlock()
	if old = slices.Clone(j.names); j.file != nil && j.size == 0 {
		old = old[:len(old)-1]
	} else if len(old) > 0 {
		j.close()
		_ = b.startJournal() // The next commit tries again, and reports it.
	}
	return old, b.durable
}

func (b *Books) dropJournals(old []string) error {
	b.aging.Lock()
	defer b.aging.Unlock()
	for _, name := range old {
		if err := disk.Remove(b.fsys, name); err != nil {
			return err
		}
		b.journal.mu.Lock()
		b.journal.names = b.journal.names[1:]
		b.journal.mu.Unlock()
	}
	return nil
}

func (b *Books) replay(p *packs.Packs) error {
	names, err := b.fsys.List(journalDir)
	for i, name := range names {
		number, foreign := strconv.ParseUint(name, 16, 64)
		if name = path.Join(journalDir, name); err == nil && foreign == nil {
			b.journal.names, b.journal.number = append(b.journal.names, name), number
			err = b.replayFile(name, p, i == len(names)-1)
		}
	}
	return err
}

// replayFile ends a file with a whole commit, and makes it durable. Each
// commit began after the one before had ended, so only the very last is in doubt.
func (b *Books) replayFile(name string, p *packs.Packs, last bool) error {
	f, err := b.fsys.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	f.DropCache()
	file, err := salvage(b.fsys, name)
	if err != nil {
		return err
	}
	blocks, end := parseBlocks(file)
	for _, gap := range gaps(file, blocks) {
		b.Unsound += len(gap)
	}
	blocks, _ = distinct(blocks)
	if n := len(blocks) - 1; last && n >= 0 {
		if whole, err := p.Honours(blocks[n].claim); err != nil {
			return err
		} else if !whole {
			b.Unsound += end - blocks[n].start
			blocks, end = blocks[:n], blocks[n].start
		}
	}
	for _, block := range blocks {
		for _, part := range block.parts {
			b.shelf(part.circle).add(part)
			b.unfiled.Add(int64(part.Size()))
		}
	}
	return errors.Join(f.Truncate(int64(end)), b.fsys.Sync(f))
}
