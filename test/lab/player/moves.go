package player

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"sync"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/replica"
	"lockbox/internal/shell/files"
	"lockbox/test/lab/plan"
	"lockbox/test/lab/record"
)

const (
	// lookGap is the least time between two listings, and lookAgain the most.
	lookGap, lookAgain = 20 * time.Millisecond, 500 * time.Millisecond
	// readsAtOnce bounds the files that are being read to see whether they are there.
	readsAtOnce = 64
)

// runMoves looks for the saves made elsewhere, each time that the person moves to this device.
func (l *life) runMoves() {
	uses := l.circle.Uses()
	if !slices.ContainsFunc(uses, func(u plan.Use) bool { return u.Moved && u.Slot == l.slot }) {
		return
	}
	wanted := map[plan.Use][]int{}
	for _, op := range slices.Backward(l.circle.Ops()) {
		if move, moves := plan.NextMove(uses, op); moves && move.Slot == l.slot && op.Verb != plan.Read && !slices.Contains(wanted[move], op.Result()) {
			wanted[move] = append(wanted[move], op.Result())
		}
	}
	for move, paths := range wanted {
		l.work(func() {
			if !l.clock.Until(l.ctx, move.From) {
				return
			}
			ctx, cancel := context.WithDeadline(l.ctx, l.clock.Zero().Add(move.From+plan.ThereWithin))
			defer cancel()
			if r, err := l.device(ctx); err == nil {
				(&search{life: l, r: r, paths: paths, missed: map[int]bool{}, readers: make(chan struct{}, readsAtOnce)}).run(ctx)
			}
		})
	}
}

// A search reads each version that turns up at some paths. It cannot know which contents
// are the right ones, since an edit's depends on what its device had, so it records them all.
type search struct {
	*life
	r       *running
	paths   []int // the last saved first
	missed  map[int]bool
	shown   int64    // the life's count of versions when those were missed
	read    sync.Map // the versions that have been read, or are being
	readers chan struct{}
	reading sync.WaitGroup
}

func (s *search) run(ctx context.Context) {
	defer s.reading.Wait()
	for ctx.Err() == nil {
		changed := s.r.Replica().Changed(replica.Progress)
		s.look(ctx)
		pace.Sleep(ctx, lookGap)
		select {
		case <-changed:
		case <-time.After(lookAgain):
		case <-ctx.Done():
		}
	}
}

func (s *search) look(ctx context.Context) {
	// A file may have come and gone unseen, so any arrival makes an absence news again.
	if shown := s.arrivals.Load(); shown != s.shown {
		s.shown = shown
		clear(s.missed)
	}
	since, listings := s.clock.Now(), map[string]map[string][]files.Entry{}
	for _, k := range s.paths {
		dir := path.Dir(plan.Path(k))
		listing, listed := listings[dir]
		if !listed {
			listing = s.list(ctx, dir)
			listings[dir] = listing
		}
		entries := listing[plan.Path(k)]
		missing := listing != nil && len(entries) == 0
		if missing && !s.missed[k] {
			s.record(record.Event{Kind: record.Looked, Path: k, Since: since, Miss: true})
		}
		s.missed[k] = missing
		for _, e := range entries {
			if _, again := s.read.LoadOrStore(e.ID, true); !again {
				s.reading.Go(func() { s.readEntry(ctx, k, e) })
			}
		}
	}
}

// list returns a directory's entries by the paths that they were saved to, or nil if it cannot be listed.
func (s *search) list(ctx context.Context, dir string) map[string][]files.Entry {
	entries, err := s.r.Files().List(ctx, dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	listing := map[string][]files.Entry{}
	for _, e := range entries {
		at := cmp.Or(e.ConflictOf, e.Path)
		listing[at] = append(listing[at], e)
	}
	return listing
}

func (s *search) readEntry(ctx context.Context, k int, e files.Entry) {
	s.readers <- struct{}{}
	defer func() { <-s.readers }()
	since := s.clock.Now()
	file, data, err := direct{s.r.Files()}.open(ctx, e.Path)
	if err != nil {
		s.read.Delete(e.ID)
		return
	}
	defer file.close()
	if file.(directFile).file.ID != e.ID {
		s.read.Delete(e.ID)
	}
	s.record(record.Event{Kind: record.Looked, Path: k, Since: since, Content: record.Sum(data), Copy: e.ConflictOf != ""})
}
