package files

import (
	"bytes"
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"lockbox/internal/rules/circle"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/sqlite"
)

// A write-ahead log has commits, so it is synced like any file. But one device may change only
// the log while another changes only the database, and then no name is in conflict. Replaying
// the one into the other would corrupt it. So each version of a log says which database it is for.

// TieAttr says which database a write-ahead log is for. It holds the sum of the log's content, and then that
// of its database's. The first shows whether the log has since been written by something that knows of no ties.
const TieAttr = "user.lockbox.database"

// Tie returns the value of TieAttr.
func Tie(log, db content.Ref) []byte { return slices.Concat(log.Sum[:], db.Sum[:]) }

// RescuedName returns the name under which a database is kept with a log that was last written at mtime.
func RescuedName(db string, mtime int64, ignored bool) string {
	return path.Join(path.Dir(db), MarkedName(path.Base(db), "rescued", time.Unix(0, mtime), ignored))
}

// SetAsideIfAstray looks at a write-ahead log. If another device has replaced its database, the two that belong
// together are saved under a new name, and it returns the database's. Unless it may wait, it fails with
// EAGAIN for content that is not here.
func (f *Folder) SetAsideIfAstray(ctx context.Context, at string, wait bool) (aside string, res Result, err error) {
	name := strings.TrimSuffix(at, sqlite.WAL)
	log, err := f.Open(ctx, at)
	if err != nil {
		return "", res, nil //nolint:nilerr // The caller meets it too.
	}
	defer log.Close()
	db, _ := f.Stat(ctx, name)
	tied, ok := bytes.CutPrefix(log.Xattrs()[TieAttr], log.Content.Sum[:])
	// With no database, it can harm none. A log's own device may have folded some of it in.
	if db.Kind != folder.File || ok && bytes.Equal(tied, db.Content.Sum[:]) || f.writer(ctx, at, &log.Entry) == f.writer(ctx, name, &db) {
		return "", res, nil
	} else if !ok {
		tied, ok = f.databaseWhenSaved(ctx, name, log)
	}
	if !ok || len(tied) != len(db.Content.Sum) || bytes.Equal(tied, db.Content.Sum[:]) {
		return "", res, nil
	}
	aside = RescuedName(name, log.MTime, log.Ignored)
	switch base, err := f.OpenBytes(ctx, name, [16]byte(tied)); {
	case err == nil:
		defer base.Close()
		if err := f.copyTo(ctx, aside, base, wait, &res); err != nil {
			return "", res, err
		}
	case !errors.Is(err, syscall.ENOENT):
		return "", res, err
	case db.Time < log.Time:
		return "", res, syscall.EAGAIN // Its database may have yet to arrive.
	}
	if err = f.copyTo(ctx, aside+sqlite.WAL, log, wait, &res); err != nil {
		return "", res, err
	}
	gone, err := f.If(at, func(still *Entry) error {
		if still == nil || still.Content != log.Content {
			return syscall.EAGAIN
		}
		return nil
	}).Remove(ctx, at, false)
	if res.add(&gone); err != nil {
		return "", res, err
	}
	return aside, res, nil
}

// databaseWhenSaved stands in for the tie of a log that has none, as one from 0.2.0. It returns
// the sum of the database's last version before the log.
func (f *Folder) databaseWhenSaved(ctx context.Context, name string, log *File) (sum []byte, ok bool) {
	history, _ := f.History().Of(ctx, name) // With none, nothing says that it is astray.
	i := slices.IndexFunc(history, func(r folder.Revision) bool { return r.Kind == folder.File && r.Time <= log.Time })
	if i < 0 || log.Content.Size == 0 {
		return nil, false
	}
	return history[i].Content.Sum[:], true
}

func (f *Folder) copyTo(ctx context.Context, name string, from *File, wait bool, all *Result) (err error) {
	var res Result
	opts := PutOptions{Attrs: folder.Attrs{Mode: &from.Mode, MTime: &from.MTime}, Base: &folder.Entry{}, UnlessSame: true}
	switch {
	case from.Local:
		opts.From = from.Lease()
		res, err = f.Commit(ctx, name, from.Content, content.Key{}, opts)
	case wait:
		res, err = f.Put(ctx, name, from.Body(), opts)
	default:
		return syscall.EAGAIN
	}
	all.add(&res)
	return err
}

// IsSpentJournal reports whether e, which is at a path, would roll back a transaction in a database that another
// device has written since. Whoever leaves a journal that is needed has written the database too.
func (f *Folder) IsSpentJournal(ctx context.Context, at string, e *Entry) bool {
	name, isJournal := strings.CutSuffix(at, sqlite.Journal)
	if !isJournal || e.Kind != folder.File {
		return false
	}
	db, _ := f.Stat(ctx, name) // With none, it can harm none.
	if db.Kind != folder.File || db.Author == e.Author && db.Time < e.Time {
		return false
	}
	journal, err := f.OpenEntry(ctx, e)
	if err != nil {
		return false
	}
	defer journal.Close()
	return sqlite.Starts(journal, sqlite.JournalMagic) && f.writer(ctx, at, e) != f.writer(ctx, name, &db)
}

// writer returns the device that gave a file its bytes. Others may since have changed its attributes, or restored it.
func (f *Folder) writer(ctx context.Context, at string, e *Entry) circle.DeviceID {
	history, _ := f.History().Of(ctx, at) // The last author is the best guess without it.
	first := e.Author
	for i := range history {
		if past := &history[i]; past.Kind == folder.File && past.Content.Sum == e.Content.Sum {
			first = past.Author
		} else if past.Kind != folder.Deleted {
			break
		}
	}
	return first
}
