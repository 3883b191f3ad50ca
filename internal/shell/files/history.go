package files

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"lockbox/internal/base/lane"
	"lockbox/internal/replica"
	"lockbox/internal/rules/causal"
	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/folder"
)

// History is the versions that this device keeps after they are replaced or deleted.
// Ignored files have none.
type History struct {
	f    *Folder
	seen *causal.Set // see Over
}

// History returns the folder's history, with the same paths and conditions.
func (f *Folder) History() History { return History{f: f} }

// Of returns the versions of path that this device holds, newest first. The path may have been
// deleted. After an ignored file come the versions of a synced one that had its name.
func (h History) Of(ctx context.Context, path string) ([]folder.Revision, error) {
	return readingAt(ctx, h.f, "list history of", path, func(l *layer) ([]folder.Revision, error) {
		history, err := l.history(path)
		if l.ignoredBy == nil || err != nil {
			return history, err
		}
		history = slices.DeleteFunc(history, func(r folder.Revision) bool { return !r.Current }) // Any other is about to be forgotten.
		for i := range history {
			l.present(&history[i].Entry)
		}
		synced, _ := h.f.shared.history(path) // Usually there is none.
		for _, r := range synced {
			if !r.Current || r.Kind == folder.Deleted {
				history = append(history, folder.Revision{Entry: r.Entry})
			}
		}
		return history, nil
	})
}

func (l *layer) history(path string) ([]folder.Revision, error) {
	return inTree(l, func(t *folder.Tree) ([]folder.Revision, error) {
		history, err := t.At(l.dir).History(path)
		return history, l.doubtHistory(err)
	})
}

// doubtHistory is doubt for what was not found in history.
func (l *layer) doubtHistory(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(l.r.DoubtHistory(), err)
	}
	return err
}

// Version describes a version in path's history, by its id or the start of it.
func (h History) Version(ctx context.Context, path, id string) (Entry, error) {
	return inHistory(ctx, h.f, "find version of", path, func(l *layer) (Entry, error) {
		return inTree(l, func(t *folder.Tree) (Entry, error) { return l.version(t, path, id) })
	})
}

// Open opens such a version.
func (h History) Open(ctx context.Context, path, id string) (*File, error) {
	return inHistory(ctx, h.f, "open", path, func(l *layer) (*File, error) {
		return l.open(ctx, func(t *folder.Tree) (Entry, error) { return l.version(t, path, id) })
	})
}

// inHistory is readingAt for a version, which may be of a synced file though an ignored one has the name.
func inHistory[T any](ctx context.Context, f *Folder, op, path string, find func(*layer) (T, error)) (T, error) {
	return readingAt(ctx, f, op, path, func(l *layer) (T, error) {
		found, err := find(l)
		if l.ignoredBy != nil && errors.Is(err, fs.ErrNotExist) {
			return find(&f.shared)
		}
		return found, err
	})
}

// Gone lists what has been deleted from one directory and is still in history.
// The directory may itself be deleted. Each entry describes what would come back,
// with the Time and Author of its deletion.
func (h History) Gone(ctx context.Context, path string) ([]Entry, error) {
	l := &h.f.shared
	return reading(ctx, h.f, "list deletions in", path, func() ([]Entry, error) {
		return l.entries(func(w folder.View, emit func(Entry)) error { return w.EachGone(path, emit) })
	})
}

// An Undo asks to take back what a device has done since a time, by its own clock. The zero time
// means all that it has ever done.
type Undo struct {
	Device circle.DeviceID
	Since  time.Time
	// Approved, if set, has all that may be deleted, as PlanUndo gave it. The rest is reported as Unapproved.
	Approved *causal.Set
	// OnlyNew leaves out of the report what an earlier run has begun to bring back.
	OnlyNew bool
}

