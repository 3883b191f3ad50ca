package mount

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"syscall"

	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/sqlite"
	"lockbox/internal/shell/files"
)

// A database keeps logs beside itself, and replays them into whatever file has its name.
// Its locks tell a live log from one that a crash has left, but they do not reach other
// devices. So what only means something under those locks stays on this machine:
//
//   - While SQLite's rollback journal is hot, neither it nor the database is saved or drafted,
//     until the program syncs the database to commit. The last version is then the state that the
//     transaction began from, which is just what a rollback would give. If the program dies, both are saved.
//   - The index of a write-ahead log, and a log that is still empty, wait until the database is closed.

var logSuffixes = [...]string{sqlite.WAL, sqlite.Index, sqlite.Journal, ".wal"}

// databaseName returns the name of the file whose log would have this one.
func databaseName(log string) (db, suffix string) {
	for _, suffix := range logSuffixes {
		if db, ok := strings.CutSuffix(log, suffix); ok && db != "" {
			return db, suffix
		}
	}
	return "", ""
}

// database returns the node, if there is one, of the file whose log would be here.
func (at spot) database() *node {
	db, _ := databaseName(at.name)
	return at.parent.dir.children[db]
}

// log returns the open file, if there is one, of one of n's logs.
func (n *node) log(suffix string) *openFile {
	if log := n.parent.dir.children[n.name+suffix]; log != nil && n.attached() {
		return log.file
	}
	return nil
}

// mayBeDatabase reports whether n may be what a file with the name of its write-ahead log is for. With
// locking_mode=EXCLUSIVE, SQLite keeps the log's index in memory.
func (n *node) mayBeDatabase() bool {
	return n.log(sqlite.Index) != nil || n.size > 0 && n.size%sqlite.MinPage == 0 && n.log(sqlite.WAL) != nil
}

// unsavedJournal returns n's journal, if that is hot and in no version.
func (n *node) unsavedJournal() *openFile {
	if f := n.log(sqlite.Journal); f != nil && f.hot && f.dirty {
		return f
	}
	return nil
}

// withheld reports whether n's changes are not to be saved or drafted for now.
func (n *node) withheld() bool {
	if n.unsavedJournal() != nil || n.unsavedLock() {
		return true
	} else if db := n.database(); db == nil || db.file == nil || db.file.writers == 0 || n.file == nil || !n.attached() {
		return false
	}
	_, suffix := databaseName(n.name)
	return n.file.hot || suffix == sqlite.Index || suffix == sqlite.WAL && n.size == 0 && !n.stored.exists()
}

const journalHeaderSize = 28

// isJournalHeader goes by SQLite's file format. The magic number is zero until the first sync.
func isJournalHeader(p []byte) bool {
	isSize := func(at int) bool { return bits.OnesCount32(binary.BigEndian.Uint32(p[at:])) == 1 } // of a sector, and of a page
	return len(p) >= journalHeaderSize && (bytes.HasPrefix(p, []byte(sqlite.JournalMagic)) || binary.BigEndian.Uint64(p) == 0) && isSize(20) && isSize(24)
}

// beforeWrite follows a database's transactions by what is written to its files. It is called with no lock.
func (sv *saver) beforeWrite(f *openFile, off int64, parts [][]byte) error {
	if len(parts) == 0 {
		return nil
	}
	p := parts[0]
	sv.mu.Lock()
	n, began := f.node, false
	err := sv.checkCheckpoint(n)
	switch {
	case !strings.HasSuffix(n.name, sqlite.Journal):
	case off == 0 && len(p) >= journalHeaderSize:
		began, f.hot = !f.hot && isJournalHeader(p), f.hot && isJournalHeader(p)
	case off > 0 && string(p) == sqlite.JournalMagic:
		f.hot = false // It names a transaction over several databases, which only their journals can undo.
	}
	sv.mu.Unlock()
	if err != nil {
		return err
	} else if !began {
		return sv.keepCheckpointInOrder(f, off, p)
	}
	if err = sv.reclaim(func() *node { return n.unsavedDatabase() }); err == nil { // With synchronous=OFF, nothing else saves a commit.
		sv.mu.Lock()
		f.hot = true
		sv.mu.Unlock()
	}
	return err
}

// unsavedDatabase returns the file whose log would be here, if it has changes.
func (at spot) unsavedDatabase() *node {
	if db := at.database(); db != nil && db.dirty() && !strings.HasSuffix(at.name, sqlite.Index) {
		return db
	}
	return nil
}

// checkCheckpoint refuses a write to n while a program has its write-ahead log open, which another device
// is still writing, and nobody here has. SQLite's last reader folds the log into the database, and that save
// would race the other device's next commit. If it cannot, it quietly leaves both as they are.
func (t *table) checkCheckpoint(n *node) error {
	if !n.mayBeDatabase() {
		return nil
	}
	wal := t.openLog(n)
	if wal == nil || wal.writers == 0 || wal.dirty || !wal.node.foreign {
		return nil
	} else if wal.masks || t.isRecent(wal.node) {
		return syscall.EBUSY
	}
	return nil
}

func (t *table) isRecent(n *node) bool {
	age := t.now() - n.ctime
	return max(age, -age) < saveTime
}

// onlyReads reports whether log is a write-ahead log that another device is still writing, and a program has its
// database open and has not changed that. SQLite's last reader deletes a log in which it has found nothing
// to fold in, but commits may have come since. Such a deletion is left undone.
func (s *seen) onlyReads(by program, log *node) bool {
	if !strings.HasSuffix(log.name, sqlite.WAL) || !log.foreign || log.dirty() || !s.isRecent(log) {
		return false
	} else if slices.ContainsFunc(log.unclosed, func(h *handle) bool { return h.by[0].is(by[0]) }) { // SQLite closes it first.
		return false
	}
	db := log.database()
	if db == nil || !db.held() || db.file.changedAt != 0 || db.size == 0 || db.size%sqlite.MinPage != 0 {
		return false
	}
	known, _ := s.known(by, db.keys())
	return by[0] != 0 && known.by[0].is(by[0])
}

// openLog returns the open file of n's write-ahead log, if there is one. It has lost its name if
// another device deleted it between a program's lookup and its open.
func (t *table) openLog(n *node) *openFile {
	if wal := n.log(sqlite.WAL); wal != nil {
		return wal
	}
	at := spot{n.parent, n.name + sqlite.WAL}
	for f := range t.held {
		if f.node.spot == at && !f.node.unlinked && f.writers > 0 {
			return f
		}
	}
	return nil
}

// hides reports whether e is a log that belongs to another database than the one that shows beside it.
func (t *table) hides(at spot, e *folder.Entry) bool {
	name, _ := databaseName(at.name)
	if name == "" || e.Kind != folder.File {
		return false
	}
	foreign := !t.folder.WroteHere(e)
	if foreign && t.overtaken(at.database()) {
		return true
	}
	view := at.parent.dir.view
	db, err := view.Stat(t.ctx, name)
	if err != nil || db.Kind != folder.File {
		return false
	}
	return foreign && db.Ignored || view.IsSpentJournal(t.noWait, at.name, e) // Nothing may wait under the table's lock.
}

// readLocal returns the start of a file, or nothing if that is not on this disk.
func (t *table) readLocal(dir *files.Folder, name string, most int64) string {
	file, err := dir.Open(t.noWait, name)
	if err != nil {
		return ""
	}
	defer closeSource(file)
	start := make([]byte, min(most, file.Size()))
	if _, err := file.ReadAt(start, 0); err != nil {
		return ""
	}
	return string(start)
}
