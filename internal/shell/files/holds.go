package files

import (
	"context"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/order"
	"lockbox/internal/shell/ignored"
)

// Announce says which program is about to make an entry at path. If it returns true,
// SendDue must be called before that is made.
func (f *Folder) Announce(path string, isDir bool, by ignored.Maker) bool {
	return f.ignored.Announce(f.shared.dir, path, isDir, by)
}

// Abandon is ignored.Store.Abandon.
func (f *Folder) Abandon(path string) { f.ignored.Abandon(f.shared.dir, path) }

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
	}, func(path string, g ignored.Guest) error { return f.In(folder.DirID{}).part(ctx, path, g) })
}

// part makes an ignored file of a guest. Its content is fetched first, while the folder is still in use.
func (f *Folder) part(ctx context.Context, path string, g ignored.Guest) error {
	if file, err := f.shared.openPath(ctx, path); err == nil { // A link has no content, and the move meets any other failure.
		defer file.Close()
		if !file.Local {
			if err := file.Keep()(ctx); err != nil {
				return pathError("ignore", path, err)
			}
		}
	}
	return pathError("ignore", path, f.ignored.Part(g, func(path string, from, to ignored.Place) error {
		_, err := f.cross(context.WithoutCancel(ctx), f.at(from), f.at(to), &ignored.Move{From: path, To: path, NoReplace: true}, nil)
		return err
	}))
}

// Holds reports whether any entries are held, and how often some have been released.
func (f *Folder) Holds() (holding bool, released uint64) {
	files, dirs := f.ignored.Held()
	return files+dirs > 0 || f.ignored.HasGuests(), f.ignored.Released()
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
