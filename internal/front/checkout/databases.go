package checkout

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/sqlite"
	"lockbox/internal/shell/files"
)

// SQLite replays a log into whatever file has its database's name, and so corrupts any but the one
// that the log was written for. A put therefore leaves no log beside another database than its own.

// A logOf is a log that the folder may have, of a database that has been put.
type logOf struct {
	name, path, suffix string
	base               note
	had                bool         // as own in merge
	moved              bool         // The copy is new to the device, and base was put from some other place.
	replaced           *files.Entry // the database that was there, if it had other bytes or was to be replaced
}

// A rescue is a database from history that is to be saved beside its log, under another name.
type rescue struct {
	db   *files.Entry // nil if the path's history does not have it
	as   string
	seen note // of db
	// log is noted only once db is saved, or the next put would take it for untouched.
	log []sighting
}

// watchLogs is called with the lock, once a file has been saved. A lone one lacks all its logs: the
// command puts those that it has next.
func (p *Put) watchLogs(name, at string, own bool, replaced *files.Entry) {
	if replaced != nil && (replaced.Kind != folder.File || replaced.Size()%sqlite.MinPage != 0) {
		replaced = nil
	}
	for _, suffix := range sqlite.Logs {
		base, had, known, _ := p.Ledger.find(p.Ledger.keys(path.Join(p.Local, name)+suffix, at+suffix)) // Admit reports a failure.
		if had && name != "." || replaced != nil {
			p.logs = append(p.logs, logOf{name, at, suffix, base, had, known && !own && base.wasPushed(), replaced})
		}
	}
}

var errOthersLog = errors.New("the log has changed in the folder")

// clearLog takes away a log that the copy lacks. One that has changed in the folder has someone else's
// commits, so it stays with its own database.
func (p *Put) clearLog(ctx context.Context, log logOf) (result files.Result, err error) {
	at := log.path + log.suffix
	now, err := p.Folder.Stat(ctx, at)
	remove := false
	switch {
	case err != nil || now.Kind != folder.File || !p.reads(ctx, log.path, isDatabase) || p.reads(ctx, at, sqlite.IsOther):
	case p.Replace || (log.had || log.moved && now.Author == p.Self) && p.holds(ctx, &now, log.base):
		remove = true
	case log.replaced != nil && log.suffix == sqlite.WAL && now.Size() > 0:
		if db, _ := p.Folder.Stat(ctx, log.path); now.Ignored || string(now.Xattrs()[files.TieAttr]) == string(files.Tie(now.Content, db.Content)) {
			break
		}
		// It is copied, since a program that has it open would follow a rename, and its database would not.
		as := files.RescuedName(log.path, now.MTime, false)
		if result, err = p.saveRescued(ctx, rescue{db: log.replaced, as: as}); err == nil {
			var more files.Result
			more, err = p.saveRescued(ctx, rescue{db: &now, as: as + log.suffix})
			result.Receipts = append(result.Receipts, more.Receipts...)
		}
		if remove = err == nil; !remove {
			return result, err
		}
	}
	if remove {
		var gone files.Result
		gone, err = p.Folder.If(at, func(still *files.Entry) error {
			if still == nil || still.Content != now.Content {
				return errOthersLog
			}
			return nil
		}).Remove(ctx, at, false)
		result.Receipts = append(result.Receipts, gone.Receipts...)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errOthersLog) {
		return result, nil
	}
	return result, err
}

func isDatabase(file io.ReaderAt) bool { return sqlite.Starts(file, sqlite.Magic) }

// reads reports whether a file opens, and passes a test.
func (p *Put) reads(ctx context.Context, at string, test func(io.ReaderAt) bool) bool {
	file, err := p.Folder.Open(ctx, at)
	if err != nil {
		return false
	}
	defer file.Close()
	return test(file)
}

