package files

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"

	"lockbox/internal/base/lane"
	"lockbox/internal/base/pace"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/shell/ignored"
)

// Unignore syncs the ignored files at and under path that no rule covers. covered counts
// the ignored files and directories that stay. After an error, the Result tells of those that went.
func (f *Folder) Unignore(ctx context.Context, path string) (res Result, covered int, err error) {
	res, err = reading(ctx, f, "unignore", path, func() (Result, error) {
		uncovered, err := f.ignored.Select(ctx, f.shared.dir, path)
		if covered = uncovered.Covered; err != nil {
			return Result{}, err
		}
		return f.outbox.send(ctx, uncovered)
	})
	return res, covered, err
}

// SendMoved returns once the ignored directories that programs have moved out of the rules'
// cover are shared, and the files that were held while their rules were missing. What cannot
// be sent stays ignored. It also lets out what waits for a copy that may have ended.
func (f *Folder) SendMoved(ctx context.Context) error {
	if err := f.ignored.AwaitHeld(ctx); err != nil {
		return err
	}
	// A release may uncover ignored files, and those may go into a directory that is withheld.
	judge := f.outbox.judge
	return cmp.Or(judge.Release(ctx, true), f.outbox.flush(ctx), f.sendLinksOut(ctx, true), judge.Release(ctx, true))
}

// Run does the folder's background work until ctx ends.
func (f *Folder) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { f.runLinksOut(ctx) })
	running.Go(func() { f.ignored.Run(ctx) })
	running.Go(func() { f.RunJudge(ctx) })
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.outbox.wake:
			_ = f.outbox.flush(ctx) // `status` names what stays.
		}
	}
}

// An outbox moves ignored files to the shared side, at their user's wish, and withheld ones back, at the judge's.
type outbox struct {
	store  *ignored.Store
	judge  *ignored.Judge
	shared *layer
	wake   chan struct{}

	flushing sync.Mutex
	mu       sync.Mutex
	queue    []ignored.Selection
}

func (o *outbox) add(sel ignored.Selection) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.queue = append(o.queue, sel)
	pace.Poke(o.wake)
}

func (o *outbox) flush(ctx context.Context) (failed error) {
	o.flushing.Lock()
	defer o.flushing.Unlock()
	o.mu.Lock()
	queue := o.queue
	o.queue = nil
	o.mu.Unlock()
	for _, sel := range queue {
		if _, err := o.send(ctx, sel); ctx.Err() != nil {
			o.add(sel) // Only this caller has given up.
			failed = ctx.Err()
		} else {
			failed = cmp.Or(failed, err)
		}
	}
	return failed
}

func (o *outbox) send(ctx context.Context, sel ignored.Selection) (res Result, failed error) {
	for _, dir := range sel.Dirs {
		if receipt, err := o.store.ShareDir(dir); err != nil {
			return res, err
		} else if receipt != nil {
			res.Receipts = append(res.Receipts, Receipt{Receipt: receipt})
		}
	}
	for picks := range crossings(sel.Files, func(p ignored.Pick) int64 { return p.Size }) {
		if ctx.Err() != nil {
			return res, ctx.Err()
		}
		private := o.shared.on(o.store, ignored.Place{Side: ignored.Private})
		b := newCrossing(private, o.shared)
		failed = cmp.Or(failed, b.send(ctx, o.store, picks, &res))
	}
	return res, failed
}

const crossingBytes = 16 << 20

// crossings yields files in groups that are bounded in number and, but for a single file, in
// size. A group is on the disk twice while it changes sides.
func crossings[T any](files []T, sizeOf func(T) int64) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for rest := files; len(rest) > 0; {
			n, size := 1, sizeOf(rest[0])
			for ; n < min(batchItems, len(rest)) && size+sizeOf(rest[n]) <= crossingBytes; n++ {
				size += sizeOf(rest[n])
			}
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// A crossing is some files on their way to the other side.
type crossing struct {
	from, to       *layer
	source, target *replica.Lease
	sealed         map[crossingKey]*folder.Write // nil for one that could not be
	failed         error
}

func newCrossing(from, to *layer) *crossing {
	return &crossing{from: from, to: to, source: from.lease(), target: to.lease(), sealed: map[crossingKey]*folder.Write{}}
}

type crossingKey struct {
	id   folder.VersionID
	path string
}

// send seals the files while the folder is in use, and again with it held if one has changed.
// They go from the private side once they are on the disk. One that is damaged holds up no other.
func (b *crossing) send(ctx context.Context, store *ignored.Store, picks []ignored.Pick, res *Result) error {
	defer b.source.Release()
	defer b.target.Release()
	files, err := store.Locate(picks)
	if err != nil {
		return err
	}
	for i := 0; i < len(files) && ctx.Err() == nil; i++ {
		b.seal(&files[i])
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	err = store.HandOver(picks, func(files []Entry) error {
		files = slices.DeleteFunc(files, func(e Entry) bool { return b.seal(&e) == nil })
		made, err := b.share(files)
		if err == nil {
			res.add(&made)
			_, err = waitForAll(context.WithoutCancel(ctx), b.to.r, made, replica.Saved, 0)
		}
		for i := 0; i < len(files) && err == nil; i++ {
			_, err = b.from.apply(lane.Urgent, "", func(plan *folder.Plan) error { return removeIfStill(plan, files[i].Path, &files[i]) })
		}
		return err
	})
	return cmp.Or(b.failed, err)
}

// share makes files on the shared side. Those that are linked stay so.
func (b *crossing) share(files []Entry) (Result, error) {
	return b.to.apply(lane.Urgent, "", func(plan *folder.Plan) (err error) {
		for i := 0; i < len(files) && err == nil; i++ {
			err = plan.Put(files[i].Path, *b.seal(&files[i]))
		}
		return err
	})
}

// seal returns the write that makes e on the shared side, or nil if there can be none.
func (b *crossing) seal(e *Entry) *folder.Write {
	key := crossingKey{e.ID, e.Path}
	if w, ok := b.sealed[key]; ok {
		return w
	}
	var now Entry
	var inode folder.Inode
	err := b.from.view(func(t *folder.Tree) error {
		now, _ = b.from.pinExisting(t, b.source, e.Path)
		inode = t.InodeOf(&now)
		return nil
	})
	if err == nil && now.ID != e.ID {
		return nil // It is sealed when the folder is held.
	}
	w := &folder.Write{Content: e.Content, Target: e.Target(), Attrs: ignored.AttrsOf(e), Base: &Entry{}, Inode: inode}
	if err == nil && e.Content.Stored() {
		w.Content, w.Key, err = b.to.reseal(b.source, b.target, e.Content)
	}
	if err != nil {
		w, b.failed = nil, cmp.Or(b.failed, pathError("sync", e.Path, err))
	}
	b.sealed[key] = w
	return w
}
