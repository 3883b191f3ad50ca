package mount

import (
	"slices"
	"strings"
	"syscall"

	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/sqlite"
)

// Programs here see a SQLite database and its logs as they have written them. The folder gets one
// file, with the log folded in: see database_fold.go.
//
// A log is an open file that is never saved or drafted. It stays until it is deleted, or its database
// is replaced from elsewhere, or the mount stops. While it is bound to a database, that stays open too.
// This file keeps those bonds, under the table's lock. A log's own lock is taken before its database's.

// database is what an open file has for being one.
type database struct {
	logs []*openFile
	// unfolded says that its bytes are not those of its version.
	unfolded bool
	// synced says that a program has synced it since its last transaction ended.
	synced bool
	// Under the file's lock are the content of its last save, and where SQLite was last seen to have locked it.
	lastSaved content.Ref
	reader    lockHolder
}

// A dbLog is what an open file has while it is a log, or may be about to become one.
type dbLog struct {
	suffix string
	db     *openFile // nil if it has none

	// own says that the last change to either file was SQLite's, which has both open.
	// Otherwise one has been copied here, and they may not belong together.
	own bool
	// proved says that it is SQLite's, and not a file that only has such a name.
	proved bool
	// These say what has happened since the last fold: anything, a change to the database,
	// and a change that has left nothing of the database.
	pending, edited, replaced bool
	// applies says that the database is not whole without it, and misfit that it would be corrupt with it.
	applies, misfit bool
	dropped         bool

	last  lastFold
	super superJournal
	// drafted is how much of it is in its database's draft, if that has any. rewound says that
	// SQLite has taken back a commit which is in that draft or in the version.
	drafted sqlite.Tail
	rewound bool
}

// lastFold is what a log has last been folded into. It is forgotten when a copy overwrites the log.
type lastFold struct {
	done bool
	// base is the sum of the database's bytes here, and result that of the version.
	base, result [16]byte
	tail         sqlite.Tail // zero if the next fold cannot go on from there
	// sure says that the log belongs to base, since one process wrote both.
	sure bool
	// second says that it had been folded into another database before.
	second bool
	// unmatched is the name under which it has been saved, for want of a database that it fits.
	unmatched string
}

func (n *node) asLog() *dbLog {
	if n == nil || n.file == nil {
		return nil
	}
	return n.file.log
}

// database returns the node, if there is one, of the file whose log would be here.
func (at spot) database() *node {
	db, _ := sqlite.SplitName(at.name)
	return at.parent.dir.children[db]
}

// inUse reports whether a program has n open.
func (n *node) inUse() bool { return n != nil && n.file != nil && n.file.handles > len(n.file.logs) }

func (f *openFile) hasLog(is func(*dbLog) bool) bool {
	return slices.ContainsFunc(f.logs, func(log *openFile) bool { return is(log.log) })
}

// savedByFolding reports whether f is a log, or a database that SQLite is changing with the help of one.
func (f *openFile) savedByFolding() bool {
	return f != nil && (f.log != nil || f.hasLog(func(l *dbLog) bool { return l.own && l.suffix != sqlite.Index }))
}

// awaitsFold reports whether f is a log that may have commits for the keeper to save.
func (f *openFile) awaitsFold() bool {
	return f.log != nil && f.dirty && f.log.pending && (f.log.own || f.writers == 0)
}

// mayHaveCommits reports whether f is a database whose write-ahead log has changed since it was saved.
func (f *openFile) mayHaveCommits() bool {
	return f.hasLog(func(l *dbLog) bool { return l.suffix == sqlite.WAL && l.pending })
}

// noteNew is told of a file that has just been made, and opened.
func (t *table) noteNew(f *openFile) {
	if db := f.node.database(); db.inUse() && f.mappers > 0 {
		t.bind(f, db.file)
		f.log.own = true
	}
}

// bind makes f a log of db.
func (t *table) bind(f, db *openFile) {
	if f.log == nil {
		_, suffix := sqlite.SplitName(f.node.name)
		f.log = &dbLog{suffix: suffix}
		t.setDirty(f, true)
	} else if f.log.db == db {
		return
	}
	t.unbind(f)
	f.log.db, f.log.own = db, false
	f.log.pending, f.log.edited, f.log.replaced = true, db.dirty, true
	db.logs = append(db.logs, f)
	db.handles++
	db.node.lookups++
}