// Undo covers the whole folder.
func (h History) Undo(ctx context.Context, u Undo) (Result, error) {
	var mayRemove func(causal.Dot) bool
	if u.Approved != nil {
		mayRemove = u.Approved.Has
	}
	return h.f.writing(ctx, "undo changes in", "/", func() (Result, error) {
		return h.f.foldingAfter(ctx, func() (Result, error) { return h.undoInRounds(u, mayRemove) })
	})
}

// undoInRounds goes on while the device's waiting changes take effect. The undo itself lets them, when it
// deletes a half-sent file that they follow.
func (h History) undoInRounds(u Undo, mayRemove func(causal.Dot) bool) (all Result, _ error) {
	all.Receipts = h.f.shared.earlierTries(causal.ByUndo)
	round := func() error {
		res, report, err := applyInSteps(&h.f.shared, lane.Bulk, "/", h.undoing(u, mayRemove))
		all.add(&res)
		all.Undone = folder.SortUndone(append(all.Undone, report...))
		return err
	}
	for range h.f.shared.r.UndoRounds(u.Device) {
		if err := round(); err != nil {
			return Result{}, err
		}
	}
	did := func(a folder.Action) bool {
		return slices.ContainsFunc(all.Undone, func(step folder.Undone) bool { return step.Action == a })
	}
	if did(folder.Restored) && did(folder.Unapproved) { // What is back may have found its name taken by what must stay.
		u.OnlyNew = true
		if err := round(); err != nil {
			return Result{}, err
		}
	}
	return all, nil
}

// PlanUndo reports what Undo would do, and the versions that it would delete.
func (h History) PlanUndo(ctx context.Context, u Undo) (report []folder.Undone, removes causal.Set, err error) {
	report, err = reading(ctx, h.f, "undo changes in", "/", func() ([]folder.Undone, error) {
		return readInSteps(&h.f.shared, h.undoing(u, func(d causal.Dot) bool {
			removes.Add(d)
			return true
		}))
	})
	return folder.SortUndone(report), removes, err
}

func (h History) undoing(u Undo, mayRemove func(causal.Dot) bool) func(*folder.Plan, func(folder.Undone)) error {
	r := h.f.shared.r
	log := r.Log()
	terms := folder.UndoTerms{Self: r.Self(), Waiting: r.WaitingFrom(r.Self()), OnlyNew: u.OnlyNew, MayRemove: mayRemove}
	terms.Evicted = func(id circle.DeviceID) bool {
		device, _ := log.Device(id)
		return device.State == circle.Evicted
	}
	return func(p *folder.Plan, report func(folder.Undone)) error {
		if err := r.DoubtHistory(); err != nil {
			return err
		}
		p.Under(terms)
		p.Bound(r.Reach, report)
		p.Undo(u.Device, unixNano(u.Since), report)
		return nil
	}
}

// unixNano saturates for times out of range, unlike time.Time.UnixNano.
func unixNano(t time.Time) int64 { return int64(t.Sub(time.Unix(0, 0))) }

// Purge forgets this device's history of path and of all under it, and returns once
// the space is free. Other devices keep theirs.
func (h History) Purge(ctx context.Context, path string) (replica.Purged, error) {
	return h.purge(ctx, path, (*replica.Replica).Purge)
}

// ForcePurge is Purge, even of what a device that is away may have renamed.
func (h History) ForcePurge(ctx context.Context, path string) (replica.Purged, error) {
	return h.purge(ctx, path, (*replica.Replica).ForcePurge)
}

func (h History) purge(ctx context.Context, path string, forget func(*replica.Replica, context.Context, causal.Set) (replica.Purged, error)) (replica.Purged, error) {
	l := &h.f.shared
	var purged replica.Purged
	past, err := readInSteps(l, func(p *folder.Plan, emit func(causal.Set)) error {
		dots, err := p.PastUnder(path)
		emit(dots)
		return l.doubtHistory(err)
	})
	if err == nil {
		purged, err = forget(l.r, ctx, past[0])
	}
	return purged, pathError("purge history of", path, err)
}
