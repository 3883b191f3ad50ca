package files

import (
	"context"
	"errors"
	"io/fs"
	"syscall"

	"lockbox/internal/base/lane"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/sqlite"
)

// Restore saves a version in path's history as a new one. With no id it takes
// the newest that differs from what is there, and for a directory it brings
// back everything deleted under it. The Result's Undone has the files of those whose
// content cannot be had.
func (h History) Restore(ctx context.Context, path, id string) (Result, error) {
	l := &h.f.shared
	return h.f.writing(ctx, "restore", path, func() (Result, error) {
		logs, aside, err := h.f.logsOf(ctx, path)
		if err != nil {
			return Result{}, err
		}
		logs = append(logs, h.f.droppedLog(ctx, path, id)...)
		restore := func() (Result, error) {
			res, err := l.restore(path, id, logs)
			res.Receipts = append(aside.Receipts, res.Receipts...)
			return res, err
		}
		if id != "" {
			return restore()
		}
		dropped, err := l.droppedNames(path)
		if err != nil {
			return Result{}, err
		}
		if clean, _ := folder.CleanPath(path); len(dropped) > 0 && dropped[0].Path == clean {
			return l.apply(lane.Urgent, path, func(p *folder.Plan) error { return p.GiveBack(dropped[0]) })
		}
		res, err := restore()
		if err != nil && !errors.Is(err, folder.ErrNoEarlier) {
			return res, err
		}
		given, failed := l.giveBack(ctx, dropped, &res)
		if given || failed != nil {
			err = failed
		}
		return res, err
	})
}

func (l *layer) restore(path, id string, logs []folder.Log) (Result, error) {
	res, missed, err := applyInSteps(l, lane.Urgent, path, func(p *folder.Plan, report func(folder.Undone)) error {
		p.Bound(l.r.Reach, report)
		return p.Restore(path, id, logs...)
	})
	res.Undone = folder.SortUndone(missed)
	return res, err
}

// droppedLog returns the deleted write-ahead log of the database that is to be restored, if that was overwritten
// without the log's commits. One that SQLite has folded in stays deleted, or it would undo the restore.
// So does one that cannot be judged from what is on this disk.
func (f *Folder) droppedLog(ctx context.Context, path, id string) []folder.Log {
	was, _ := readInSteps(&f.shared, func(p *folder.Plan, emit func(*folder.Overwrite)) error { // The restore meets a failure too.
		emit(p.Overwritten(path, id, func(log, db *Entry) bool {
			tied, ok := tiedTo(log)
			return ok && tied == db.Content.Sum
		}))
		return nil
	})
	if len(was) == 0 || was[0] == nil {
		return nil
	}
	var all []*File
	for _, e := range [...]*Entry{&was[0].Log, &was[0].DB, &was[0].Next} {
		file, err := f.OpenEntry(ctx, e)
		if err != nil {
			return nil
		}
		defer file.Close()
		if all = append(all, file); !file.Local {
			return nil
		}
	}
	log, db, next := all[0], all[1], all[2]
	if sqlite.SizeAfter(log, log.Size()) == 0 || next.Size() > 0 && sqlite.Checkpointed(log, log.Size(), db, next, next.Size()) {
		return nil
	}
	return []folder.Log{{Suffix: sqlite.WAL, Dropped: log.Dot}}
}

// droppedNames fails on a device that lacks some history, as any choice from it must.
func (l *layer) droppedNames(path string) ([]folder.DroppedName, error) {
	found, err := readInSteps(l, func(p *folder.Plan, emit func([]folder.DroppedName)) error {
		if err := l.r.DoubtHistory(); err != nil {
			return err
		}
		names, err := p.DroppedNames(path)
		emit(names)
		return err
	})
	if err != nil {
		return nil, err
	}
	return found[0], nil
}

// giveBack passes over the names that are taken, and adds the rest to res.
func (l *layer) giveBack(ctx context.Context, dropped []folder.DroppedName, res *Result) (given bool, err error) {
	free := *l
	free.condition = nil // It was about the directory as it was.
	for _, name := range dropped {
		more, err := free.fetchingFirst(ctx, func() (Result, error) {
			return free.apply(lane.Bulk, name.Path, func(p *folder.Plan) error { return p.GiveBack(name) })
		})
		switch {
		case err == nil:
			res.add(&more)
			given = true
		case errors.Is(err, fs.ErrExist), errors.Is(err, syscall.ENOTDIR):
		case errors.Is(err, folder.ErrNoEarlier):
			res.Undone = append(res.Undone, folder.Undone{Path: name.Path, Action: folder.Beyond})
		default:
			return given, pathError("link", name.Path, err)
		}
	}
	return given, nil
}
