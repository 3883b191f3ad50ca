package mount

import (
	"bytes"
	"errors"

	"lockbox/internal/rules/sqlite"
	"lockbox/internal/shell/drafts"
)

// Until they are folded, the commits in a write-ahead log are kept as a draft of its database: their
// pages, over its last version. So each state of that draft is a whole database. A fold drops it.

// commitThrough is writeThrough for the write that ends a commit. A commit that cannot be kept is
// taken out of the log again, and fails as on a full disk. It is called with no lock.
func (sv *saver) commitThrough(log *openFile, from int64) error {
	log.mu.Lock()
	defer log.mu.Unlock()
	if !sv.isOwnWAL(log) {
		return nil
	}
	err := sv.keepCommits(log)
	if err != nil && log.editor != nil && log.editor.Truncate(from) == nil {
		log.watch.Cut(from)
		sv.mu.Lock()
		defer sv.mu.Unlock()
		log.node.size = from
		log.forgetTail(from)
	}
	return err
}

var errUnreadCommit = errors.New("a database's log has a commit that cannot be read: copy the database with sqlite3's .backup")

// commitsAfter reads a log that SQLite has written. It fails rather than leave out a commit, since the earlier
// ones would then be laid over a database that has the later. It is called with the log's lock.
func (f *openFile) commitsAfter(from sqlite.Tail) (sqlite.Patch, sqlite.Tail, error) {
	patch, tail, err := from.Next(f.contents(), f.watch.Committed())
	if err == nil && f.watch.Misses(tail) {
		err = errUnreadCommit
	}
	return patch, tail, err
}

func (t *table) isOwnWAL(f *openFile) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return f.log != nil && f.log.suffix == sqlite.WAL && f.log.own
}

// keepCommits first waits for the earlier changes, which a commit must not outlast.
func (sv *saver) keepCommits(log *openFile) error {
	if err := sv.awaitLatest(); err != nil {
		return err
	} else if _, err := sv.drafter.draftCommits(log); err == nil {
		return nil
	} else if _, err := sv.saveLog(log, forLog); err != nil {
		return err
	}
	return sv.awaitLatest()
}

// syncUnfolded answers an fsync whose save has failed. A write-ahead log's commits are in a draft, and will
// be saved. To report a failure would have SQLite tell its program that the last one is undone.
func (sv *saver) syncUnfolded(f *openFile, failure error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if synced, _ := sv.drafter.syncCommits(f); synced { // The first failure says more.
		return nil
	}
	return failure
}

// syncCommits reports whether a log has unsaved commits, and they are durable in a draft. It is called with the log's lock.
func (dr *drafter) syncCommits(log *openFile) (synced bool, err error) {
	db, err := dr.draftCommits(log)
	if errors.Is(err, errNeedsFold) { // Any commit since has had one.
		return false, nil
	} else if db == nil || err != nil {
		return false, err
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.draft == nil || db.draft.Size() == 0 {
		return false, nil
	}
	defer dr.rest(db)
	err = db.draft.Sync()
	return err == nil, err
}

// draftCommits returns the log's database, if that may have unsaved commits. It is called with the log's lock.
func (dr *drafter) draftCommits(log *openFile) (*openFile, error) {
	db, from, err := dr.undraftedCommits(log)
	if db == nil {
		return nil, err
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	patch, tail, err := log.commitsAfter(from)
	if err != nil || patch.Empty() {
		return db, err
	}
	var pages drafts.Changes
	for from, to := range patch.Pages() {
		pages.Written = addSpan(pages.Written, span{From: from, To: to})
	}
	folded := patch.Over(bytes.NewReader(nil))
	state, changedAt := dr.stateOfVersion(db)
	state.Size = folded.Size()
	dr.begin(db)
	defer dr.rest(db)
	if err := db.draft.Append(state, folded, pages); err != nil {
		return db, err
	}
	dr.mu.Lock()
	defer dr.mu.Unlock()
	if db.recordedAt = changedAt; log.log != nil && log.log.db == db {
		log.log.drafted = tail
	}
	return db, nil
}

var errNeedsFold = errors.New("a database's version is not the one that its log's commits follow")

// undraftedCommits returns a log's database, and where the commits start that its version and its draft lack. It may return nil.
func (dr *drafter) undraftedCommits(log *openFile) (*openFile, sqlite.Tail, error) {
	dr.mu.Lock()
	defer dr.mu.Unlock()
	switch l := log.log; {
	case dr.sealer == nil || l == nil || l.db == nil || l.suffix != sqlite.WAL || !l.own || !l.pending:
		return nil, sqlite.Tail{}, nil
	case l.rewound || (l.edited || l.db.unfolded) && l.last.tail.End() == 0 || !l.db.node.stored.exists():
		return nil, sqlite.Tail{}, errNeedsFold
	case l.db.node.foreign: // See judgeTransaction.
		return nil, sqlite.Tail{}, errNeedsFold
	case l.drafted.End() > 0:
		return l.db, l.drafted, nil
	default:
		return l.db, l.last.tail, nil
	}
}

// stateOfVersion is stateOf for changes that are made to a database's version, and not to its bytes here.
func (dr *drafter) stateOfVersion(db *openFile) (*drafts.State, uint64) {
	state, changedAt := dr.stateOf(db)
	state.Rewrite, state.MTime = false, dr.now()
	if state.Base = db.lastSaved; state.Base.Size == 0 && db.source != nil {
		state.Base = db.source.Content
	}
	return state, changedAt
}
