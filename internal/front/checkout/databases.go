package checkout

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/order"
	"lockbox/internal/shell/files"
)

// SQLite replays a log into whatever file has its database's name, and so corrupts any but the one
// that the log was written for. A put therefore leaves no log beside another database than its own.

// SQLiteMagic starts every database.
const SQLiteMagic = "SQLite format 3\x00"

const (
	walMagic = "\x37\x7f\x06"
	// minPage divides the size of every database.
	minPage = 512
)

var logSuffixes = [...]string{order.LogSuffix, "-journal", "-shm"}

func isLog(name string) bool {
	return slices.ContainsFunc(logSuffixes[:], func(suffix string) bool { return strings.HasSuffix(name, suffix) })
}

// A logOf is a log that the folder may have, of a database that has been put.
type logOf struct {
	name, path, suffix string
	base               note
	had, known         bool         // as own and known in merge
	replaced           *files.Entry // the database that was there, if it had other bytes
}

// A rescue is a database from history that is to be saved beside its log, under another name.
type rescue struct {
	db *files.Entry
	as string
}

// watchLogs is called with the lock, once a file has been saved. A lone one lacks all its logs: the
// command puts those that it has next.
func (p *Put) watchLogs(name, at string, replaced *files.Entry) {
	if replaced != nil && (replaced.Kind != folder.File || replaced.Size()%minPage != 0) {
		replaced = nil
	}
	for _, suffix := range logSuffixes {
		base, had, known, _ := p.Ledger.find(p.Ledger.keys(path.Join(p.Local, name)+suffix, at+suffix)) // Admit reports a failure.
		if had && name != "." || replaced != nil {
			p.logs = append(p.logs, logOf{name, at, suffix, base, had, known, replaced})
		}
	}
}

var errOthersLog = errors.New("the log has changed in the folder")

// clearLog takes away a log that the copy lacks. One that has changed in the folder has someone else's
// commits, so it stays with its own database.
func (p *Put) clearLog(ctx context.Context, log logOf) (result files.Result, err error) {
	at := log.path + log.suffix
	now, err := p.Folder.Stat(ctx, at)
	switch {
	case err != nil || now.Kind != folder.File || !p.startsWith(ctx, log.path, SQLiteMagic):
	case p.Replace || (log.had || log.known && now.Author == p.Self) && p.holds(ctx, &now, log.base):
		result, err = p.Folder.If(at, func(still *files.Entry) error {
			if still == nil || still.Content != now.Content {
				return errOthersLog
			}
			return nil
		}).Remove(ctx, at, false)
	case log.replaced != nil && log.suffix == order.LogSuffix && now.Size() > 0:
		if db, _ := p.Folder.Stat(ctx, log.path); now.Ignored || string(now.Xattrs()[files.TieAttr]) == string(files.Tie(now.Content, db.Content)) {
			break
		}
		as := rescuedName(log.path, now.MTime)
		if result, err = p.Folder.Rename(ctx, at, as+log.suffix, files.RenameOptions{Base: &files.Entry{}}); err == nil {
			p.rescues = append(p.rescues, rescue{log.replaced, as})
		}
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errOthersLog) {
		return result, nil
	}
	return result, err
}

func rescuedName(db string, mtime int64) string {
	return path.Join(path.Dir(db), files.MarkedName(path.Base(db), "rescued", time.Unix(0, mtime), false))
}

// startsWith takes a file whose start cannot be read for one that does not.
func (p *Put) startsWith(ctx context.Context, at, magic string) bool {
	file, err := p.Folder.Open(ctx, at)
	if err != nil {
		return false
	}
	defer file.Close()
	return hasMagic(file, magic)
}

func hasMagic(file io.ReaderAt, magic string) bool {
	start := make([]byte, len(magic))
	_, err := file.ReadAt(start, 0)
	return err == nil && string(start) == magic
}

// placeLog ties a write-ahead log to the database that the copy has, and returns where it is to
// be saved. That is under another name if the folder's database is another.
func (m *merge) placeLog(ctx context.Context, name string, item *files.Item, log *files.File) string {
	at := strings.TrimSuffix(clean(item.Path), order.LogSuffix)
	own, known := m.lastSeen(m.Ledger.keys(strings.TrimSuffix(path.Join(m.Local, name), order.LogSuffix), at))
	now, err := m.Folder.Stat(ctx, at)
	if !known || err != nil || now.Kind != folder.File || now.Ignored || !hasMagic(log, walMagic) {
		return item.Path
	}
	db := &now
	if m.astray = !m.holds(ctx, db, own); m.astray {
		db = m.versionOf(ctx, at, own)
	}
	if db != nil {
		item.Xattrs[files.TieAttr] = files.Tie(log.Content, db.Content)
	}
	if !m.astray {
		return item.Path
	} else if at = rescuedName(at, *item.MTime); db != nil {
		m.rescue = &rescue{db, at}
	}
	return at + order.LogSuffix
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

func (p *Put) saveRescued(ctx context.Context, r rescue) (files.Result, error) {
	db, err := p.Folder.OpenEntry(ctx, r.db)
	if err != nil {
		return files.Result{}, err
	}
	defer db.Close()
	return p.Folder.Put(ctx, r.as, io.NewSectionReader(db, 0, db.Size()), files.PutOptions{
		Attrs: files.Attrs{Mode: &db.Mode, MTime: &db.MTime}, Base: &files.Entry{}, UnlessSame: true,
	})
}
