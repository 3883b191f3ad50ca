package files

import (
	"context"
	"slices"
	"time"

	"lockbox/internal/causal"
	"lockbox/internal/circle"
	"lockbox/internal/folder"
	"lockbox/internal/lane"
	"lockbox/internal/replica"
)

// History returns the versions of path that this device holds, newest first.
// The path may have been deleted.
func (f *Folder) History(ctx context.Context, path string) (history []folder.Revision, err error) {
	f, done := f.holder(ctx, path)
	defer done()
	err = f.read(ctx, "list history of", path, func(t *folder.Tree) (err error) {
		history, err = t.At(f.dir).History(path)
		return f.doubt(err)
	})
	if f.ignoredBy != nil { // Any other is about to be forgotten.
		history = slices.DeleteFunc(history, func(r folder.Revision) bool { return !r.Current })
		for i := range history {
			f.present(&history[i].Entry)
		}
	}
	return history, err
}

// Version describes a version in path's history, by its id or the start of it.
func (f *Folder) Version(ctx context.Context, path, id string) (e Entry, err error) {
	f, done := f.holder(ctx, path)
	defer done()
	err = f.read(ctx, "find version of", path, func(t *folder.Tree) (err error) {
		e, err = f.version(t, path, id)
		return err
	})
	return e, err
}

func (f *Folder) version(t *folder.Tree, path, id string) (Entry, error) {
	e, err := t.At(f.dir).Version(path, id)
	f.present(&e)
	return e, f.doubt(err)
}

// Restore saves a version in path's history as a new one. With no id it takes
// the newest that differs from what is there, and for a directory it brings
// back everything deleted under it.
func (f *Folder) Restore(ctx context.Context, path, id string) (Result, error) {
	return f.change(ctx, "restore", path, func(p *folder.Plan) error {
		if id == "" { // the choice takes all of the history
			if err := f.r.Doubt(nil); err != nil {
				return err
			}
		}
		return p.Restore(path, id)
	})
}

// Undo takes back, across the whole folder, what a device has done since a time
// by its own clock. The zero time means all that it has ever done.
func (f *Folder) Undo(ctx context.Context, device circle.DeviceID, since time.Time) (Result, error) {
	var report []folder.Undone
	res, err := f.changeOn(ctx, lane.Bulk, "undo changes in", "/", func(p *folder.Plan) (err error) {
		report, err = f.planUndo(p, device, since)
		return err
	})
	res.Undone = report
	return res, err
}

// PlanUndo reports what Undo would do.
func (f *Folder) PlanUndo(ctx context.Context, device circle.DeviceID, since time.Time) (report []folder.Undone, err error) {
	err = f.read(ctx, "undo changes in", "/", func(t *folder.Tree) (err error) {
		report, err = f.planUndo(t.At(f.dir).Plan(nil, 0), device, since)
		return err
	})
	return report, err
}

func (f *Folder) planUndo(p *folder.Plan, device circle.DeviceID, since time.Time) ([]folder.Undone, error) {
	if err := f.r.Doubt(nil); err != nil {
		return nil, err
	}
	// Unlike UnixNano, Sub saturates for times out of range.
	return p.Undo(device, int64(since.Sub(time.Unix(0, 0)))), nil
}

// Purge forgets this device's history of path and of all under it, and returns once
// the space is free. Other devices keep theirs.
func (f *Folder) Purge(ctx context.Context, path string) (replica.Purged, error) {
	purged, err := f.r.Purge(ctx, func(t *folder.Tree) (causal.Set, error) { return t.At(f.dir).PastUnder(path) })
	return purged, pathError("purge history of", path, err)
}
