package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"lockbox/internal/replica"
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

// tieLog ties a write-ahead log whose writer has not, as one from a pipe, to the database that is beside it here.
// Other devices could only go by the time, and might pick a version that this one has yet to hear of.
func (f *Folder) tieLog(ctx context.Context, at string, from *replica.Lease, w *folder.Write) {
	name, isLog := strings.CutSuffix(at, sqlite.WAL)
	if !isLog || bytes.HasPrefix(w.Xattrs[TieAttr], w.Content.Sum[:]) {
		return
	}
	old, _ := f.Stat(ctx, at)
	db, _ := f.Stat(ctx, name) // With none, there is nothing to tie it to.
	if db.Kind != folder.File || db.Ignored || old.Content.Sum == w.Content.Sum {
		return
	}
	log := content.NewReader(from, w.Content)
	defer log.Close()
	if !sqlite.Starts(log, sqlite.WALMagic) {
		return
	}
	kept := w.Xattrs
	if kept == nil {
		kept = old.Xattrs()
	}
	w.Xattrs = map[string][]byte{}
	maps.Copy(w.Xattrs, kept)
	w.Xattrs[TieAttr] = Tie(w.Content, db.Content)
}

// RescuedName returns the name under which a database is kept with a log that was last written at mtime.
func RescuedName(db string, mtime int64, ignored bool) string {
	return path.Join(path.Dir(db), MarkedName(path.Base(db), "rescued", time.Unix(0, mtime), ignored))
}

// LogSuffix returns the end of e's name if that is a write-ahead log's or a journal's, and otherwise
// nothing. A conflict copy goes by the name that it has lost.
func LogSuffix(e *Entry) string {
	for _, suffix := range sqlite.Changes {
		if e.Kind == folder.File && strings.HasSuffix(cmp.Or(e.ConflictOf, e.Name), suffix) {
			return suffix
		}
	}
	return ""
}

// tiedTo returns the sum of the database that a log is for, if the log says.
func tiedTo(log *Entry) (db [16]byte, ok bool) {
	tied, ok := bytes.CutPrefix(log.Xattrs()[TieAttr], log.Content.Sum[:])
	if !ok && log.Version != nil { // The sides of a conflict all show the attributes of one.
		tied, ok = bytes.CutPrefix(log.Version.Xattrs()[TieAttr], log.Content.Sum[:])
	}
	if !ok || len(tied) != len(db) {
		return db, false
	}
	return [16]byte(tied), true
}

// isAstray reports whether SQLite would not find a log beside its own database, and returns the sum of that.
func (f *Folder) isAstray(ctx context.Context, at, name string, file *File, db *Entry) (tied [16]byte, astray bool) {
	log := &file.Entry
	if LogSuffix(log) == sqlite.Journal {
		return f.tornCopy(ctx, at, name, file)
	}
	tied, ok := f.tieOf(ctx, at, log)
	if log.ConflictOf != "" {
		return tied, ok && log.Size() > sqlite.WALHeader && !f.inUseElsewhere(ctx, name, log) && !f.isFolded(ctx, name, file, tied)
	} else if db.Kind != folder.File || ok && tied == db.Content.Sum { // With no database, it can harm none.
		return tied, false
	}
	// A log's own device may have folded some of it in, unless it has gone and has come back alone.
	// Nor are bytes from before the log, which another device has put back, the result of that.
	logged, revived := f.firstSave(ctx, at, log)
	wrote, _ := f.firstSave(ctx, name, db)
	parted := revived && log.Time > db.Time || db.Author != wrote.Author && wrote.Time < logged.Time
	own := wrote.Author == logged.Author && (!ok || !parted)
	if !ok && (!own || log.MTime < db.MTime && logged.Time < wrote.Time) { // A pair that is put back has its log first, but keeps its times.
		tied, ok = f.databaseWhenSaved(ctx, name, log)
	}
	return tied, ok && tied != db.Content.Sum && (!own || f.madeApart(ctx, name, file, tied, logged, wrote))
}

