package files

import (
	"cmp"
	"context"
	"slices"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/order"
	"lockbox/internal/shell/ignored"
)

// Announce is ignored.Store.Announce, for the folder's directory.
func (f *Folder) Announce(m ignored.Making) (guarded bool) {
	return f.ignored.Announce(f.shared.dir, m)
}

// Unmade is ignored.Store.Unmade.
func (f *Folder) Unmade(name string, isDir bool) { f.ignored.Unmade(f.shared.dir, name, isDir) }

// RemovedDir says that a program has deleted the folder's directory.
func (f *Folder) RemovedDir() { f.ignored.RemovedDir(f.shared.dir) }

// AwaitsCopy is ignored.Store.AwaitsCopy.
func (f *Folder) AwaitsCopy() bool { return f.ignored.AwaitsCopy() }

// AwaitsClose is ignored.Store.AwaitsClose.
func (f *Folder) AwaitsClose() bool { return f.ignored.AwaitsClose() }

// Visits is ignored.Store.Visits.
func (f *Folder) Visits(by order.Program) { f.ignored.Visits(by) }

// EndCopies lets out the files of the copies that have ended, so that the next rules are too late for them.
func (f *Folder) EndCopies(ctx context.Context) {
	_ = f.outbox.judge.Release(ctx, false) // What fails is tried again.
}

// PartLinks is called before a program writes to a file with several names: see ignored.Judge.TakeLinked.
func (f *Folder) PartLinks(ctx context.Context, path string) error {
	e, _ := f.Stat(ctx, path) // The write reports a failure.
	if e.Links == nil || e.Ignored {
		return nil
	}
	return f.outbox.judge.TakeLinked(ctx, e.Links)
}

// RunJudge is the part of Run without which new files may never leave the device.
func (f *Folder) RunJudge(ctx context.Context) { f.outbox.judge.Run(ctx) }

// takeBack moves withheld files to the private side, as the rules have come to cover them.
func (o *outbox) takeBack(ctx context.Context, files []*ignored.Newcomer) (failed error) {
	if len(files) == 0 {
		return nil
	} else if _, err := o.store.OpenPrivate(); err != nil {
		return err
	}
	private := o.shared.on(o.store, ignored.Place{Side: ignored.Private})
	for some := range crossings(files, func(n *ignored.Newcomer) int64 { return n.Content.Size }) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		failed = cmp.Or(failed, newCrossing(o.shared, private).takeBack(o.judge, some))
	}
	return failed
}

// takeBack is like send, the other way.
func (b *crossing) takeBack(judge *ignored.Judge, files []*ignored.Newcomer) error {
	defer b.source.Release()
	defer b.target.Release()
	for _, n := range files {
		b.seal(&n.Entry)
	}
	err := judge.Take(files, func(files []*ignored.Newcomer) ([]*ignored.Newcomer, error) {
		files = slices.DeleteFunc(files, func(n *ignored.Newcomer) bool { return b.seal(&n.Entry) == nil })
		_, err := b.to.apply(lane.Urgent, "", func(plan *folder.Plan) (err error) {
			for i := 0; i < len(files) && err == nil; i++ {
				err = plan.Put(files[i].Meant(), *b.seal(&files[i].Entry))
			}
			return err
		})
		if err == nil {
			err = b.to.r.Flush()
		}
		return files, err
	})
	return cmp.Or(b.failed, err)
}
