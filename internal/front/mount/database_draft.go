package mount

import (
	"bytes"

	"lockbox/internal/rules/sqlite"
	"lockbox/internal/shell/drafts"
)

// Until they are folded, the commits in a write-ahead log are kept as a draft of its database: their
// pages, over its last version. So each state of that draft is a whole database. A fold drops it.

// commitThrough is writeThrough for a log, which SQLite has written up to an offset. It is called with no lock.
func (dr *drafter) commitThrough(log *openFile, end int64) {
	log.mu.Lock()
	defer log.mu.Unlock()
	if log.changes.through > maxThrough {
		return
	}
	if may, err := sqlite.MayEndCommit(log.contents(), end); may && err == nil {
		_ = dr.draftCommits(log, false) // The next fold saves them.
	}
}

// draftCommits is called with the log's lock.
func (dr *drafter) draftCommits(log *openFile, durably bool) error {
	db, from := dr.unsavedCommits(log)
	if db == nil {
		return nil
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.contents().Size() == 0 || !durably && !dr.mayWriteThrough(db, false) {
		return nil
	} else if !durably && db.draft != nil {
		from = db.drafted
	}
	patch, tail, err := from.Next(log.contents())
	if err != nil || patch.Empty() {
		return err
	}
	var pages drafts.Changes
	for from, to := range patch.Pages() {
		pages.Written = addSpan(pages.Written, span{From: from, To: to})
	}
	folded := patch.Over(bytes.NewReader(nil))
	state, changedAt := dr.stateOfVersion(db)
	state.Size = folded.Size()
	if dr.begin(db); durably {
		err = db.draft.Write(state, folded, pages, pages)
	} else {
		err = db.draft.Append(state, folded, pages)
	}
	if err == nil {
		db.drafted = tail
		dr.recorded(db, changedAt)
	}
	return err
}

// unsavedCommits returns a log's database, and where the commits start that its version lacks. It may return nil.
func (dr *drafter) unsavedCommits(log *openFile) (*openFile, sqlite.Tail) {
	dr.mu.Lock()
	defer dr.mu.Unlock()
	l := log.log
	if dr.sealer == nil || l == nil || l.suffix != sqlite.WAL || !l.own || !l.pending {
		return nil, sqlite.Tail{}
	} else if l.edited && l.last.tail.End() == 0 { // The version may lack more than the log has.
		return nil, sqlite.Tail{}
	}
	return l.db, l.last.tail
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