// inUseElsewhere reports whether another device's program may still be writing a log, which it will
// fold in by itself. A mount saves the log's index only once the program has ended.
func (f *Folder) inUseElsewhere(ctx context.Context, name string, log *Entry) bool {
	if r := f.shared.r; log.Author == r.Self() || r.Now().Sub(time.Unix(0, log.Time)).Abs() > time.Minute {
		return false
	}
	indexes, _ := f.History().Of(ctx, name+sqlite.Index) // With none, only time will tell.
	return !slices.ContainsFunc(indexes, func(r folder.Revision) bool {
		return r.Kind == folder.File && r.Author == log.Author && r.Time >= log.MTime
	})
}

// isFolded reports whether a log's own device has gone on to fold it into the database. A program that
// closes does so, and may yet leave the log behind as a conflict copy. What is not here passes for folded.
func (f *Folder) isFolded(ctx context.Context, name string, log *File, tied [16]byte) bool {
	saves, _ := f.History().Of(ctx, name) // With none, nothing says so.
	var next *Entry
	for i := range saves {
		e := &saves[i].Entry
		if e.Kind == folder.File && e.Author == log.Author && e.Time > log.Time && e.Content.Sum != tied && (next == nil || e.Time < next.Time) {
			next = e
		}
	}
	if next == nil {
		return false
	}
	logs, _ := f.History().Of(ctx, name+sqlite.WAL) // The log then stays where it is.
	if next.Dot.Chain == log.Dot.Chain && !slices.ContainsFunc(logs, func(r folder.Revision) bool {
		db, ok := tiedTo(&r.Entry)
		return ok && db == tied && r.Author != log.Author && r.Size() > sqlite.WALHeader
	}) {
		return true // There was no other to fold in. On another chain, its author may have been restored from a backup.
	}
	db, err := f.OpenEntry(ctx, next)
	if err != nil {
		return false
	}
	defer db.Close()
	return !db.Local || !log.Local || sqlite.Folded(log, log.Size(), db)
}

// tornCopy returns the sum of the conflict copy of a database that a journal would roll back, if there is one.
func (f *Folder) tornCopy(ctx context.Context, at, name string, journal *File) (sum [16]byte, ok bool) {
	copies, _ := f.shared.copiesOf(name) // With none, the journal stays where it is.
	if copies == nil || journal.Ignored || !journal.Local || !sqlite.Starts(journal, sqlite.JournalMagic) {
		return sum, false
	}
	left, _ := f.firstSave(ctx, at, &journal.Entry)
	history, _ := f.History().Of(ctx, name)
	var last *Entry // that device's last save of the database
	for i := range history {
		if e := &history[i].Entry; e.Kind == folder.File && e.Author == left.Author && (last == nil || e.Time > last.Time) {
			last, sum = e, e.Content.Sum
		}
	}
	for i := range copies {
		if last != nil && savedWith(left, &copies[i], last) {
			return copies[i].Content.Sum, true
		}
	}
	return sum, last != nil && last.ConflictOf != ""
}

