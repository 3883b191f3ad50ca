package files

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"time"

	"lockbox/internal/base/pace"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
)

// retryTime is how long the outcome of a fetch is kept for the change that is to be tried again.
const retryTime = 10 * time.Minute

// ErrFetching means that a change was not made, because content that it needs is on its way.
var ErrFetching = fmt.Errorf("the file is being fetched, so try again in a moment: %w", syscall.EBUSY)

type apartKey struct{}

// FetchingApart returns a context for changes that must not wait for a download. One that needs content which is
// not here fails with ErrFetching, and that is fetched meanwhile, until ctx ends. If that fails, so does the next try.
func FetchingApart(ctx context.Context) context.Context {
	return context.WithValue(ctx, apartKey{}, &apart{ctx: ctx})
}

// mayRead returns nil if a change may go on to read some entries: they have been fetched, or it may wait for them.
func (l *layer) mayRead(ctx context.Context, entries ...folder.Entry) error {
	if a, ok := ctx.Value(apartKey{}).(*apart); ok {
		return a.fetch(l, entries)
	}
	return nil
}

type apart struct {
	ctx     context.Context
	fetches sync.Map // from a content.Ref to its *sideFetch
}

type sideFetch struct {
	done chan struct{}
	err  error
}

// fetch returns nil if the entries have all been fetched, and otherwise sees to it that they will be.
func (a *apart) fetch(l *layer, entries []folder.Entry) (err error) {
	for _, e := range entries {
		held, begun := a.fetches.LoadOrStore(e.Content, &sideFetch{done: make(chan struct{})})
		f := held.(*sideFetch)
		if !begun {
			go a.run(l, e, f)
			err = ErrFetching
			continue
		}
		select {
		case <-f.done:
			if f.err != nil {
				a.forget(e.Content, f)
				return f.err
			}
		default:
			err = ErrFetching
		}
	}
	return err
}

func (a *apart) forget(ref content.Ref, f *sideFetch) { a.fetches.CompareAndDelete(ref, f) }

// run keeps what it has fetched, which a small cache would drop at once.
func (a *apart) run(l *layer, e folder.Entry, f *sideFetch) {
	lease := l.lease().Until(a.ctx)
	defer a.forget(e.Content, f)
	f.err = lease.Fetch(&e)
	if f.err != nil {
		lease.Release()
	} else {
		defer lease.Release()
	}
	close(f.done)
	pace.Sleep(a.ctx, retryTime)
}