func (t *table) unbind(f *openFile) {
	db := f.log.db
	if db == nil {
		return
	}
	f.log.db, f.log.applies, f.log.last.tail, f.log.drafted = nil, false, sqlite.Tail{}, sqlite.Tail{}
	db.logs = slices.DeleteFunc(slices.Clone(db.logs), func(log *openFile) bool { return log == f })
	db.handles--
	t.hold(db) // The keeper closes it.
	t.tidy(db)
	t.forget(db.node, 1)
}

// makePlain is for a file that has turned out to be no log.
func (t *table) makePlain(f *openFile) {
	if f.log != nil {
		t.unbind(f)
		f.log = nil
	}
}

// tidy gives a database's name to its version, if it is at rest and has lost the log that made it whole.
func (t *table) tidy(db *openFile) {
	n := db.node
	if n.held() {
		return
	}
	// The version has commits that the next SQLite would not find in such a log.
	fragile := !n.inUse() && db.hasLog(func(l *dbLog) bool { return l.own && !l.pending && l.last.tail.Fragile() })
	for _, log := range db.logs {
		if fragile {
			t.dropLog(log)
			t.unbind(log)
		} else if log.node.database() != n {
			t.unbind(log)
		}
	}
	if !db.unfolded || db.hasLog(func(l *dbLog) bool { return l.applies || l.pending }) {
		return
	}
	for _, log := range db.logs {
		t.unbind(log)
	}
	for t.ids.forget(n); n.attached(); {
		t.supersede(n, n.spot)
	}
}

// partDatabase is called when a program here takes n's last name. Its logs stay: mv may be about to copy them too.
func (t *table) partDatabase(n *node) {
	if n.file == nil {
		return
	} else if n.file.log != nil {
		t.unbind(n.file)
	}
	for _, log := range n.file.logs {
		t.unbind(log)
	}
}

// dropLogs is called when a change from elsewhere has taken a name from n.
func (t *table) dropLogs(n *node) {
	if n.file == nil || n.attached() {
		return
	} else if n.file.unfolded {
		t.ids.drop(n)
	}
	for _, log := range n.file.logs {
		if log.log.isSpare() {
			t.dropLog(log)
		}
		t.unbind(log)
	}
}

// isSpare reports whether the folder has all that is worth keeping of a log whose database has no unsaved change.
func (l *dbLog) isSpare() bool { return l.own || l.proved && !l.pending }

func (t *table) dropLog(f *openFile) {
	f.log.dropped = true
	for f.node.attached() {
		t.supersede(f.node, f.node.spot)
	}
	t.unlink(f.node)
}

// checkOpen keeps a program that has a database open from opening a log of another.
func (t *table) checkOpen(n *node) error {
	if n.file != nil {
		t.tidy(n.file)
	}
	if _, suffix := sqlite.SplitName(n.name); suffix == "" {
		return nil
	}
	switch l, db := n.asLog(), n.database(); {
	case l != nil && l.dropped:
	case !n.attached():
		return nil
	case l != nil && db.inUse() && (l.db != db.file || l.misfit) && l.proved && !l.pending:
		t.dropLog(n.file)
	case l == nil && !n.held() && t.isLoose(n.spot):
		t.supersede(n, n.spot)
	default:
		return nil
	}
	return syscall.ESTALE
}

// hasLostLogs reports whether n may be a database that another version has replaced, and that cannot have its name back.
// Either it was not whole without its log, or a program is writing that version, whose logs SQLite would take for n's.
func (n *node) hasLostLogs() bool {
	other := n.occupant()
	if other == n || n.unlinked {
		return false
	}
	return n.file != nil && n.file.unfolded || sqlite.MayBeDatabase(n.size) && other != nil && other.file != nil && other.file.mappers > 0
}

// isLoose reports whether the folder has a log at a name that must not show: see files.IsLooseLog.
func (t *table) isLoose(at spot) bool {
	loose, _ := at.parent.dir.view.IsLooseLog(t.noWait, at.name) // An open fetches what is not here, and asks again.
	return loose
}

// overtakenOwner is for other programs' logs, such as DuckDB's db.wal, which sync as plain files. It returns
// the file whose log would be at a name, if that has kept its own name from another device's version.
// Such a file is saved ahead of its log, and is not shown the other device's.
func (t *table) overtakenOwner(at spot) *node {
	if name, ok := strings.CutSuffix(at.name, ".wal"); ok && t.overtaken(at.parent.dir.children[name]) {
		return at.parent.dir.children[name]
	}
	return nil
}

// hides reports whether e is a log that does not belong to the database which shows beside it.
func (t *table) hides(at spot, e *folder.Entry) bool {
	return t.isLoose(at) || t.overtakenOwner(at) != nil && e.Kind == folder.File && !t.folder.WroteHere(e)
}