// SetAsideIfAstray looks at a write-ahead log or a journal. If another device has replaced its database, or
// either is a conflict copy, the two that belong together are saved under a new name, and it returns the database's.
// Unless it may wait, it fails with EAGAIN for content that is not here.
func (f *Folder) SetAsideIfAstray(ctx context.Context, at string, wait bool) (aside string, res Result, err error) {
	log, err := f.Open(ctx, at)
	if err != nil {
		return "", res, nil //nolint:nilerr // The caller meets it too.
	}
	defer log.Close()
	aside, base, err := f.placeFor(ctx, at, log, wait)
	if aside == "" {
		return "", res, err
	} else if base != nil {
		defer base.Close()
		if err := f.copyTo(ctx, aside, base, wait, &res); err != nil {
			return "", res, err
		}
	}
	if err = f.copyTo(ctx, aside+LogSuffix(&log.Entry), log, wait, &res); err != nil {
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

// AsideFor returns what SetAsideIfAstray would, and the log's own database if history has it. It changes nothing.
func (f *Folder) AsideFor(ctx context.Context, at string) (aside string, db *Entry) {
	log, err := f.Open(ctx, at)
	if err != nil {
		return "", nil
	}
	defer log.Close()
	aside, base, _ := f.placeFor(ctx, at, log, true) // There is then no name.
	if base == nil {
		return aside, nil
	}
	defer base.Close()
	return aside, new(base.Entry)
}

// placeFor returns the name for a log's database if the log is astray, and opens that unless it is forgotten.
func (f *Folder) placeFor(ctx context.Context, at string, log *File, wait bool) (aside string, base *File, err error) {
	suffix := LogSuffix(&log.Entry)
	if suffix == "" || (log.Local || wait) && sqlite.IsOther(log) {
		return "", nil, nil
	}
	name := strings.TrimSuffix(path.Join(path.Dir(at), path.Base(cmp.Or(log.ConflictOf, at))), suffix)
	db, _ := f.Stat(ctx, name)
	tied, astray := f.isAstray(ctx, at, name, log, &db)
	if !astray {
		return "", nil, nil
	} else if !log.Local && !wait {
		return "", nil, syscall.EAGAIN
	}
	base, err = f.OpenBytes(ctx, name, tied)
	if errors.Is(err, syscall.ENOENT) && log.ConflictOf == "" { // It may have been renamed.
		base, err = f.openAnywhere(ctx, tied)
	}
	if errors.Is(err, syscall.ENOENT) && log.ConflictOf == "" {
		if base = f.openCheckpoint(ctx, name, log); base != nil {
			tied, err = base.Content.Sum, nil
		}
	}
	switch {
	case err == nil:
	case !errors.Is(err, syscall.ENOENT):
		return "", nil, err
	case log.ConflictOf != "":
		return "", nil, nil // It does no harm where it is.
	case db.Time < log.Time && !f.wasWrittenWithout(&log.Entry, &db):
		return "", nil, syscall.EAGAIN // Its database may have yet to arrive.
	}
	return f.freeRescuedName(ctx, name, &log.Entry, tied), base, nil
}

// freeRescuedName passes over the names of other pairs, whose logs were written in the same second.
func (f *Folder) freeRescuedName(ctx context.Context, name string, log *Entry, db [16]byte) string {
	taken := func(at string, own [16]byte) bool {
		e, err := f.Stat(ctx, at)
		return err == nil && e.Content.Sum != own
	}
	for mtime := log.MTime; ; mtime += int64(time.Second) {
		if as := RescuedName(name, mtime, log.Ignored); !taken(as, db) && !taken(as+LogSuffix(log), log.Content.Sum) {
			return as
		}
	}
}

// openAnywhere opens any synced version, present or past, whose content has a sum. It reads the whole index.
func (f *Folder) openAnywhere(ctx context.Context, sum [16]byte) (*File, error) {
	found, err := readInSteps(&f.shared, func(p *folder.Plan, emit func(Entry)) error {
		for v := range p.EditsWith(sum) {
			emit(folder.NewEntry(v, v.Meta, v.Name))
			break
		}
		return nil
	})
	if found == nil {
		return nil, cmp.Or(err, error(syscall.ENOENT))
	}
	return f.OpenEntry(ctx, &found[0])
}

// logsOf returns what is known of the files with the names of the logs of the file at a path.
// A log that is for another database is set aside first.
func (f *Folder) logsOf(ctx context.Context, db string) (logs []folder.Log, res Result, err error) {
	e, _ := f.Stat(ctx, db)                            // With none, it may have been a database.
	plain := e.IsDir() || e.Size()%sqlite.MinPage != 0 // What cannot be read beside it is then in nobody's way.
	if _, res, err = f.SetAsideIfAstray(ctx, db+sqlite.WAL, true); err != nil && !plain {
		return nil, res, fmt.Errorf("its log is for another version, and cannot be set aside with that: %w", err)
	}
	for i, magic := range [...]string{sqlite.WALMagic, sqlite.JournalMagic} {
		suffix := sqlite.Changes[i]
		log, err := f.Open(ctx, db+suffix)
		if err != nil {
			if f.wasOther(ctx, db+suffix) {
				logs = append(logs, folder.Log{Suffix: suffix, Other: true})
			}
			continue
		}
		start := make([]byte, len(magic))
		if log.Size() > int64(len(magic)) && !log.Ignored {
			_, err = log.ReadAt(start, 0)
		}
		if err = errors.Join(err, log.Close()); err != nil && !plain {
			return nil, res, fmt.Errorf("reading its log: %w", err)
		} else if string(start) == magic {
			logs = append(logs, folder.Log{Suffix: suffix})
		}
	}
	return logs, res, nil
}

// wasOther reports whether the last file that had a log's name is here, and is not SQLite's.
func (f *Folder) wasOther(ctx context.Context, at string) bool {
	history, _ := f.History().Of(ctx, at) // With none, nothing can come back.
	i := slices.IndexFunc(history, func(r folder.Revision) bool { return r.Kind == folder.File })
	if i < 0 {
		return false
	}
	last, err := f.OpenEntry(ctx, &history[i].Entry)
	if err != nil {
		return false
	}
	defer last.Close()
	return last.Local && sqlite.IsOther(last)
}

// databaseWhenSaved stands in for the tie of a log that has none, as one from 0.2.0. It returns
// the sum of the database's last version before the log.
func (f *Folder) databaseWhenSaved(ctx context.Context, name string, log *Entry) (sum [16]byte, ok bool) {
	history, _ := f.History().Of(ctx, name) // With none, nothing says that it is astray.
	i := slices.IndexFunc(history, func(r folder.Revision) bool { return r.Kind == folder.File && r.Time <= log.Time })
	if i < 0 || log.Content.Size == 0 {
		return sum, false
	}
	return history[i].Content.Sum, true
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
	return f.isSpentIf(ctx, at, e, func() (hot bool) {
		journal, err := f.OpenEntry(ctx, e)
		if err != nil {
			return false
		}
		defer journal.Close()
		return sqlite.Starts(journal, sqlite.JournalMagic)
	})
}

// MayBeSpentJournal is as much of IsSpentJournal as can be told without e's bytes.
func (f *Folder) MayBeSpentJournal(ctx context.Context, at string, e *Entry) bool {
	return f.isSpentIf(ctx, at, e, func() bool { return true })
}

func (f *Folder) isSpentIf(ctx context.Context, at string, e *Entry, isHot func() bool) bool {
	name, isJournal := strings.CutSuffix(at, sqlite.Journal)
	if !isJournal || e.Kind != folder.File {
		return false
	}
	db, _ := f.Stat(ctx, name) // With none, it can harm none.
	if db.Kind != folder.File || db.Author == e.Author && db.Time < e.Time || !isHot() {
		return false
	}
	left, _ := f.firstSave(ctx, at, e)
	wrote, _ := f.firstSave(ctx, name, &db)
	return left.Author != wrote.Author
}

// firstSave returns the version that gave a file its bytes. Others may since have changed its attributes, or restored it.
// revived says that it has had those bytes before a deletion, or before other bytes.
func (f *Folder) firstSave(ctx context.Context, at string, e *Entry) (first *Entry, revived bool) {
	history, _ := f.History().Of(ctx, at) // The last one is the best guess without it.
	first, deleted, replaced := e, false, false
	edit := slices.IndexFunc(history, func(r folder.Revision) bool {
		return r.Kind == folder.File && r.Content.Sum == e.Content.Sum && r.Version.Role == folder.Edit
	})
	history = history[max(edit, 0):] // Other bytes that are listed since then were its rivals, and never replaced it.
	for i := range history {
		switch past := &history[i]; {
		case past.Kind == folder.File && past.Content.Sum == e.Content.Sum:
			if revived = deleted || replaced; !replaced {
				first = &past.Entry
			}
		case past.Kind == folder.Deleted:
			deleted = true
		case !past.Current: // A conflict copy comes in between.
			replaced = true
		}
	}
	return first, revived
}
