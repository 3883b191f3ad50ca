package files

import (
	"context"
	"strings"

	"lockbox/internal/rules/sqlite"
)

// OpenToPlace opens what SetAsideIfAstray may have to read for the write-ahead log at a path: the log,
// the database beside it, and the one that it is tied to. It leaves out what it cannot open.
func (f *Folder) OpenToPlace(ctx context.Context, at string) (all []*File) {
	name, isLog := strings.CutSuffix(at, sqlite.WAL)
	if !isLog {
		return nil
	}
	log, err := f.Open(ctx, at)
	if err != nil {
		return nil
	}
	all = append(all, log)
	if db, err := f.Open(ctx, name); err == nil {
		all = append(all, db)
	}
	if tied, ok := f.tieOf(ctx, at, &log.Entry); ok {
		if base, err := f.OpenBytes(ctx, name, tied); err == nil {
			all = append(all, base)
		}
	}
	return all
}

// openCheckpoint opens the database with a name if it has a log's first commits, and otherwise returns nil.
// It then comes after the version that the log is tied to, and can stand in for that in a copy.
func (f *Folder) openCheckpoint(ctx context.Context, name string, log *File) *File {
	db, err := f.Open(ctx, name)
	if err != nil {
		return nil
	} else if db.Local && log.Local && sqlite.FoldedInPart(log, log.Size(), db, db.Size()) {
		return db
	}
	defer db.Close()
	return nil
}
