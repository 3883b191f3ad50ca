package mount

import (
	"cmp"

	"lockbox/internal/replica"
	"lockbox/internal/rules/content"
	"lockbox/internal/rules/folder"
	"lockbox/internal/rules/sqlite"
	"lockbox/internal/shell/files"
)

// An occasion is why a log is folded.
type occasion int

const (
	forLog      occasion = iota // the log is to be saved
	forDatabase                 // its database is
	forEnd                      // SQLite is about to end this use of the log
)

// A folding is one save of a database with a log. It holds the locks of both files.
type folding struct {
	*saver
	log, db *openFile
	// state is a copy of the log's, which takes its place if all goes well.
	state dbLog
	// These are as they were at the start.
	dirty, synced, idle, oneWriter bool
	stored                         version
}

// fold makes a version of a log's database, if that would differ from its last. It is called with the log's lock.
func (sv *saver) fold(log *openFile, look sqlite.Look, why occasion) error {
	sv.mu.Lock()
	l := log.log
	if l == nil || l.db == nil || l.suffix == sqlite.Index {
		if l != nil {
			l.pending = !l.proved
		}
		sv.mu.Unlock()
		return nil
	}
	db := l.db
	sv.mu.Unlock()
	return sv.locked(db, func(db *openFile) error {
		fo := sv.beginFold(log, db, look, why)
		if fo == nil {
			return nil
		}
		err := fo.end(fo.run(look, why), why)
		if err == nil && fo.state.suffix == sqlite.WAL {
			sv.drafter.dropDraft(db)
		}
		return err
	})
}

// beginFold returns nil if there is nothing to fold yet.
func (sv *saver) beginFold(log, db *openFile, look sqlite.Look, why occasion) *folding {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	l := log.log
	if l == nil || l.db != db {
		return nil
	}
	if look == sqlite.Blank && db.hasLog(func(other *dbLog) bool { return other != l && other.applies }) {
		l.pending = !l.proved
		return nil
	}
	otherIsBeingCopied := db.dirty && db.writers > 0
	if why == forDatabase {
		otherIsBeingCopied = len(log.node.unclosed) > 0 && !l.last.done
	}
	if !l.own && (otherIsBeingCopied || !l.pending && !db.dirty) {
		return nil
	}
	return &folding{
		saver: sv, log: log, db: db, state: *l, stored: db.node.stored, dirty: db.dirty, synced: db.synced,
		idle:      db.writers == 0 || log.writers == 0 && l.suffix == sqlite.WAL,
		oneWriter: log.node.lastWriter != 0 && log.node.lastWriter.is(db.node.lastWriter),
	}
}

func (fo *folding) run(look sqlite.Look, why occasion) error {
	l := &fo.state
	if fo.db.closed {
		return replica.ErrRemoved
	} else if err := fo.spoiled(fo.db); err != nil {
		return err
	}
	switch {
	case !l.own:
		return fo.foldCopy()
	case l.suffix == sqlite.Journal && look == sqlite.Begun && why != forEnd:
		return fo.awaitCommit()
	case l.suffix == sqlite.Journal:
		l.edited = l.edited || l.applies // What a dead program left may turn out to be committed.
		return fo.foldAll(sqlite.Patch{})
	case l.edited && (why == forEnd || fo.idle): // A checkpoint may have made the database whole.
	default:
		if done, err := fo.foldNew(); done {
			return err
		}
	}
	patch, tail, err := fo.log.commitsAfter(sqlite.Tail{})
	if err != nil {
		return err
	}
	l.last.tail = tail
	return fo.foldAll(patch)
}

// end records the outcome. A transaction whose program has synced the database is on the disk before it ends.
func (fo *folding) end(err error, why occasion) error {
	fo.mu.Lock()
	db, l := fo.db, fo.log.log
	if db.failure = err; err != nil {
		fo.setDirty(db, !db.node.unlinked)
	} else if l != nil && l.db == db {
		*l = fo.state
		l.pending, l.drafted, l.rewound = !l.proved, sqlite.Tail{}, false
		if why == forEnd {
			l.last.tail = sqlite.Tail{}
		}
	}
	durable := err == nil && why == forEnd && db.synced
	if durable {
		db.synced = false
	}
	receipts := db.node.receipts
	fo.mu.Unlock()
	if durable {
		return fo.awaitDisk(receipts)
	}
	return err
}

