package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/sqlite"
)

// The upgrade cannot fold a log on a full disk, or on a cache that lacks it, and an export folds none.
// Until it is folded, its database is given with its commits or not at all.

// ExpectOldLogs says whether any loose log may be from format 3 or before. Otherwise only one with a tie is.
func (f *Folder) ExpectOldLogs(may bool) { f.oldLogs.Store(may) }

// An Unfolded reads a database with the commits in its old log.
type Unfolded struct {
	*io.SectionReader
	db  *File
	log *storedLog
}

// ID names the pair as a version's id names one file.
func (u *Unfolded) ID() string { return u.db.ID.String() + "+" + u.log.ID.String() }

// IsUnfoldedID tells such a name from a version's id.
func IsUnfoldedID(id string) bool { return strings.Contains(id, "+") }

// Close releases both.
func (u *Unfolded) Close() error { return errors.Join(u.db.Close(), u.log.Close()) }

// OpenUnfolded returns nil if the file at a path, which has a size, is whole as it is.
func (f *Folder) OpenUnfolded(ctx context.Context, at string, size int64) (*Unfolded, error) {
	if !sqlite.MayBeDatabase(size) {
		return nil, nil
	}
	for _, suffix := range sqlite.Logs {
		if u, err := f.ForPrograms().openUnfolded(ctx, at, at+suffix); err != nil {
			return nil, fmt.Errorf("%s is not whole without its %s file from before the upgrade: %w", at, suffix, err)
		} else if u != nil {
			return u, nil
		}
	}
	return nil, nil
}

func (f *Folder) openUnfolded(ctx context.Context, at, logAt string) (u *Unfolded, _ error) {
	if e, _ := f.Stat(ctx, logAt); e.Kind != folder.File { // Usually there is none.
		return nil, nil
	} else if _, tied := tiedTo(e.Version); !tied && !f.oldLogs.Load() {
		return nil, nil
	} else if loose, err := f.IsLooseLog(ctx, logAt); !loose {
		return nil, err
	}
	log, err := f.openLog(ctx, logAt)
	if err != nil {
		return nil, err
	}
	defer func() {
		if u == nil {
			_ = log.Close() // It only releases.
		}
	}()
	if log.patch.Empty() {
		return nil, nil
	}
	to, err := f.match(ctx, log, true)
	if err != nil || to.Path != log.database {
		return nil, err
	}
	db, err := f.OpenEntry(ctx, to.Database)
	if err != nil {
		return nil, err
	}
	whole := log.patch.Over(db)
	return &Unfolded{io.NewSectionReader(whole, 0, whole.Size()), db, log}, nil
}

// ReopenUnfolded opens the pair with an ID. That no longer exists once it is folded.
func (f *Folder) ReopenUnfolded(ctx context.Context, at, id string) (*Unfolded, error) {
	e, err := f.Stat(ctx, at)
	if err != nil {
		return nil, err
	}
	u, err := f.OpenUnfolded(ctx, at, e.Size())
	if err != nil || u != nil && u.ID() == id {
		return u, err
	} else if u != nil {
		_ = u.Close() // It only releases.
	}
	return nil, pathError("open", at, syscall.ENOENT)
}

// OpenEither opens the present file, or the version or the pair with an id. It returns one of the two.
func (f *Folder) OpenEither(ctx context.Context, at, id string) (file *File, u *Unfolded, err error) {
	if IsUnfoldedID(id) {
		u, err = f.ReopenUnfolded(ctx, at, id)
	} else if id != "" {
		file, err = f.History().OpenWhole(ctx, at, id)
	} else if file, err = f.Open(ctx, at); err == nil && sqlite.MayBeDatabase(file.Size()) {
		_ = file.Close() // Its log may be folded meanwhile.
		if u, err = f.OpenUnfolded(ctx, at, file.Size()); u != nil || err != nil {
			return nil, u, err
		}
		file, err = f.Open(ctx, at)
	}
	return file, u, err
}

// MakeWhole folds such a log now, for a program that is about to open the database.
func (f *Folder) MakeWhole(ctx context.Context, at string, size int64) error {
	var failed error
	for range 2 { // The upgrade may be folding it too.
		u, err := f.OpenUnfolded(ctx, at, size)
		if u != nil {
			_ = u.Close() // It only releases.
			err = f.folding().foldStored(ctx, u.log.at, true, new(Result))
		}
		if failed = err; err == nil {
			break
		}
	}
	return failed
}
