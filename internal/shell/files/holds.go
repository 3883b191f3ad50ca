package files

import (
	"context"

	"lockbox/internal/rules/order"
	"lockbox/internal/shell/ignored"
)

// Announce says which program is about to make an entry at path.
func (f *Folder) Announce(path string, isDir bool, by ignored.Maker) {
	f.ignored.Announce(f.shared.dir, path, isDir, by)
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
		_ = f.release(ctx, false) // The caller then finds it held.
	}
}