// withhold is for a transaction that has not ended. The last version is what it began from, and so
// is what a rollback would give. If its program has died, the database has nothing to save.
func (fo *folding) withhold() error {
	fo.state.applies = true
	if fo.dirty && !fo.idle {
		return nil
	}
	local, _, err := fo.db.seal()
	if err != nil {
		return err
	}
	fo.state.last = lastFold{done: true, base: local.Sum, result: fo.stored.sum, sure: true}
	fo.state.edited, fo.state.replaced = false, false
	fo.rest(local)
	return nil
}

// foldNew adds to the last version the commits that have come since, and so costs what they changed.
// A checkpoint changes nothing of the outcome. It is not done if that version is not at hand.
func (fo *folding) foldNew() (done bool, err error) {
	last := &fo.state.last
	if last.tail.End() == 0 || last.result != fo.stored.sum {
		return false, nil
	}
	patch, tail, err := fo.log.commitsAfter(last.tail)
	if err != nil {
		return true, err
	}
	if !patch.Empty() {
		base := fo.openVersion()
		if base == nil {
			return false, nil
		}
		defer closeSource(base)
		if err := fo.judgeTransaction(fo.db, patch); err != nil {
			return true, err
		} else if err := fo.publishOver(base.Content, patch); err != nil {
			return true, err
		}
		fo.state.applies, last.done = true, true
	}
	last.tail, last.result = tail, fo.stored.sum
	fo.mu.Lock()
	defer fo.mu.Unlock()
	fo.setDirty(fo.db, fo.db.modeSet || fo.db.xattrsSet)
	if fo.state.edited || !patch.Empty() {
		fo.db.unfolded, fo.db.saved = true, false
	}
	return true, nil
}

func (fo *folding) openVersion() *files.File {
	fo.mu.Lock()
	defer fo.mu.Unlock()
	n := fo.db.node
	at, _ := fo.elsewhere(n)
	file, err := fo.folder.In(at.dir).Open(fo.ctx, at.name)
	if err != nil || !n.is(&file.Entry) || !file.Local || fo.folder.Ignores(file.Lease()) != fo.isPrivate() {
		closeSource(file)
		return nil
	}
	return file
}

func (fo *folding) isPrivate() bool {
	lease := cmp.Or(fo.db.lease, fo.db.source.Lease())
	return lease != nil && fo.folder.Ignores(lease)
}

// foldAll saves the database's bytes with a patch.
func (fo *folding) foldAll(patch sqlite.Patch) error {
	local, key, err := fo.db.seal()
	l := &fo.state
	if err == nil && l.own {
		err = fo.judgeTransaction(fo.db, patch)
	}
	switch {
	case err != nil:
	case !patch.Empty():
		err = fo.publishOver(local, patch)
	case l.edited || l.last.second || fo.dirty && !l.own:
		err = fo.publish(local, key)
	}
	if err != nil {
		return err
	}
	l.applies, l.edited = !patch.Empty(), false
	if l.misfit = l.misfit && !l.own; !l.misfit {
		l.replaced = false
		l.last.done, l.last.base, l.last.result = l.applies, local.Sum, fo.stored.sum
		l.last.sure, l.last.second = l.own || fo.oneWriter, false
	}
	fo.rest(local)
	return nil
}

