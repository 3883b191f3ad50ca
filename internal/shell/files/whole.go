package files

import (
	"context"
	"errors"
	"sync"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/rules/folder"
	"lockbox/internal/storage/fetch"
)

// maxFetchRounds bounds how often a change is planned again because it has come to reuse
// other content that is not here.
const maxFetchRounds = 4

// ErrFetchStalled means that a change was not made for want of the content that it reuses.
var ErrFetchStalled = errors.New("the file is not on this device, and its holders have stopped answering: try again, or give a longer --timeout")

type patienceKey struct{}

// WithPatience returns a context for a change that gives up, with ErrFetchStalled, if the holders
// of what it must fetch first are cut off for so long. A second is the least.
func WithPatience(ctx context.Context, idle time.Duration) context.Context {
	return context.WithValue(ctx, patienceKey{}, max(idle, time.Second))
}

// whileHeard returns a context that ends with ctx's patience, if that has any. The caller calls stop.
func (l *layer) whileHeard(ctx context.Context, wanted []folder.Entry) (_ context.Context, stop func()) {
	const checks = 8
	idle, ok := ctx.Value(patienceKey{}).(time.Duration)
	if !ok {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for still := 0; still < checks; still++ {
			select {
			case <-ctx.Done():
				return
			case <-time.After(idle / checks):
			}
			if !l.r.CutOffFrom(wanted, fetch.StallTime) {
				still = -1
			}
		}
		cancel(ErrFetchStalled)
	})
	return ctx, func() {
		cancel(nil)
		watcher.Wait()
	}
}

// fetchingFirst runs a change, after fetching whatever it turns out to reuse.
func (l *layer) fetchingFirst(ctx context.Context, change func() (Result, error)) (Result, error) {
	res, err := change()
	absent, ok := errors.AsType[*replica.AbsentError](err)
	if !ok {
		return res, err
	}
	ctx, stop := l.whileHeard(ctx, absent.Entries)
	defer stop()
	lease := l.lease().Until(ctx)
	defer lease.Release()
	for round := 0; ok && round < maxFetchRounds; round++ {
		if err := l.mayRead(ctx, absent.Entries...); err != nil {
			return Result{}, err
		}
		for i := range absent.Entries {
			if err := lease.Fetch(&absent.Entries[i]); err != nil {
				return Result{}, err
			}
		}
		res, err = change()
		absent, ok = errors.AsType[*replica.AbsentError](err)
	}
	return res, err
}

// requireWhole refuses a plan whose subject reuses content that is not here. Its other
// drafts only keep what the folder has already, such as an editor's backup or a deleted
// tree, and must not fail for want of it. They take effect once two members have them.
// But one that takes a name from a file is what the user asked for, and must not be left waiting.
func (l *layer) requireWhole(p *folder.Plan) error {
	var asked []folder.Draft
	for i := range p.Drafts {
		if i == p.Subject || l.r.TweaksUnsynced(&p.Drafts[i]) {
			asked = append(asked, p.Drafts[i])
		}
	}
	return l.r.RequireWhole(asked)
}

// Keep has all of the file's content stay on this disk until Close, once it is here. It
// returns a function that fetches it, which may run while the file is being closed.
func (f *File) Keep() (fetch func(context.Context) error) {
	f.lease.Keep(&f.Entry)
	return func(ctx context.Context) error {
		lease := f.lease.Replica().Lease(lane.Urgent).Until(ctx)
		defer lease.Release()
		err := lease.Fetch(&f.Entry)
		if err == nil {
			f.lease.NoteFetched(f.Content)
		}
		return err
	}
}
