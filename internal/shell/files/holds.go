package files

import (
	"context"

	"lockbox/internal/rules/order"
	"lockbox/internal/shell/ignored"
)

// Announce says which program is about to make an entry at path. If it returns true,
// SendDue must be called before that is made.
func (f *Folder) Announce(path string, isDir bool, by ignored.Maker) bool {
	return f.ignored.Announce(f.shared.dir, path, isDir, by)
}

// SendDue sends what need be held no longer.
func (f *Folder) SendDue(ctx context.Context) {
	_ = f.release(ctx, false) // What fails stays held, and is tried again.
}

// Visits is ignored.Store.Visits.
func (f *Folder) Visits(by order.Program) { f.ignored.Visits(by) }

// release sends what was held for the programs that have finished, or for all.
func (f *Folder) release(ctx context.Context, all bool) error {
	return f.ignored.Release(ctx, all, func(wanted ignored.Selection) error {
		_, err := f.outbox.send(ctx, wanted)
		return err
	})
}

// Holds reports whether any entries are held, and how often some have been released.
func (f *Folder) Holds() (holding bool, released uint64) {
	files, dirs := f.ignored.Held()
	return files+dirs > 0, f.ignored.Released()
}

// FinishCopies returns once what programs have finished copying to path is no longer held.
func (f *Folder) FinishCopies(ctx context.Context, path string) {
	if f.ignored.HoldsAt(f.shared.dir, path) {
		f.SendDue(ctx)
	}
}

// Awaits is ignored.Store.Awaits.
func (f *Folder) Awaits(path string) bool { return f.ignored.Awaits(f.shared.dir, path) }

// Hasten is ignored.Store.Hasten. If it returns true, SendDue sends them.
func (f *Folder) Hasten(by order.Program) bool { return f.ignored.Hasten(by) }
