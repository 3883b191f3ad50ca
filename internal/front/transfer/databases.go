package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"lockbox/internal/rules/sqlite"
	"lockbox/internal/shell/files"
)

// SQLite replays a log into whatever file has its database's name. So a database and its logs
// travel together, and none is left beside another database than its own.

// IsDatabase reports whether a local file is a SQLite database.
func IsDatabase(local string) bool {
	f, err := os.OpenFile(local, os.O_RDONLY|neverBlock, 0)
	if err != nil {
		return false
	}
	defer f.Close()
	return sqlite.Starts(f, sqlite.Magic)
}

// withLogs returns the databases of a local directory that have logs, and those logs, each with its database's name.
func withLogs(dir string, children []fs.DirEntry) map[string]string {
	dbOf := map[string]string{}
	for _, child := range children {
		db, isLog := sqlite.DatabaseOf(child.Name())
		if _, nested := sqlite.DatabaseOf(db); !isLog || nested || !child.Type().IsRegular() || child.Name() == db+sqlite.Index {
			continue
		} else if local := filepath.Join(dir, db); isRegular(local) && IsDatabase(local) {
			dbOf[child.Name()], dbOf[db] = db, db
		}
	}
	return dbOf
}

func isRegular(local string) bool {
	info, err := os.Lstat(local)
	return err == nil && info.Mode().IsRegular()
}

// ScanDatabase returns a local file, as name, and then those of its logs that exist. They are
// as they were at one moment, or else each has an Err.
func ScanDatabase(local, name string) (items []*Item) {
	for range readTries {
		db := scanLeaf(local, name, 0)
		items = []*Item{db}
		for _, suffix := range sqlite.Changes {
			if isRegular(local + suffix) {
				items = append(items, scanLeaf(local+suffix, name+suffix, 0))
			}
		}
		if db.Err == nil {
			db.Err = db.stillIs(local, func() (fs.FileInfo, error) { return os.Stat(local) })
		}
		var err error
		for _, it := range items {
			err = cmp.Or(err, it.Err)
		}
		for _, it := range items {
			it.Tied, it.Err = true, err
		}
		if err == nil {
			break
		}
	}
	return items
}

// makeWay is called just before a whole file, temp, gets a leaf's name. If that is a database, the
// logs that were there go with the file that it replaces.
func makeWay(dir *os.Root, l leaf, temp string) error {
	l.dir.mu.Lock()
	defer l.dir.mu.Unlock()
	if _, isLog := sqlite.DatabaseOf(l.name); isLog {
		l.dir.logs = append(l.dir.logs, l.name)
	}
	for _, suffix := range sqlite.Logs {
		log := l.name + suffix
		if !l.dir.before[log] || slices.Contains(l.dir.logs, log) || !l.item.Mode.IsRegular() {
			continue
		}
		f, err := dir.Open(temp)
		if err != nil {
			return err
		}
		isDatabase := sqlite.Starts(f, sqlite.Magic)
		if err = f.Close(); err == nil && isDatabase {
			err = dir.Remove(log)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// inPlaceOf returns what a tree gives for a file of the folder. That is the file, unless it is a log that
// would corrupt the database beside it.
func (s Source) inPlaceOf(ctx context.Context, e files.Entry) ([]files.Entry, error) {
	suffix := files.LogSuffix(&e)
	if suffix == "" {
		return []files.Entry{e}, nil
	}
	aside, _, err := s.Folder.SetAsideIfAstray(ctx, e.Path, true)
	if aside == "" && s.Folder.IsSpentJournal(ctx, e.Path, &e) {
		return nil, nil
	} else if err != nil && e.ConflictOf == "" {
		return nil, fmt.Errorf("it is the log of another version of its database, which is in history, and cannot be set aside with that: %w", err)
	} else if aside == "" {
		return []files.Entry{e}, nil
	}
	log, err := s.Folder.Stat(ctx, aside+suffix)
	if db, missing := s.Folder.Stat(ctx, aside); missing == nil {
		return []files.Entry{db, log}, err
	}
	return []files.Entry{log}, err
}
