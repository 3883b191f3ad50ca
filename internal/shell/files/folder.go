// Package files is the folder as programs use it: blocking operations on paths,
// built from a replica, the planners of package folder and a content codec.
//
// Errors about a path are *fs.PathError, and wrap a syscall.Errno or one of the
// replica's errors. A device that is still catching up never says that a file
// is missing.
package files

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"time"

	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/order"
	"lockbox/internal/shell/ignored"
)

type (
	// Entry describes a file, link or directory.
	Entry = folder.Entry
	// Attrs are changes to attributes.
	Attrs = folder.Attrs
	// RenameOptions qualify a rename.
	RenameOptions = folder.RenameOptions
)

// writePatience is how long a write waits for the device to catch up. Going
// ahead loses nothing: at worst the write becomes a conflict.
const writePatience = 2 * time.Second

// Folder is what a device shows: the synced files and the ignored ones. It waits for the
// device to catch up, and has an ignored.Store choose the layer that answers. It is safe
// for concurrent use.
type Folder struct {
	shared   layer
	ignored  *ignored.Store
	outbox   *outbox
	linksOut *linksOut
	listings *listings
	oldLogs  *atomic.Bool // see ExpectOldLogs
	// apart is set by ForManyPrograms.
	apart bool
}

// New returns r's folder, in which nothing is ignored. codec must be that of r's circle.
func New(r *replica.Replica, codec *content.Codec) *Folder {
	return Of(ignored.New(r, nil, nil), codec)
}

// Of returns the folder of a store's two sides.
func Of(store *ignored.Store, codec *content.Codec) *Folder {
	shared := layer{r: store.Replica(ignored.Shared), codec: codec}
	own := shared
	own.forPrograms = true
	out := &outbox{store: store, shared: &own, wake: make(chan struct{}, 1)}
	out.judge = ignored.NewJudge(store, out.takeBack)
	store.OnRelease(out.add)
	links := &linksOut{wake: make(chan struct{}, 1)}
	return &Folder{shared: shared, ignored: store, outbox: out, linksOut: links, listings: new(listings), oldLogs: new(atomic.Bool)}
}

func (f *Folder) at(place ignored.Place) *layer { return f.shared.on(f.ignored, place) }

// holder returns the layer that has path. That holds until done is called.
func (f *Folder) holder(path string) (_ *layer, done func()) {
	place, done := f.ignored.Holder(f.shared.dir, path)
	return f.at(place), done
}

// In returns the same folder with paths relative to a directory, wherever that
// has moved. Writing there revives the directory if it has been deleted.
func (f *Folder) In(dir folder.DirID) *Folder {
	in := *f
	in.shared.dir = dir
	return &in
}

// ForPrograms returns the same folder as a file system needs it. It never waits
// for the device to catch up, though it still refuses to give an answer that the
// device doubts.
func (f *Folder) ForPrograms() *Folder {
	mounted := *f
	mounted.shared.forPrograms = true
	return &mounted
}

// By returns the same folder for one of those programs, whose changes take effect
// elsewhere in the order in which it makes them.
func (f *Folder) By(program order.Program) *Folder {
	by := *f
	if !f.apart {
		by.shared.program = program
	}
	return &by
}

// ForManyPrograms returns the same folder for a caller that plays many programs from one
// process, as the lab does. Each change then counts as a program's only one, like a call of the API.
func (f *Folder) ForManyPrograms() *Folder {
	many := *f
	many.apart = true
	return &many
}

// Replica returns the replica of the shared files.
func (f *Folder) Replica() *replica.Replica { return f.shared.r }

// Watch has fn called with each entry that may have changed, until stop is. fn
// must not use the folder.
func (f *Folder) Watch(fn func(dir folder.DirID, name string)) (stop func()) {
	return f.ignored.Watch(fn)
}

// reading runs fn once the device has caught up as far as it can.
func reading[T any](ctx context.Context, f *Folder, op, path string, fn func() (T, error)) (T, error) {
	return readingAfter(ctx, f, f.shared.r.Ready, op, path, fn)
}

// readingAfter is reading for an answer that is right as soon as ready returns.
func readingAfter[T any](ctx context.Context, f *Folder, ready readiness, op, path string, fn func() (T, error)) (answer T, err error) {
	if !f.shared.forPrograms {
		err = ready(ctx)
	}
	if err == nil {
		answer, err = fn()
	}
	return answer, pathError(op, path, err)
}

// A readiness waits until the device has caught up far enough for some purpose.
type readiness func(context.Context) error

func (f *Folder) readyAt(path string, scope folder.Scope) readiness {
	return func(ctx context.Context) error { return f.shared.r.ReadyAt(ctx, f.shared.dir, path, scope) }
}

// readingAt is reading on the layer that has path, for an answer about that name.
func readingAt[T any](ctx context.Context, f *Folder, op, path string, fn func(*layer) (T, error)) (T, error) {
	return readingAtAfter(ctx, f, f.readyAt(path, folder.OneName), op, path, fn)
}

func readingAtAfter[T any](ctx context.Context, f *Folder, ready readiness, op, path string, fn func(*layer) (T, error)) (T, error) {
	return readingAfter(ctx, f, ready, op, path, func() (T, error) {
		unsure := f.ignored.Returning()
		l, done := f.holder(path)
		defer done()
		answer, err := fn(l)
		if unsure && errors.Is(err, fs.ErrNotExist) {
			err = replica.ErrCatchingUp
		}
		return answer, err
	})
}

// inTree runs fn under the lock of a layer's replica.
func inTree[T any](l *layer, fn func(*folder.Tree) (T, error)) (answer T, err error) {
	err = l.view(func(t *folder.Tree) (err error) {
		answer, err = fn(t)
		return err
	})
	return answer, err
}

// writing settles, and then runs fn.
func (f *Folder) writing(ctx context.Context, op, path string, fn func() (Result, error)) (res Result, err error) {
	if err = f.settle(ctx, path); err == nil {
		res, err = f.shared.fetchingFirst(ctx, fn)
	}
	return res, pathError(op, path, err)
}

// ended is a context that waits for nothing.
var ended = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// settle gives the device a moment to catch up before a write at path.
func (f *Folder) settle(ctx context.Context, path string) error {
	if f.shared.forPrograms {
		return nil
	}
	ready := f.readyAt(path, folder.OneName)
	err := ready(ended) // Setting a timer wakes a thread, which a save would wait for.
	if errors.Is(err, context.Canceled) && f.ignored.AwaitsRules() {
		err = ready(ctx) // Going ahead would only be refused.
	} else if errors.Is(err, context.Canceled) {
		brief, cancel := context.WithTimeout(ctx, writePatience)
		defer cancel()
		if err = ready(brief); brief.Err() != nil {
			err = f.CompareRules(ctx, path) // A file that is sent is never taken back.
		}
	}
	// Whatever else is wrong, the write itself reports.
	if err == nil && ctx.Err() == nil {
		return cmp.Or(f.ignored.Doubt(), f.ignored.AwaitGap(ctx, f.shared.dir, path))
	}
	return ctx.Err()
}

func pathError(op, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: op, Path: path, Err: err}
}
