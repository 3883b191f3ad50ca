package mount

import (
	"bytes"
	"strings"

	"lockbox/internal/rules/sqlite"
)

// A checkpoint rests on its write-ahead log, and the log's next use on the checkpoint. SQLite syncs each
// before it writes the other, except with synchronous=OFF, which counts on a crash to keep all writes.
// Here each file is kept in its own time, so the mount makes those two saves itself.

// keepCheckpointInOrder is called before p is written to f, with no lock.
func (sv *saver) keepCheckpointInOrder(f *openFile, off int64, p []byte) error {
	var db, log *node
	sv.mu.Lock()
	switch n := f.node; {
	case strings.HasSuffix(n.name, sqlite.WAL):
		if off == 0 && len(p) == sqlite.WALHeader && bytes.HasPrefix(p, []byte(sqlite.WALMagic)) {
			if db = n.unsavedDatabase(); db != nil {
				log = n
			}
		}
	case n.mayBeDatabase():
		// A checkpoint goes up through the pages. What is committed meanwhile is no part of it.
		if wal := n.log(sqlite.WAL); wal != nil && (!f.dirty || off <= f.lastPage) {
			log = wal.node
		}
		f.lastPage = off
	}
	sv.mu.Unlock()
	if log != nil { // It keeps any failure, for status. A checkpoint may be the only way left to save its commits.
		_ = sv.reclaim(log.ifUnsavedLog)
	}
	if db == nil {
		return nil
	}
	return sv.reclaim(func() *node { return log.unsavedDatabase() })
}

// ifUnsavedLog returns n, which is a write-ahead log, if it has changes and may have commits.
func (n *node) ifUnsavedLog() *node {
	if n.dirty() && n.size > sqlite.WALHeader {
		return n
	}
	return nil
}
