package mount

import (
	"errors"
	"slices"
	"time"

	"lockbox/internal/rules/sqlite"
)

// With journal_mode=MEMORY or OFF a database is bare: SQLite changes it with no log beside it.
// Only its lock shows a transaction, and nothing could take back a part of one.

// commitPatience is how long a save waits for a commit to end. The kernel does not tell the mount of locks.
const commitPatience = 500 * time.Millisecond

var errInTransaction = errors.New("a database with no journal is in a transaction: wait for that, or close it")

// isBare is called with f's lock.
func (t *table) isBare(f *openFile) bool {
	if f.editor == nil || !sqlite.MayBeDatabase(f.editor.Size()) {
		return false
	}
	t.mu.Lock()
	may := f.writer != nil && f.writer.mappable && !f.savedByFolding()
	t.mu.Unlock()
	if !may {
		return false
	}
	is, _ := sqlite.IsDatabase(f.contents()) // The save meets any failure.
	return is
}

// mayBeTorn reports whether f is a bare database that may have a part of a transaction. It is called with f's lock.
func (t *table) mayBeTorn(f *openFile) bool {
	if !t.isBare(f) {
		return false
	}
	t.mu.Lock()
	writer, ino := f.node.lastWriter.id(), f.node.ino
	t.mu.Unlock()
	return f.changes.cutOff || isLockedForWriting(writer, ino, sqlite.LockOffset)
}

// saveBetweenTransactions is save, at a moment that f's program has not chosen.
func (sv *saver) saveBetweenTransactions(f *openFile) error {
	for deadline := time.Now().Add(commitPatience); ; time.Sleep(commitPatience / 100) {
		again := false
		err := sv.locked(f, func(f *openFile) (err error) {
			again, err = sv.saveUnlessTorn(f, time.Now().Before(deadline))
			return err
		})
		if !again {
			return err
		}
	}
}

// saveUnlessTorn leaves a locked database alone unless it is known to have a commit.
func (sv *saver) saveUnlessTorn(f *openFile, patient bool) (again bool, err error) {
	sv.mu.Lock()
	dirty, synced := f.dirty, f.synced
	sv.mu.Unlock()
	if !dirty || !sv.mayBeTorn(f) {
		return false, sv.saveLocked(f)
	}
	// The first commit under each lock writes the header.
	committed := f.keepsLock || slices.ContainsFunc(f.changes.written, func(s span) bool { return s.From == 0 })
	switch {
	case f.changes.cutOff, sv.closing.Load() && !committed: // Its draft goes beside it.
		return false, nil
	case patient && (synced || !f.keepsLock):
		return true, nil
	case !committed:
		return false, errInTransaction
	}
	return false, sv.saveLocked(f)
}

// checkBare is called with f's lock, before any save of it.
func (t *table) checkBare(f *openFile, synced bool) error {
	if f.changes.cutOff && t.isBare(f) {
		return errStopped
	}
	f.keepsLock = f.keepsLock || !synced && t.mayBeTorn(f)
	return nil
}
