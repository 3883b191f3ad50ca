package mount

import (
	"bytes"
	"slices"

	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/sqlite"
)

// These are the moments at which a database is saved: whenever it or its log would be, and before
// SQLite ends a log's use by zeroing it, emptying it, deleting it or starting it again.

// contents returns f as programs here see it. It needs f's lock.
func (f *openFile) contents() sqlite.File {
	if f.editor != nil {
		return f.editor
	} else if f.source != nil {
		return f.source
	}
	return bytes.NewReader(nil)
}

// saveDatabase reports whether it has dealt with f, as a database or a log. It is called with f's lock.
func (sv *saver) saveDatabase(f *openFile) (done bool, err error) {
	sv.mu.Lock()
	n := f.node
	_, suffix := sqlite.SplitName(n.name)
	arrives := sqlite.MayBeDatabase(n.size) && (!n.stored.exists() || f.changes.rewrite)
	hasLogs, owner := f.logs != nil, sv.overtakenOwner(n.spot)
	sv.mu.Unlock()
	if owner != nil {
		err = sv.reclaim(func() *node { return sv.overtakenOwner(n.spot) })
		return err != nil, err
	}
	if f.changes.cutOff && sv.isBare(f) {
		return true, errStopped
	}
	if suffix != "" {
		if done, err = sv.saveLog(f, forLog); done || err != nil {
			return true, err
		}
	}
	if arrives && !f.isDatabase() {
		arrives, _ = sqlite.MayBeEncrypted(f.contents()) // The save meets any failure.
	}
	if !arrives && !hasLogs {
		return false, nil
	}
	return sv.saveWithLogs(f, arrives)
}

func (sv *saver) saveWithLogs(f *openFile, arrives bool) (done bool, err error) {
	sv.mu.Lock()
	if arrives && f.node.attached() {
		sv.findLogs(f.node)
	}
	logs, before := f.logs, f.changedAt
	sv.mu.Unlock()

	f.mu.Unlock()
	err = sv.saveLogs(logs, forDatabase)
	f.mu.Lock()

	sv.mu.Lock()
	defer sv.mu.Unlock()
	// A write that has slipped in must not be saved without the log.
	slipped := f.changedAt != before && slices.ContainsFunc(f.logs, func(log *openFile) bool { return log.log.applies })
	done = err != nil || !f.dirty || f.savedByFolding() || slipped
	if !done {
		f.unfolded = false
	}
	return done, err
}

