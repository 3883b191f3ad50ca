package mount

import (
	"errors"
	"time"

	"lockbox/internal/rules/sqlite"
)

// With journal_mode=MEMORY or OFF a database is bare: SQLite changes it with no log beside it.
// Nothing could take back a part of a transaction. So it is saved only when it is known to have none: at an
// fsync or a close, while it has no writer's lock, or as SQLite looks for a journal before the next one.

// commitPatience is how long a save waits for a commit to end. The kernel does not tell the mount of locks.
const commitPatience = 500 * time.Millisecond

var errInTransaction = errors.New("a database with no journal is in a transaction: wait for that, or close it")

// A lockHolder is the system's name for a program's open file.
type lockHolder string

// isBare is called with f's lock.
func (t *table) isBare(f *openFile) bool {
	if f.editor == nil || !sqlite.MayBeDatabase(f.editor.Size()) {
		return false
	}
	t.mu.Lock()
	may := f.writer != nil && f.writer.mappable && !f.savedByFolding()
	t.mu.Unlock()
	return may && (f.reader != "" || f.isDatabase()) // An encrypted one shows only by its locks.
}

// mayBeTorn reports whether f is a bare database that may have a part of a transaction. It is called with f's lock.
func (t *table) mayBeTorn(f *openFile) bool {
	if !t.isBare(f) {
		return false
	}
	t.mu.Lock()
	writer, ino, open := f.node.lastWriter.id(), f.node.ino, f.writers > 0
	t.mu.Unlock()
	return f.changes.cutOff || open && len(f.changes.written) > 0 && isLockedForWriting(writer, ino, sqlite.LockOffset)
}

// Lookup is how SQLite looks for a journal, each time that it takes a reader's lock.
func (fs *fileSystem) Lookup(in Call, name string, out *Entry) error {
	if db, suffix := sqlite.SplitName(name); suffix == sqlite.Journal {
		fs.saver.beforeTransaction(in, db)
	}
	return fs.browser.Lookup(in, name, out)
}

// beforeTransaction keeps the commits of a bare database apart from what follows. It is called with no lock.
func (sv *saver) beforeTransaction(in Call, name string) {
	sv.mu.Lock()
	n := sv.childOf(in.Node, name)
	if n == nil || n.file == nil || n.file.mappers == 0 || n.withheld() {
		sv.mu.Unlock()
		return
	}
	f, ino, dirty := n.file, n.ino, n.file.dirty && n.size > 0
	due := !n.stored.exists() || n.foreign || time.Since(f.dirtySince) >= keepAfter
	sv.mu.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed || !dirty && f.reader != "" || !f.reader.findReader(in.Pid, ino, sqlite.ReaderLockOffset) || !dirty || !sv.isBare(f) {
		return
	}
	if c := &f.changes; !c.cutOff && (!due && !c.awaited && !c.rewrite || sv.saveLocked(f) != nil) { // The file keeps the failure, for status.
		_ = sv.drafter.appendDraft(f, false) // The next write meets any failure.
	}
}

// saveBetweenTransactions is save, at a moment that f's program has not chosen.
func (sv *saver) saveBetweenTransactions(f *openFile) error {
	asked := false
	attempt := func(f *openFile) error {
		switch c := &f.changes; {
		case asked && !c.awaited: // It has been saved meanwhile.
			return nil
		case !sv.mayBeTorn(f) && (!c.abandoned || !sqlite.IsUnsound(f.contents())):
			return sv.saveUnasked(f)
		case c.cutOff: // Its draft goes beside it.
			return nil
		default:
			asked, c.awaited = true, true
			return errInTransaction
		}
	}
	err := sv.locked(f, attempt)
	for deadline := time.Now().Add(commitPatience); errors.Is(err, errInTransaction) && time.Now().Before(deadline); {
		time.Sleep(commitPatience / 100)
		err = sv.locked(f, attempt)
	}
	if errors.Is(err, errInTransaction) && sv.closing.Load() { // as above
		return nil
	}
	return err
}