// fileOf opens n, as a program's first open would. It returns nil if n is no longer a file of the folder.
func (t *table) fileOf(n *node) *openFile {
	if n.file != nil || n.kind != folder.File {
		return n.file
	}
	source, err := n.parent.dir.view.Open(t.ctx, n.name)
	if err != nil || !n.is(&source.Entry) {
		closeSource(source)
		return nil
	}
	n.file = &openFile{node: n, source: source, distant: !source.Local}
	return n.file
}

// findDatabase binds f to the file beside it whose log it would be, if there is one.
func (t *table) findDatabase(f *openFile) {
	name, _ := sqlite.SplitName(f.node.name)
	if name == "" || !f.node.attached() {
		return
	}
	n, err := t.child(f.node.parent, name)
	if err != nil {
		return
	}
	defer t.forget(n, 0)
	if n.held() || sqlite.MayBeDatabase(n.size) {
		if db := t.fileOf(n); db != nil {
			t.bind(f, db)
		}
	}
}

// findLogs binds to a database that has just come to its name the logs that came ahead of it.
func (t *table) findLogs(db *node) {
	for _, suffix := range sqlite.Logs {
		at := spot{db.parent, db.name + suffix}
		log := at.occupant()
		if log.asLog() == nil {
			log = t.storedLog(at, suffix)
		} else if log.file.log.db != nil && log.file.log.db.node.held() { // A program is still using it with another.
			continue
		}
		if log == nil {
			continue
		}
		if t.fileOf(db) != nil && t.fileOf(log) != nil {
			t.bind(log.file, db.file)
		}
		t.forget(log, 0)
	}
}

// storedLog returns the node of a log that this device has saved as a plain file, or nil.
func (t *table) storedLog(at spot, suffix string) *node {
	n, e, err := t.refresh(at.parent, at.name)
	if err != nil || e.Kind != folder.File || !t.folder.WroteHere(&e) || n != nil && n.dirty() {
		return nil
	}
	look, _ := at.parent.dir.view.LookAt(t.noWait, at.name, suffix) // What cannot be read stays as it is.
	if look == sqlite.Other {
		return nil
	} else if n == nil {
		return t.place(at.parent, at.name, &e)
	}
	return n
}

// noteEdit is told of each change to a file's bytes.
func (t *table) noteEdit(h *handle) {
	f := h.file
	f.node.lastWriter = h.by[0]
	for _, log := range f.logs {
		l := log.log
		l.own = h.mappable && log.mappers > 0
		l.pending, l.edited = true, true
		if !l.own {
			l.replaced = l.replaced || f.node.size == 0
			l.last.tail = sqlite.Tail{}
		}
	}
	l := f.log
	if l == nil {
		return
	}
	l.pending = true
	l.own = h.mappable && (l.own || l.db != nil && l.db.mappers > 0)
	if !l.own {
		l.proved, l.last = false, lastFold{second: l.last.second}
	} else if l.suffix == sqlite.WAL && l.db != nil { // It is a change to the database, which keeps its name meanwhile.
		t.setDirty(l.db, true)
		l.db.writer = h
	}
}

// moveLog renames a log, which the folder does not have.
func (t *table) moveLog(n *node, to spot, noReplace bool) error {
	target, old, err := t.refresh(to.parent, to.name)
	_, suffix := sqlite.SplitName(to.name)
	switch {
	case err != nil:
		return err
	case len(n.aliases) > 0 && suffix != n.file.log.suffix:
		return syscall.EPERM
	case old.IsDir():
		return syscall.EISDIR
	case target != nil && noReplace:
		return syscall.EEXIST
	case target != nil && target.stored.exists() && target.is(&old):
		if _, err := t.made(to.parent.dir.view.Remove(t.ctx, to.name, false)); err != nil {
			return err
		}
	}
	if target != nil {
		t.disown(target, to)
	}
	f := n.file
	t.unbind(f)
	t.detach(n, n.spot)
	t.attach(n, to)
	t.touchDir(to.parent)
	f.log.own = false
	if suffix != f.log.suffix {
		f.log = nil
	}
	return nil
}

// linkLog gives a log another name, as cp -al does. Only a log's name will do, since it is not saved.
func (t *table) linkLog(n *node, to spot, out *Entry) error {
	if _, suffix := sqlite.SplitName(to.name); suffix != n.file.log.suffix || !n.attached() {
		return syscall.EPERM
	}
	t.attach(n, to)
	n.links++
	t.reveal(n, out)
	return nil
}