func (sv *saver) saveLogs(logs []*openFile, why occasion) error {
	for _, log := range logs {
		err := sv.locked(log, func(log *openFile) error {
			_, err := sv.saveLog(log, why)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// saveLog folds f into its database, if it is a log. It is called with f's lock.
func (sv *saver) saveLog(f *openFile, why occasion) (isLog bool, err error) {
	if f.closed {
		return true, nil
	}
	look, isLog, err := sv.recognize(f)
	if !isLog || err != nil {
		return isLog, err
	} else if err := sv.fold(f, look, why); err != nil {
		return true, err
	}
	folded, err := sv.takeOut(f)
	if folded && err == nil {
		sv.drafter.dropDraft(f) // A slow copy has one, from before it was known to be a log.
	}
	return true, err
}

// takeOut reports whether a log has been folded in. It then removes it from the folder, if it came
// ahead of its database and was saved as a plain file.
func (t *table) takeOut(f *openFile) (folded bool, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := f.node
	if f.log == nil || f.log.pending || !n.attached() {
		return false, nil
	}
	n.receipts = t.latest
	view := n.parent.dir.view.By(program{n.lastWriter}.writer())
	if !n.stored.exists() {
		return true, nil
	}
	defer t.own(n.spot)()
	if e, _ := view.Stat(t.ctx, n.name); n.is(&e) { // Otherwise it has gone already.
		if _, err := t.made(view.Remove(t.ctx, n.name, false)); err != nil {
			return true, err
		}
	}
	t.ids.drop(n)
	n.stored, n.fileID = version{}, folder.FileID{}
	return true, nil
}

// recognize decides whether a file with a log's name is one.
func (sv *saver) recognize(f *openFile) (look sqlite.Look, isLog bool, err error) {
	sv.mu.Lock()
	_, suffix := sqlite.SplitName(f.node.name)
	sv.mu.Unlock()
	if look, err = sqlite.LookAt(suffix, f.contents()); err != nil {
		return look, false, err
	}
	var db *openFile
	sv.mu.Lock()
	if l := f.log; look != sqlite.Other && (l == nil || l.db == nil && !l.own) {
		sv.findDatabase(f)
	}
	if l := f.log; look != sqlite.Other && l != nil && !l.proved {
		db = l.db
	}
	sv.mu.Unlock()
	isDatabase := false
	if db != nil {
		db.mu.RLock()
		isDatabase, _ = sqlite.IsPair(db.contents(), suffix, f.contents()) // A copied log is then kept as a plain file.
		db.mu.RUnlock()
	}

	sv.mu.Lock()
	defer sv.mu.Unlock()
	if l := f.log; look != sqlite.Other && l != nil {
		// Its database may be encrypted, or still empty.
		l.proved = l.proved || isDatabase || l.own && look == sqlite.Begun
		mayBegin := l.own && l.db != nil && l.db.mappers > 0 && (f.node.size == 0 || suffix == sqlite.Index)
		isLog = l.proved || mayBegin
	}
	if !isLog {
		sv.makePlain(f)
	}
	return look, isLog, nil
}

// databaseFor returns the database that a write through h changes, if h is SQLite's handle of a log.
func (t *table) databaseFor(h *handle) *openFile {
	if !h.mappable {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := h.file.log; l != nil && l.suffix != sqlite.Index && l.db != nil && l.db.mappers > 0 {
		return l.db
	}
	return nil
}

// beforeLogWrite is called with no lock, before SQLite writes p to a log.
func (sv *saver) beforeLogWrite(f *openFile, off int64, p []byte) error {
	sv.mu.Lock()
	_, suffix := sqlite.SplitName(f.node.name)
	if off > 0 {
		f.forgetTail(off)
	}
	sv.mu.Unlock()
	if off > 0 || len(p) < sqlite.LookSize {
		return nil
	}
	return sv.locked(f, func(f *openFile) error {
		was, err := sqlite.LookAt(suffix, f.contents())
		if err != nil {
			return err
		}
		next, _ := sqlite.LookAt(suffix, bytes.NewReader(p)) // It cannot fail.
		if next == sqlite.Other || suffix == sqlite.Journal && was == next {
			return nil
		}
		isLog, err := sv.saveLog(f, forEnd)
		if err != nil || !isLog || next != sqlite.Begun {
			return err
		}
		return sv.startAgain(f)
	})
}

// beforeCheckpoint is called with no lock, before each write. If that begins a checkpoint,
// the log's commits go to the disk first, though SQLite may have synced none.
func (sv *saver) beforeCheckpoint(h *handle) error {
	if !h.mappable {
		return nil
	}
	db := h.file
	sv.mu.Lock()
	logs := db.logs
	begins := db.hasLog(func(l *dbLog) bool { return l.suffix == sqlite.WAL && l.own && !l.edited })
	sv.mu.Unlock()
	if !begins {
		return nil
	} else if err := sv.saveLogs(logs, forLog); err != nil {
		return err
	}
	sv.mu.Lock()
	receipts := db.node.receipts
	sv.mu.Unlock()
	return sv.awaitDisk(receipts)
}

// startAgain frees the chunks of a log's earlier use, which SQLite reads no more.
func (sv *saver) startAgain(f *openFile) error {
	if f.editor == nil {
		return nil
	}
	size, lease := f.editor.Size(), sv.folder.LeaseOn(sv.folder.Ignores(f.lease)).Until(sv.ctx)
	f.drop()
	f.lease, f.editor, f.changes = lease, sv.folder.NewEditor(lease, content.Ref{}), changes{}
	f.watch.Cut(0)
	return f.editor.Truncate(size)
}

// forgetTail is called before a log changes at an offset, as it does after a commit that has failed.
func (f *openFile) forgetTail(off int64) {
	l := f.log
	if l == nil || off >= max(l.last.tail.End(), l.drafted.End()) {
		return
	}
	if l.rewound = true; off < l.last.tail.End() {
		l.last.tail = sqlite.Tail{}
	}
}

// beforeTruncate is called with no lock.
func (sv *saver) beforeTruncate(h *handle, size int64) error {
	if sv.databaseFor(h) == nil {
		return nil
	} else if size == 0 {
		return sv.saveLogs([]*openFile{h.file}, forEnd)
	}
	sv.mu.Lock()
	defer sv.mu.Unlock()
	h.file.forgetTail(size)
	return nil
}

// beforeUnlink is called with no lock, before a thread removes a name from a directory's node.
func (sv *saver) beforeUnlink(thread uint32, dir uint64, name string) error {
	if _, suffix := sqlite.SplitName(name); suffix == "" {
		return nil
	}
	sv.mu.Lock()
	n := sv.childOf(dir, name)
	l := n.asLog()
	if l == nil || l.db == nil {
		sv.mu.Unlock()
		return nil
	}
	f, db, why := n.file, l.db, forLog
	// Deleting a journal ends its transaction only if that is done by SQLite, which has closed it first.
	by := sv.seen.programs.of(thread)[0]
	mayEnd, ino := l.own && len(n.unclosed) == 0 && db.writers > 0, db.node.ino
	mayBeSpent := l.super.named != ""
	if l.own && l.suffix == sqlite.WAL || mayEnd && (n.lastWriter.is(by) || db.node.lastWriter.is(by)) {
		why = forEnd
	}
	// A log that goes after another database has been copied over its own was not meant for that one.
	mistaken := !l.own && l.last.second && l.applies
	if mistaken {
		sv.setDirty(db, true)
		sv.unbind(f)
	}
	sv.mu.Unlock()
	if mistaken {
		return sv.save(db)
	} else if why != forEnd && mayEnd && mayBeSpent && isLockedForWriting(by.id(), ino, sqlite.LockOffset) {
		why = forEnd // The next SQLite has found nothing to roll back.
	}
	return sv.saveLogs([]*openFile{f}, why)
}

func (t *table) childOf(dir uint64, name string) *node {
	if parent := t.nodes[dir]; parent != nil && parent.dir != nil {
		return parent.dir.children[name]
	}
	return nil
}

// afterRename is called with no lock. It folds a database and a log that a rename has brought together.
func (sv *saver) afterRename(dir uint64, name string) {
	var unsaved []*openFile
	sv.mu.Lock()
	n := sv.childOf(dir, name)
	if n != nil && n.kind == folder.File {
		unsaved = sv.gather(n)
	}
	sv.mu.Unlock()
	for _, f := range unsaved {
		_ = sv.save(f) // The keeper goes on trying.
	}
}

// gather returns the files to save, now that n has its name.
func (t *table) gather(n *node) []*openFile {
	if n.dirty() && !n.stored.exists() { // It is a log, or has been one.
		return []*openFile{n.file}
	}
	db := n
	if name, _ := sqlite.SplitName(n.name); name != "" {
		var err error
		if db, err = t.child(n.parent, name); err != nil {
			return nil
		}
		defer t.forget(db, 0)
	}
	hasLog := func(suffix string) bool {
		at := spot{db.parent, db.name + suffix}
		return at.occupant().asLog() != nil || t.isLoose(at)
	}
	if !sqlite.MayBeDatabase(db.size) || !slices.ContainsFunc(sqlite.Logs[:], hasLog) {
		return nil
	}
	if t.findLogs(db); db.file == nil {
		return nil
	}
	return db.file.logs
}