// placeLog ties a write-ahead log to the database that the copy has, and returns where it is to
// be saved. That is under another name if the folder's database is another. If the folder has
// none, the commits in the log are an edit of the database, which comes back with it.
func (m *merge) placeLog(ctx context.Context, name string, item *files.Item, log *files.File) string {
	at, own, now, known := m.databaseOf(ctx, name, item)
	if !known || !sqlite.Starts(log, sqlite.WALMagic) {
		return item.Path
	}
	db := now
	if m.astray = now == nil || !m.holds(ctx, now, own); m.astray {
		db = m.versionOf(ctx, at, own)
	}
	if db != nil {
		item.Xattrs[files.TieAttr] = files.Tie(log.Content, db.Content)
	}
	if !m.astray {
		return item.Path
	} else if now != nil {
		at = files.RescuedName(at, *item.MTime, false)
	}
	m.rescue = &rescue{db: db, as: at, seen: own}
	return at + sqlite.WAL
}

// weighJournal notes whether a journal would roll back another database than the copy's.
func (m *merge) weighJournal(ctx context.Context, name string, item *files.Item, journal *files.File) {
	if at, own, now, known := m.databaseOf(ctx, name, item); known && sqlite.Starts(journal, sqlite.JournalMagic) {
		m.journalOf, m.astray = at, now == nil || !m.holds(ctx, now, own)
	}
}

// databaseOf returns the path of a log's database, the note on the copy's, and the folder's if it has one.
// known is false if those cannot be compared.
func (m *merge) databaseOf(ctx context.Context, name string, log *files.Item) (at string, own note, now *files.Entry, known bool) {
	at, _ = sqlite.DatabaseOf(clean(log.Path))
	local, _ := sqlite.DatabaseOf(path.Join(m.Local, name))
	own, known = m.lastSeen(m.Ledger.keys(local, at))
	e, err := m.Folder.Stat(ctx, at)
	if errors.Is(err, fs.ErrNotExist) {
		return at, own, nil, known
	}
	return at, own, &e, known && err == nil && e.Kind == folder.File && !e.Ignored
}

// noteDatabase is told of each file as it is weighed. ours says that the folder will have the copy's bytes.
func (p *Put) noteDatabase(at string, size int64, ours bool) {
	if size == 0 || size%sqlite.MinPage != 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ours == nil {
		p.ours = map[string]bool{}
	}
	p.ours[at] = ours
}

// isSpent reports whether the item is a journal whose database the folder has not kept. That
// may have been weighed since the journal was, in the same batch.
func (m *merge) isSpent() bool {
	if m.journalOf == "" {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if ours, weighed := m.ours[m.journalOf]; weighed {
		return !ours
	}
	return m.astray
}

// lastSeen returns the note on a file as this put will leave it.
func (p *Put) lastSeen(k keys) (note, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, seen := range slices.Backward(p.done) {
		if seen.keys == k {
			return note{state: seen.state, era: p.Ledger.era}, true
		}
	}
	n, _, found, _ := p.Ledger.find(k) // Admit reports a failure.
	return n, found
}

// anywhere returns the database that a note describes, wherever it has been moved, or nil.
func (p *Put) anywhere(ctx context.Context, n note) (found *files.Entry, err error) {
	err = p.Folder.Walk(ctx, "", true, func(e files.Entry, _ files.Presence) error {
		if e.Kind != folder.File || e.Size()%sqlite.MinPage != 0 || !p.holds(ctx, &e, n) {
			return nil
		}
		found = &e
		return fs.SkipAll
	})
	if found != nil {
		return found, nil
	}
	return nil, err
}

func (p *Put) saveRescued(ctx context.Context, r rescue) (_ files.Result, err error) {
	if r.db == nil {
		r.db, err = p.anywhere(ctx, r.seen)
	}
	if err != nil {
		return files.Result{}, err
	} else if r.db == nil {
		return files.Result{}, fmt.Errorf("%s: the folder has forgotten the database that this log is for: close the database, and put it again", r.as+sqlite.WAL)
	}
	db, err := p.Folder.OpenEntry(ctx, r.db)
	if err != nil {
		return files.Result{}, err
	}
	defer db.Close()
	return p.Folder.Put(ctx, r.as, io.NewSectionReader(db, 0, db.Size()), files.PutOptions{
		Attrs: files.Attrs{Mode: &db.Mode, MTime: &db.MTime}, Base: &files.Entry{}, UnlessSame: true,
	})
}
