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

// isLog reports whether a local file is a database's log, by its first bytes.
func isLog(lstat func(string) (fs.FileInfo, error), open func(string) (*os.File, error), name string) bool {
	if info, err := lstat(name); err != nil || !info.Mode().IsRegular() {
		return false
	}
	f, err := open(name)
	if err != nil {
		return true // Its database may need it.
	}
	defer f.Close()
	return !sqlite.IsOther(f)
}

// withLogs returns the databases of a local directory that have logs, and those logs, each with its database's name.
func withLogs(dir string, children []fs.DirEntry) map[string]string {
	dbOf := map[string]string{}
	for _, child := range children {
		db, named := sqlite.DatabaseOf(child.Name())
		if _, nested := sqlite.DatabaseOf(db); !named || nested || child.Name() == db+sqlite.Index {
			continue
		} else if local := filepath.Join(dir, db); isRegular(local) && IsDatabase(local) && isLog(os.Lstat, os.Open, filepath.Join(dir, child.Name())) {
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
			if isLog(os.Lstat, os.Open, local+suffix) {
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
	if _, named := sqlite.DatabaseOf(l.name); named {
		l.dir.logs = append(l.dir.logs, l.name)
	}
	for _, suffix := range sqlite.Logs {
		log := l.name + suffix
		if !l.dir.before[log] || slices.Contains(l.dir.logs, log) || !l.item.Mode.IsRegular() || !isLog(dir.Lstat, dir.Open, log) {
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

// A given is a file of the folder or its history, and the path that a tree gives it.
type given struct {
	files.Entry
	as string
}

// inPlaceOf returns what a tree gives for a file of the folder. That is the file, unless it is a log that
// would corrupt the database beside it.
func (s Source) inPlaceOf(ctx context.Context, e files.Entry) ([]given, error) {
	suffix := files.LogSuffix(&e)
	if suffix == "" {
		return []given{{e, e.Path}}, nil
	}
	aside, _, err := s.Folder.SetAsideIfAstray(ctx, e.Path, true)
	switch {
	case aside == "" && s.Folder.IsSpentJournal(ctx, e.Path, &e):
		return nil, nil
	case err != nil && e.ConflictOf == "": // The folder cannot be changed, as on a removed device.
		aside, db := s.Folder.AsideFor(ctx, e.Path)
		if aside == "" {
			return nil, fmt.Errorf("it is the log of another version of its database, and cannot be set aside with that: %w", err)
		} else if db == nil {
			return []given{{e, aside + suffix}}, nil
		}
		return []given{{*db, aside}, {e, aside + suffix}}, nil
	case aside == "":
		return []given{{e, e.Path}}, nil
	}
	log, err := s.Folder.Stat(ctx, aside+suffix)
	if db, missing := s.Folder.Stat(ctx, aside); missing == nil {
		return []given{{db, aside}, {log, log.Path}}, err
	}
	return []given{{log, log.Path}}, err
}
