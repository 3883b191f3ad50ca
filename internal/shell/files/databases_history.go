package files

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/sqlite"
)

// History from before the upgrade has a database and its write-ahead log as two files.
// They are folded when a version is read or restored.

// OpenWhole is Open, but gives a past version of a database the commits that were only in its log.
func (h History) OpenWhole(ctx context.Context, path, id string) (*File, error) {
	db, err := h.Open(ctx, path, id)
	if err != nil || !sqlite.MayBeDatabase(db.Size()) {
		return db, err
	} else if now, _ := h.f.Stat(ctx, path); now.ID == db.ID { // With none, it is past.
		return db, nil
	}
	log, err := h.f.lastLog(ctx, path, &db.Entry, time.Time{})
	if log != nil {
		defer log.Close()
		if db.Content, _, err = h.f.storeFolded(ctx, db.lease, db, log); err == nil {
			_ = db.Reader.Close() // It has read nothing.
			db.Reader = content.NewReader(db.lease, db.Content)
		}
	}
	if err != nil {
		_ = db.Close() // It only releases.
		return nil, fmt.Errorf("read the commits in %s: %w", path+sqlite.WAL, err)
	}
	return db, nil
}

// foldLastLogs is for a file or a directory that has just been restored, perhaps as it was at a time.
func (f *Folder) foldLastLogs(ctx context.Context, top string, asOf time.Time, res *Result) error {
	paths := []string{top}
	if e, _ := f.Stat(ctx, top); e.IsDir() { // With none, there is nothing to fold.
		for _, step := range res.Undone {
			if step.Action == folder.Restored {
				paths = append(paths, step.Path)
			}
		}
	}
	for _, at := range paths {
		if err := f.foldLastLog(ctx, at, asOf, res); err != nil {
			return fmt.Errorf("it is restored, but without the commits in %s: %w", at+sqlite.WAL, err)
		}
	}
	return nil
}

func (f *Folder) foldLastLog(ctx context.Context, at string, asOf time.Time, res *Result) error {
	db, _ := f.Stat(ctx, at) // as above
	if db.Kind != folder.File || !sqlite.MayBeDatabase(db.Size()) {
		return nil
	} else if beside, _ := f.Stat(ctx, at+sqlite.WAL); beside.Kind == folder.File { // It has come back too, and is loose.
		return nil
	}
	log, err := f.lastLog(ctx, at, &db, asOf)
	if log == nil {
		return err
	}
	defer log.Close()
	kept, err := f.saveFolded(ctx, log, Match{Database: &db, Path: at, replaces: db}, false)
	res.Receipts = append(res.Receipts, kept.Receipts...)
	return err
}

// lastLog opens the last log with commits that was written for a version of a database, perhaps up to a time. It may
// return nil. With no time, it does so if the next version has taken that log in: to go back from there is to do without it.
func (f *Folder) lastLog(ctx context.Context, at string, db *Entry, asOf time.Time) (*storedLog, error) {
	logs := f.pastFiles(ctx, at+sqlite.WAL)
	if len(logs) == 0 {
		return nil, nil
	}
	versions := f.pastFiles(ctx, at)
	for _, r := range logs {
		base, next := around(versions, &r.Entry)
		if base != db.Content.Sum || r.Ignored && !db.Ignored || !asOf.IsZero() && r.Time > unixNano(asOf) {
			continue
		}
		file, err := f.OpenEntry(ctx, &r.Entry)
		if err != nil {
			return nil, err
		}
		log, due := &storedLog{File: file, database: at}, false
		if !asOf.IsZero() {
			next = nil
		}
		if log.patch, err = sqlite.Read(sqlite.WAL, log); err == nil && !log.patch.Empty() {
			due, err = f.isDue(ctx, log, db, next)
		}
		if due {
			return log, nil
		} else if _ = log.Close(); err != nil || !log.patch.Empty() { // It only releases.
			return nil, err
		}
	}
	return nil, nil
}

func (f *Folder) pastFiles(ctx context.Context, at string) []folder.Revision {
	history, _ := f.History().Of(ctx, at) // Usually a log has none.
	return slices.DeleteFunc(history, func(r folder.Revision) bool { return r.Kind != folder.File })
}

// around returns the sum of the database that a log was written for, and the next version that has other bytes, if any.
func around(history []folder.Revision, log *Entry) (base [16]byte, next *Entry) {
	base, tied := tiedTo(log.Version)
	if i := slices.IndexFunc(history, func(r folder.Revision) bool { return r.Time < log.Time }); !tied && i >= 0 {
		base = history[i].Content.Sum
	}
	for _, r := range history {
		if r.Time >= log.Time && r.Content.Sum != base { // What the upgrade has folded has its log's time.
			next = &r.Entry
		}
	}
	return base, next
}

// isDue reports whether a log fits db, and is not in the next version.
func (f *Folder) isDue(ctx context.Context, log *storedLog, db, next *Entry) (bool, error) {
	if next != nil {
		if spent, err := f.isCheckpoint(ctx, log, db, next); spent || err != nil {
			return false, err
		}
	}
	fit, err := f.firstFit(ctx, log, []*Entry{db})
	return fit != nil && err == nil, err
}

// HasHadLog reports whether history has a write-ahead log for a path.
func (f *Folder) HasHadLog(ctx context.Context, at string) bool {
	return len(f.ForPrograms().pastFiles(ctx, at+sqlite.WAL)) > 0
}

// AmountedTo reports whether a version of a database, with one of its logs in history, is known to give some content.
func (f *Folder) AmountedTo(ctx context.Context, at string, bare *Entry, whole content.Ref) bool {
	db, err := f.OpenEntry(ctx, bare)
	if err != nil {
		return false
	}
	defer db.Close()
	versions := f.pastFiles(ctx, at)
	return slices.ContainsFunc(f.pastFiles(ctx, at+sqlite.WAL), func(r folder.Revision) bool {
		if base, _ := around(versions, &r.Entry); base != bare.Content.Sum {
			return false
		}
		log, err := f.OpenEntry(ctx, &r.Entry)
		if err != nil {
			return false
		}
		defer log.Close()
		patch, err := sqlite.Read(sqlite.WAL, log)
		if err != nil || patch.Over(db).Size() != whole.Size {
			return false
		}
		folded, err := f.shared.codec.Measure(io.NewSectionReader(patch.Over(db), 0, whole.Size))
		return err == nil && folded.Sum == whole.Sum
	})
}