// foldCopy is for two files that may not belong together.
func (fo *folding) foldCopy() error {
	if err := fo.spoiled(fo.log); err != nil {
		return err
	}
	l := &fo.state
	patch, err := fo.readCopy()
	if err != nil {
		return err
	}
	local, key, err := fo.db.seal()
	if err != nil {
		return err
	}
	was := l.last
	same := was.done && was.base == local.Sum
	fits := patch.Empty() || same
	if isAnothers := was.done && was.sure && l.replaced && !fo.oneWriter; !fits && !isAnothers {
		if fits, err = patch.Fits(fo.db.contents()); err != nil {
			return err
		}
	}
	if l.misfit = !fits; l.misfit {
		if err := fo.keepUnmatched(); err != nil {
			return err
		}
		return fo.foldAll(sqlite.Patch{})
	}
	second := was.done && !same && l.replaced
	if second { // It fits both, so history gets this one alone too.
		if err := fo.publish(local, key); err != nil {
			return err
		}
	}
	if err := fo.foldAll(patch); err != nil {
		return err
	}
	if l.last.second = second; same {
		l.last.sure, l.last.second = was.sure, was.second
	}
	return fo.removeUnmatched()
}

// keepUnmatched saves a log that has fitted no database, under a name that SQLite does not look for.
func (fo *folding) keepUnmatched() error {
	last, n := &fo.state.last, fo.log.node
	if last.done || last.unmatched != "" {
		return nil
	}
	ref, key, err := fo.log.seal()
	if err != nil {
		return err
	}
	fo.mu.Lock()
	defer fo.mu.Unlock()
	from := cmp.Or(fo.log.lease, fo.log.source.Lease())
	last.unmatched = files.UnmatchedName(n.name, ref, fo.isPrivate() || fo.folder.Ignores(from))
	attrs := folder.Attrs{Mode: &n.mode, MTime: &n.mtime}
	opts := files.PutOptions{Attrs: attrs, Base: &folder.Entry{}, UnlessSame: true, From: from}
	view := n.parent.dir.view.By(program{n.lastWriter}.writer())
	_, err = fo.made(view.Commit(fo.ctx, last.unmatched, ref, key, opts))
	return err
}

// removeUnmatched is for a log whose database has come after all.
func (fo *folding) removeUnmatched() error {
	last, n := &fo.state.last, fo.log.node
	if last.unmatched == "" {
		return nil
	}
	fo.mu.Lock()
	defer fo.mu.Unlock()
	view := n.parent.dir.view.By(program{fo.db.node.lastWriter}.writer())
	_, err := fo.made(view.Remove(fo.ctx, last.unmatched, false))
	if last.unmatched = ""; files.HasNoPlace(err) {
		return nil
	}
	return err
}

func (fo *folding) publishOver(base content.Ref, patch sqlite.Patch) error {
	lease := fo.folder.LeaseOn(fo.isPrivate()).Until(fo.ctx)
	defer lease.Release()
	editor := fo.folder.NewEditor(lease, base)
	defer editor.Close()
	if err := patch.Apply(editor); err != nil {
		return err
	}
	ref, key, err := editor.Commit()
	if err != nil {
		return err
	}
	return fo.publish(ref, key)
}

// publish makes a version, unless SQLite has left the last one's bytes, as it does if it only reads.
func (fo *folding) publish(ref content.Ref, key content.Key) error {
	fo.mu.Lock()
	defer fo.mu.Unlock()
	db, n := fo.db, fo.db.node
	same := n.stored.exists() && n.stored.sum == ref.Sum && !db.modeSet && !db.xattrsSet
	if n.unlinked || same && (fo.state.own || !db.dirty) {
		return nil
	}
	if fo.state.own && fo.state.suffix == sqlite.WAL {
		n.touch(fo.now())
	}
	if err := fo.commit(db, ref, key); err != nil {
		return err
	}
	fo.stored = n.stored
	db.unfolded, db.saved = true, false // until rest says otherwise
	return nil
}

// rest records that the database, whose bytes here are local, has nothing more to save.
func (fo *folding) rest(local content.Ref) {
	fo.mu.Lock()
	defer fo.mu.Unlock()
	db := fo.db
	fo.setDirty(db, db.modeSet || db.xattrsSet || !db.node.stored.exists() && !db.node.unlinked)
	db.unfolded = local.Sum != fo.stored.sum
	db.saved = db.editor != nil && !db.unfolded
	db.changes, db.base = changes{}, local
}
