package mount

import (
	"slices"

	"lockbox/internal/base/disk"
	"lockbox/internal/rules/sqlite"
)

// SQLite confirms a commit once it is in the write-ahead log, which the mount may have only in memory.
// So the log holds room on the disk as it grows, for the draft that a stop writes if no fold fits.

// holdRoom is called with no lock, before SQLite writes to a log up to an offset.
func (dr *drafter) holdRoom(log *openFile, end int64) error {
	log.mu.Lock()
	defer log.mu.Unlock()
	dr.mu.Lock()
	isWAL := log.log != nil && log.log.suffix == sqlite.WAL
	dr.mu.Unlock()
	if !isWAL || dr.sealer == nil || log.closed || dr.closing.Load() {
		return nil
	}
	return log.room.Hold(disk.Dir(dr.home), end)
}

// dropFailedCommit is called with no lock, when an fsync through h has failed. If that was to end
// a commit, SQLite reports a failure but leaves the frames in the log, where a later fold would find them.
func (sv *saver) dropFailedCommit(h *handle) {
	log := h.file
	index, changedAt := sv.indexFor(h)
	if index == nil || !sv.inotify.awaitWriteBack(index.node) {
		return
	}
	log.mu.Lock()
	defer log.mu.Unlock()
	index.mu.RLock()
	end, known, _ := sqlite.Confirmed(log.contents(), index.contents()) // When in doubt, the frames stay.
	index.mu.RUnlock()
	if _, now := sv.indexFor(h); !known || now != changedAt || log.editor == nil || log.editor.Truncate(end) != nil {
		return
	}
	sv.mu.Lock()
	defer sv.mu.Unlock()
	log.node.size = end
	log.forgetTail(end)
}

// indexFor returns the index of the write-ahead log that h has been the last to write, and when that was.
func (t *table) indexFor(h *handle) (*openFile, uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := h.file.log
	if l == nil || l.suffix != sqlite.WAL || !l.own || l.db == nil || h.file.writer != h || t.closing.Load() {
		return nil, 0
	}
	i := slices.IndexFunc(l.db.logs, func(f *openFile) bool { return f.log.suffix == sqlite.Index && f.mappers > 0 })
	if i < 0 {
		return nil, 0
	}
	return l.db.logs[i], h.file.changedAt
}
